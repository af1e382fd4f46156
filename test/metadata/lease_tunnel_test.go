package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
)

// Neither of the remaining metadata servers reaches a quorum of the witnesses without the other.
func TestLeaseIsRenewedThroughTunnels(t *testing.T) {
	runSimulation(t, configureOneShardWithTunnels, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 10)
		time.Sleep(20 * time.Second)
		nodes := f.listMetadataNodes()
		storageNames := listHostNames(f.ListNodes(config.RoleStorage)...)
		f.separateHosts(listHostNames(nodes[1]), storageNames[:3])
		f.separateHosts(listHostNames(nodes[2]), storageNames[3:])
		time.Sleep(20 * time.Second)
		require.Same(t, nodes[0], f.GetLeader(0), "a server with links to the witnesses leads")

		nodes[0].PowerOff()
		time.Sleep(20 * time.Second)
		f.requireContents()
		f.putFullStripes("key-", 10)
		time.Sleep(readLease + 5*time.Minute)
		require.Equal(t, 10*6, f.sumMetric(deletedMetric))
	})
}
