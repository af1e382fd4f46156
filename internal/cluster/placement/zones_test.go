package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// newZonedMap returns a 6+3 cluster with three racks in each zone, and one disk per server.
func newZonedMap(nodeCount, zoneCount int) *protocol.ClusterMap {
	clusterMap := newMap(nodeCount, 1, 3*zoneCount)
	clusterMap.Settings = &protocol.Settings{Epoch: 1, DataFragmentCount: 6, ParityFragmentCount: 3, ZoneEpoch: 1}
	for index, node := range clusterMap.Nodes {
		node.Zone = fmt.Sprint("zone", index%zoneCount)
	}
	return clusterMap
}

func TestPickedStripeIsSpreadWheneverTheZonesAllowIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodeCount := rapid.IntRange(12, 40).Draw(t, "nodeCount")
		clusterMap := newZonedMap(nodeCount, rapid.IntRange(3, 5).Draw(t, "zoneCount"))
		clusterMap.Settings.MaxFragmentsPerRack = rapid.Uint32Range(0, 3).Draw(t, "rackLimit")
		for _, disk := range clusterMap.Disks {
			disk.FreeBytes = rapid.Uint64Range(100, 1000).Draw(t, "freeBytes")
			disk.Class = rapid.SampledFrom([]protocol.DiskClass{Flash, HardDisk}).Draw(t, "class")
		}
		require.True(t, CanSpreadOverZones(clusterMap.Nodes, clusterMap.Settings.MaxFragmentsPerRack, 6, 3))
		view := clustermap.New(clusterMap)
		diskIDs, err := NewPicker(view).PreferClass(Flash).Pick(9, nil, nil)
		require.NoError(t, err)
		require.NoError(t, ValidateStripe(view, diskIDs))
		require.False(t, IsConcentrated(view, &protocol.Stripe{DataFragmentCount: 6, DiskIds: diskIDs}))
	})
}

func TestStripeIsSharedEvenlyByTheRemainingZones(t *testing.T) {
	view := clustermap.New(newZonedMap(30, 3))
	for range 20 {
		diskIDs, err := NewPicker(view).AvoidZones([]string{"zone0"}).Pick(9, nil, nil)
		require.NoError(t, err)
		zoneCounts := []int{CountInZone(view, diskIDs, "zone1"), CountInZone(view, diskIDs, "zone2")}
		require.ElementsMatch(t, []int{4, 5}, zoneCounts)
		require.True(t, IsConcentrated(view, &protocol.Stripe{DataFragmentCount: 6, DiskIds: diskIDs}))
	}
}

func TestMovesAndSubstitutesKeepTheSpreadOverZones(t *testing.T) {
	view := clustermap.New(newZonedMap(30, 3))
	picker := NewPicker(view)
	diskIDs := []protocol.DiskID{1, 2, 3, 4, 5, 6, 7, 8, 9}
	require.True(t, picker.KeepsZoneSpread(diskIDs, 0, 13))
	require.False(t, picker.KeepsZoneSpread(diskIDs, 0, 11))
	// The rack of disk 11 holds no fragment of this stripe.
	diskIDs = []protocol.DiskID{1, 5, 14, 8}
	require.False(t, picker.KeepsSpread(diskIDs, 0, 11))
	isExcluded := func(diskID protocol.DiskID) bool { return diskID != 11 }
	require.EqualValues(t, 1, picker.PickSubstitute(1, diskIDs[1:], isExcluded))
}

func BenchmarkPickInZones(b *testing.B) {
	picker := NewPicker(clustermap.New(newZonedMap(24_000, 3)))
	for b.Loop() {
		_, _ = picker.Pick(9, nil, nil)
	}
}
