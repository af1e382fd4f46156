package repair

import (
	"hash/maphash"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestDemotionScansSamplesThatTheIndexCanMerge(t *testing.T) {
	disks := diskSet{}
	for id := range protocol.DiskID(2000) {
		disks[id+1] = true
	}
	unsampled := maps.Clone(disks)
	for range 100 {
		seed := maphash.MakeSeed()
		diskIDs := sampleDisks(disks, seed)
		require.Len(t, diskIDs, shard.MaxMergedDiskCount)
		require.Equal(t, diskIDs, sampleDisks(disks, seed), "a scan's cursor applies to one sample")
		for _, diskID := range diskIDs {
			delete(unsampled, diskID)
		}
	}
	require.Empty(t, unsampled)
	require.Len(t, sampleDisks(diskSet{1: true, 2: true}, maphash.MakeSeed()), 2)
}

func TestRestartedDrainInvalidatesCount(t *testing.T) {
	newDrainingTopology := func(drainEpoch uint64) *topology {
		disk := &protocol.Disk{Epoch: 1, Id: 1, NodeId: 1, State: protocol.State_STATE_DRAINING, DrainEpoch: drainEpoch}
		clusterMap := &protocol.ClusterMap{Nodes: []*protocol.Node{{Epoch: 1, Id: 1}}, Disks: []*protocol.Disk{disk}}
		return newTopology(clustermap.New(clusterMap))
	}
	require.False(t, compareTopologies(newDrainingTopology(1), newDrainingTopology(1)).hasHealthChanged)
	require.True(t, compareTopologies(newDrainingTopology(1), newDrainingTopology(3)).hasHealthChanged)
}
