package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestRebalanceStartsOnlyForSignificantImbalance(t *testing.T) {
	for name, test := range map[string]struct {
		storedBytes                 []uint64
		shouldStart, shouldContinue bool
	}{
		"empty disks":          {[]uint64{0, 0, 0, 0}, false, false},
		"nearly empty disks":   {[]uint64{30, 50, 50, 70}, false, true},
		"added disk":           {[]uint64{0, 10, 10, 10}, true, true},
		"unequal, half full":   {[]uint64{400, 500, 500, 600}, true, true},
		"within the threshold": {[]uint64{700, 800, 800, 900}, false, false},
	} {
		clusterMap := &protocol.ClusterMap{Nodes: []*protocol.Node{{Epoch: 1, Id: 1}}}
		for index, storedBytes := range test.storedBytes {
			disk := &protocol.Disk{
				Epoch: 1, Id: protocol.DiskID(index + 1), NodeId: 1, CapacityBytes: 1000, StoredBytes: storedBytes,
			}
			clusterMap.Disks = append(clusterMap.Disks, disk)
		}
		topology := newTopology(clustermap.New(clusterMap))
		tiers, _ := topology.findImbalance(nil, topology.view)
		require.Equal(t, test.shouldStart, len(tiers) > 0, name)
		tiers, _ = topology.findImbalance(diskSet{1: true}, topology.view)
		require.Equal(t, test.shouldContinue, len(tiers) > 0, name)
		// Disk 2 is within the threshold unless another disk starts a rebalance anyway.
		tiers, _ = topology.findImbalance(diskSet{2: true}, topology.view)
		require.Equal(t, test.shouldStart, len(tiers) > 0, name)
	}
}

func TestEmptyDiskAtTheStartOfALoadStartsNoRebalance(t *testing.T) {
	clusterMap := &protocol.ClusterMap{Nodes: []*protocol.Node{{Epoch: 1, Id: 1}}}
	emptyView := clustermap.New(clusterMap)
	clusterMap.Disks = []*protocol.Disk{
		{Epoch: 1, Id: 1, NodeId: 1, CapacityBytes: 1000},
		{Epoch: 1, Id: 2, NodeId: 1, CapacityBytes: 1000, StoredBytes: 10},
	}
	_, unbalancedDisks := newTopology(clustermap.New(clusterMap)).findImbalance(nil, emptyView)
	require.Empty(t, unbalancedDisks)
}
