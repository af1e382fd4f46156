package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// newMap returns nodeCount servers in rackCount racks. Node n holds disks (n-1)*diskCount+1 to n*diskCount.
func newMap(nodeCount, diskCount, rackCount int) *protocol.ClusterMap {
	clusterMap := &protocol.ClusterMap{Epoch: 1, Settings: &protocol.Settings{Epoch: 1}}
	for index := range nodeCount {
		node := &protocol.Node{
			Epoch: 1, Id: protocol.NodeID(index + 1), Name: fmt.Sprint("node", index),
			Rack: fmt.Sprint("rack", index%rackCount),
		}
		clusterMap.Nodes = append(clusterMap.Nodes, node)
		for range diskCount {
			clusterMap.Disks = append(clusterMap.Disks,
				&protocol.Disk{
					Epoch: 1, Id: protocol.DiskID(len(clusterMap.Disks) + 1), NodeId: node.Id, CapacityBytes: 1000,
					FreeBytes: 1000,
				})
		}
	}
	return clusterMap
}

func TestFullRackIsTheLastResort(t *testing.T) {
	// rack0 and rack1 have two servers each, and rack2 has five.
	clusterMap := newMap(9, 4, 2)
	for _, node := range clusterMap.Nodes[4:] {
		node.Rack = "rack2"
	}
	freeBytesByRack := map[string]uint64{"rack0": 0, "rack1": 1 << 40, "rack2": 1 << 36}
	for _, disk := range clusterMap.Disks {
		disk.CapacityBytes = 1 << 40
		disk.FreeBytes = freeBytesByRack[clusterMap.Nodes[disk.NodeId-1].Rack]
	}
	view := clustermap.New(clusterMap)
	for range 100 {
		diskIDs, err := NewPicker(view).Pick(7, nil, nil)
		require.NoError(t, err)
		for _, diskID := range diskIDs {
			require.NotEqual(t, "rack0", view.NodeByDisk(diskID).Rack)
		}
	}
	// The map's free space may be out of date.
	_, err := NewPicker(view).Pick(9, nil, nil)
	require.NoError(t, err)
}

func TestValidateStripe(t *testing.T) {
	clusterMap := newMap(6, 2, 2)
	clusterMap.Settings.MaxFragmentsPerRack = 2
	clusterMap.Nodes[1].Machine, clusterMap.Nodes[5].Machine = "shared", "shared"
	view := clustermap.New(clusterMap)
	require.NoError(t, ValidateStripe(view, []protocol.DiskID{1, 3, 5, 7}))
	require.ErrorContains(t, ValidateStripe(view, []protocol.DiskID{1, 2}), `machine "node0"`)
	require.ErrorContains(t, ValidateStripe(view, []protocol.DiskID{3, 11}), `machine "shared"`)
	require.ErrorContains(t, ValidateStripe(view, []protocol.DiskID{1, 5, 9}), `rack "rack0"`)
	require.Equal(t, protocol.Code_STALE_MAP, protocol.GetCode(ValidateStripe(view, []protocol.DiskID{1, 13})))
	require.Equal(t, protocol.Code_STALE_MAP, protocol.GetCode(ValidateStripe(view, []protocol.DiskID{1, 1, 13})))
}

func TestPickSucceedsExactlyWhenAPlacementExists(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rackCount := rapid.IntRange(1, 5).Draw(t, "rackCount")
		clusterMap := newMap(
			rapid.IntRange(1, 30).Draw(t, "nodeCount"), rapid.IntRange(1, 3).Draw(t, "diskCount"), rackCount,
		)
		rackLimit := rapid.IntRange(0, 4).Draw(t, "rackLimit")
		clusterMap.Settings.MaxFragmentsPerRack = uint32(rackLimit)
		for _, node := range clusterMap.Nodes {
			node.Machine = fmt.Sprint(node.Rack, "/", rapid.IntRange(0, 9).Draw(t, "machine"))
			node.IsDown = rapid.IntRange(0, 5).Draw(t, "down") == 5
		}
		isExcluded := func(diskID protocol.DiskID) bool { return diskID%7 == 0 }
		isUsable := map[protocol.DiskID]bool{}
		machinesByRack := map[string][]string{}
		for _, disk := range clusterMap.Disks {
			fault := rapid.IntRange(0, 9).Draw(t, "fault")
			disk.FreeBytes = rapid.Uint64Range(0, 1000).Draw(t, "free")
			disk.IsOffline = fault == 6
			disk.State = protocol.State(max(fault-6, 0))
			disk.Class = protocol.DiskClass(rapid.Int32Range(0, 2).Draw(t, "class"))
			node := clusterMap.Nodes[disk.NodeId-1]
			isUsable[disk.Id] = fault < 6 && !node.IsDown && !isExcluded(disk.Id)
			if isUsable[disk.Id] && !slices.Contains(machinesByRack[node.Rack], node.Machine) {
				machinesByRack[node.Rack] = append(machinesByRack[node.Rack], node.Machine)
			}
		}
		maxCount := 0
		for _, machines := range machinesByRack {
			if rackLimit > 0 {
				machines = machines[:min(len(machines), rackLimit)]
			}
			maxCount += len(machines)
		}

		view := clustermap.New(clusterMap)
		picker := NewPicker(view).PreferClass(protocol.DiskClass(rapid.Int32Range(0, 2).Draw(t, "preferredClass")))
		keptCount := rapid.IntRange(0, maxCount).Draw(t, "keptCount")
		kept, err := picker.Pick(keptCount, nil, isExcluded)
		require.NoError(t, err)
		added, err := picker.Pick(maxCount-keptCount, kept, isExcluded)
		require.NoError(t, err)
		diskIDs := slices.Concat(kept, added)
		require.Len(t, diskIDs, maxCount)
		require.NoError(t, ValidateStripe(view, diskIDs))
		for _, diskID := range diskIDs {
			require.True(t, isUsable[diskID], "disk %d", diskID)
		}
		_, err = picker.Pick(1, diskIDs, isExcluded)
		require.Equal(t, protocol.Code_UNAVAILABLE, protocol.GetCode(err))
	})
}

func TestPickSpreadsOverRacks(t *testing.T) {
	view := clustermap.New(newMap(60, 2, 6))
	picker := NewPicker(view)
	for range 1000 {
		diskIDs, err := picker.Pick(11, nil, nil)
		require.NoError(t, err)
		countsByRack := map[string]int{}
		for _, diskID := range diskIDs {
			rack := view.NodeByDisk(diskID).Rack
			countsByRack[rack]++
			require.LessOrEqual(t, countsByRack[rack], 2)
		}
	}
}

func TestPickWeighsFreeSpace(t *testing.T) {
	clusterMap := newMap(40, 1, 1)
	for _, disk := range clusterMap.Disks[:20] {
		disk.FreeBytes = 250
	}
	picker := NewPicker(clustermap.New(clusterMap))
	const pickCount = 20_000
	fullerCount := 0
	for range pickCount {
		diskIDs, err := picker.Pick(1, nil, nil)
		require.NoError(t, err)
		if diskIDs[0] <= 20 {
			fullerCount++
		}
	}
	require.InDelta(t, 0.2, float64(fullerCount)/pickCount, 0.03)
}

func TestFallbackPickerIncludesServersMarkedDown(t *testing.T) {
	clusterMap := newMap(3, 1, 1)
	clusterMap.Nodes[0].IsDown = true
	clusterMap.Disks[2].State = protocol.State_STATE_DRAINING
	diskIDs, err := NewFallbackPicker(clustermap.New(clusterMap)).Pick(2, nil, nil)
	require.NoError(t, err)
	require.ElementsMatch(t, []protocol.DiskID{1, 2}, diskIDs)
}

func BenchmarkPick(b *testing.B) {
	picker := NewPicker(clustermap.New(newMap(240, 12, 12)))
	for b.Loop() {
		_, err := picker.Pick(5, nil, nil)
		if err != nil {
			b.Fatal(err)
		}
	}
}

func TestSubstituteKeepsTheSpreadOverRacks(t *testing.T) {
	// Disks 1 and 4 share a rack.
	picker := NewPicker(clustermap.New(newMap(6, 1, 3)))
	require.EqualValues(t, 4, picker.PickSubstitute(1, []protocol.DiskID{2, 3}, func(diskID protocol.DiskID) bool {
		return diskID == 1
	}))
	isInFirstRack := func(diskID protocol.DiskID) bool { return diskID%3 == 1 }
	require.EqualValues(t, 1, picker.PickSubstitute(1, []protocol.DiskID{2, 3}, isInFirstRack))
}

func TestCachesAreDistinctFromEachOtherAndFromHolders(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		clusterMap := newMap(rapid.IntRange(5, 40).Draw(t, "nodeCount"), 1, 1)
		for _, node := range clusterMap.Nodes {
			node.Role = protocol.Role_ROLE_STORAGE
		}
		view := clustermap.New(clusterMap)
		diskIDs, err := NewPicker(view).Pick(5, nil, nil)
		require.NoError(t, err)
		stripe := &protocol.Stripe{DiskIds: diskIDs, Checksums: []uint64{rapid.Uint64().Draw(t, "checksum")}}
		ring := NewCacheRing(view)
		var nodeIDs []protocol.NodeID
		for _, diskID := range diskIDs {
			nodeIDs = append(nodeIDs, protocol.NodeID(diskID))
		}
		for fragmentIndex := range diskIDs {
			for cacheIndex := range ring.CountCaches(stripe) {
				nodeID := ring.GetCache(stripe, fragmentIndex, cacheIndex).Id
				require.NotContains(t, nodeIDs, nodeID)
				nodeIDs = append(nodeIDs, nodeID)
			}
		}
		require.Len(t, nodeIDs, len(clusterMap.Nodes)/5*5)
	})
}
