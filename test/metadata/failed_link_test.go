package metadata_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func configureOneShardWithTunnels(options *simcluster.Options) {
	options.Settings.ShardCount = 1
}

// Two of the three metadata servers lack the link, so the leader must find the forwarder that has it.
func TestDeletesReachStorageServerWithoutLinkToTheLeader(t *testing.T) {
	runSimulation(t, configureOneShardWithTunnels, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 10)
		time.Sleep(time.Minute)
		leader := f.GetLeader(0)
		separated := []string{leader.Config.Name}
		for _, other := range f.listOtherMetadataNodes(leader) {
			if (len(separated) == 1) && (other != f.GetLeader(protocol.ControlGroupID)) {
				separated = append(separated, other.Config.Name)
			}
		}
		f.separateHosts(separated, []string{"storage-1"})
		f.putFullStripes("key-", 10)
		time.Sleep(readLease + 5*time.Minute)

		require.Same(t, leader, f.GetLeader(0))
		require.Equal(t, 10*6, f.sumMetric(deletedMetric))
		require.Zero(t, f.sumMetric(queuedMetric))
		f.requireContents()
	})
}

// With seven servers, each 4+2 stripe has only one valid target.
func TestRepairReachesStorageServerWithoutLinkToTheLeader(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureOneShardWithTunnels(options)
		options.StorageCount = 7
		options.Settings.RepairDelay.Duration = 20 * time.Second
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 100)
		leader := f.GetLeader(0)
		f.separateHosts([]string{leader.Config.Name}, []string{"storage-1"})
		f.GetNode("storage-7").PowerOff()
		time.Sleep(3 * time.Minute)

		require.Same(t, leader, f.GetLeader(0))
		f.GetNode("storage-2").PowerOff()
		f.GetNode("storage-3").PowerOff()
		f.requireContents()
	})
}

func TestOnlyNodesGetTunnelsToStorageServers(t *testing.T) {
	runSimulation(t, configureOneShardWithTunnels, func(t *testing.T, f *fixture) {
		target := f.ListNodes(config.RoleStorage)[0].Config.Address
		address := rpc.JoinTunnelAddress(target, f.listMetadataNodes()[0].Config.Address)
		_, err := f.router.Pool().Call(t.Context(), address, rpc.Request{Method: protocol.Method_READ_FRAGMENT})
		require.ErrorContains(t, err, fmt.Sprintf("does not forward to tunnel_target %q", target))
	})
}

// The voter with the longest log refuses its vote to the other, and cannot be elected without the witnesses.
func TestVoterWithoutLinksToTheWitnessesBlocksNoElection(t *testing.T) {
	runSimulation(t, configureOneShardWithTunnels, func(_ *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		leader := f.GetLeader(0)
		followers := f.listOtherMetadataNodes(leader)
		f.separateHosts(listHostNames(leader), listHostNames(followers[1]))
		f.putObject("saved", stripedSize)
		f.separateHosts(listHostNames(followers[0]), listHostNames(f.ListNodes(config.RoleStorage)...))
		leader.PowerOff()
		f.requireContents()
		f.putObject("later", stripedSize)
	})
}
