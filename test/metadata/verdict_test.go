package metadata_test

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// findControlFollower returns a metadata server that does not lead the control group.
func (f *fixture) findControlFollower() *simcluster.Node {
	return f.listOtherMetadataNodes(f.GetLeader(protocol.ControlGroupID))[0]
}

func (f *fixture) blockLinksToStorageServers(node *simcluster.Node) {
	for _, storageNode := range f.ListNodes(config.RoleStorage) {
		f.Network.Block(node.Config.Name, storageNode.Config.Name)
	}
}

// requireOutage also requires that the health check fails, and that no further loss is said to be survived.
func (f *fixture) requireOutage(expectedCause string) {
	f.t.Helper()
	status := f.readStatus()
	require.Contains(f.t, strings.Join(status.Verdict.Outages, "\n"), expectedCause)
	require.NotEmpty(f.t, status.ListProblems())
	require.Zero(f.t, status.Survival.StorageMachineCount+status.Survival.MetadataMachineCount)
}

func (f *fixture) requirePutToFail() {
	f.t.Helper()
	ctx := f.newContext(10 * time.Second)
	_, err := f.store.Put(ctx, bucketName, "refused", strings.NewReader(""), client.PutOptions{})
	require.Error(f.t, err)
}

func (f *fixture) startNodeMaintenance(node *simcluster.Node) error {
	selector := admin.NodeSelector{Kind: "node", Label: node.Config.Name}
	_, err := admin.SetMaintenance(f.newContext(time.Minute), f.router, selector, time.Hour, false)
	return err
}

func TestVerdictIsOutageWhileMostMetadataDisksHang(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.waitForHealthyStatus()
		ctx, resume := context.WithCancel(t.Context())
		defer resume()
		for _, node := range f.listMetadataNodes() {
			node.GetFileSystem().SetFaultHook(func(operation filesystem.Operation, path string) error {
				if (operation == filesystem.OperationSync) && strings.Contains(path, "/raft/log/") {
					<-ctx.Done()
				}
				return nil
			})
		}
		f.requirePutToFail()
		time.Sleep(10 * time.Second)
		f.requireOutage("whose metadata disks hang")
		resume()
		require.Empty(t, f.waitForHealthyStatus().Verdict.Outages)
	})
}

func TestVerdictIsOutageWhileASoleVoterLacksItsLease(t *testing.T) {
	// Through a tunnel, the server would renew its lease.
	configure := func(options *simcluster.Options) {
		simcluster.RefuseTunnels(options)
		options.Settings.ReplicaCount = 1
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.waitForHealthyStatus()
		f.blockLinksToStorageServers(f.findControlFollower())
		time.Sleep(20 * time.Second)
		f.requireOutage("whose leaders have no answer from the witnesses")
		f.Network.Heal()
		require.Empty(t, f.waitForHealthyStatus().Verdict.Outages)
	})
}

func TestServerWithoutWitnessesCountsTowardNoMajority(t *testing.T) {
	// Through a tunnel, the server would renew its lease.
	runSimulation(t, simcluster.RefuseTunnels, func(t *testing.T, f *fixture) {
		f.waitForHealthyStatus()
		followers := f.listOtherMetadataNodes(f.GetLeader(protocol.ControlGroupID))
		f.blockLinksToStorageServers(followers[0])
		time.Sleep(20 * time.Second)
		status := f.readStatus()
		require.Equal(t, admin.LevelDegraded, status.Verdict.Level)
		require.NotEmpty(t, status.ListProblems())
		require.Zero(t, status.Survival.MetadataMachineCount)
		require.ErrorContains(t, f.startNodeMaintenance(followers[1]), "would lose their majority")
		require.NoError(t, f.startNodeMaintenance(followers[0]))
	})
}

func TestUnwritableWitnessesCountTowardNoQuorum(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.waitForHealthyStatus()
		for _, node := range f.ListNodes(config.RoleStorage)[:3] {
			node.GetFileSystem().SetFaultHook(func(operation filesystem.Operation, path string) error {
				if (operation == filesystem.OperationSync) && strings.HasPrefix(path, "/data/agent/") {
					return syscall.EROFS
				}
				return nil
			})
		}
		f.WaitUntil(time.Minute, func() error {
			if len(f.readStatus().Witnesses.Problems) < 3 {
				return syscall.EAGAIN
			}
			return nil
		})
		follower := f.findControlFollower()
		require.Zero(t, f.readStatus().Survival.MetadataMachineCount)
		require.ErrorContains(t, f.startNodeMaintenance(follower), "every shard would stop")
		require.Contains(t, f.readStatus().ListProblems(), "too few witnesses can save their state")
		follower.Kill()
		time.Sleep(10 * time.Second)
		f.requirePutToFail()
		f.requireOutage("too few witnesses can save")
	})
}

func TestFailedLinkOfTheControlLeaderIsNoOutage(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.waitForPreferredLeaders()
		leader := f.GetLeader(protocol.ControlGroupID)
		f.Network.Partition([]string{leader.Config.Name}, []string{f.findControlFollower().Config.Name})
		time.Sleep(20 * time.Second)
		f.putObjects()
		status := f.readStatus()
		require.Empty(t, status.Verdict.Outages)
		require.Zero(t, status.DownNodeCount)
	})
}
