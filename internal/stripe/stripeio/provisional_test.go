package stripeio

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// makeDisksProvisional adds a replaced disk at the path of each server's disk.
func (f *fixture) makeDisksProvisional(nodeIDs ...protocol.NodeID) {
	changes := &protocol.ClusterMap{Epoch: 2, BaseEpoch: 1}
	for _, nodeID := range nodeIDs {
		changes.Disks = append(changes.Disks, &protocol.Disk{
			Epoch: 2, Id: protocol.DiskID(serverCount + nodeID), NodeId: nodeID,
			IsReplaced: true, State: protocol.State_STATE_LOST,
		})
	}
	f.transfer.router.Install(changes)
	require.True(f.t, f.transfer.router.View().HasProvisionalDisks())
}

// With four provisional disks of eight, a stripe needs all other servers. The first writes to the slow one are
// stragglers, and the later ones are candidates for a substitution.
func TestSlowServerIsKeptIfItsAlternativesExceedTheProvisionalLimit(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		f.warmUp()
		f.makeDisksProvisional(5, 6, 7, 8)
		f.update(func() { f.latencies[1] = 40 * normalLatency })
		for index := range 50 {
			stripe, _ := f.stageData(1 << 18)
			require.NoError(f.t, placement.CheckReturned(f.transfer.router.View(), stripe.DiskIds), "stripe %d", index)
		}
		require.Equal(f.t, slow, f.transfer.writes.getHealth(1))
	})
}
