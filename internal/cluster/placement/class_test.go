package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// newTieredMap returns 40 servers of 4 disks in 5 racks. The first disk is flash on the servers with hasFlash.
func newTieredMap(hasFlash func(*protocol.Node) bool) *protocol.ClusterMap {
	clusterMap := newMap(40, 4, 5)
	for index, disk := range clusterMap.Disks {
		disk.Class = HardDisk
		if index%4 == 0 && hasFlash(clusterMap.Nodes[disk.NodeId-1]) {
			disk.Class = Flash
			disk.CapacityBytes = 100
			disk.FreeBytes = 100
		}
	}
	return clusterMap
}

// measureFlashShare returns the fraction of the fragments of 2+3 stripes that a picker for class puts on flash.
func measureFlashShare(t *testing.T, clusterMap *protocol.ClusterMap, class protocol.DiskClass) float64 {
	const stripeCount, fragmentCount = 4000, 5
	view := clustermap.New(clusterMap)
	picker := NewPicker(view).PreferClass(class)
	flashCount := 0
	for range stripeCount {
		diskIDs, err := picker.Pick(fragmentCount, nil, nil)
		require.NoError(t, err)
		require.NoError(t, ValidateStripe(view, diskIDs))
		for _, diskID := range diskIDs {
			if view.Disk(diskID).Class == Flash {
				flashCount++
			}
		}
	}
	return float64(flashCount) / (stripeCount * fragmentCount)
}

func TestFragmentsUseTheirClassUntilItIsNearlyFull(t *testing.T) {
	for class, expectedShare := range map[protocol.DiskClass]float64{Flash: 1, HardDisk: 0} {
		clusterMap := newTieredMap(func(*protocol.Node) bool { return true })
		require.Equal(t, expectedShare, measureFlashShare(t, clusterMap, class))
		for _, disk := range clusterMap.Disks {
			if disk.Class == class {
				disk.FreeBytes = 1
			}
		}
		require.InDelta(t, 1-expectedShare, measureFlashShare(t, clusterMap, class), 0.1)
	}
}

func TestFewServersWithFlashReceiveTwiceTheirShare(t *testing.T) {
	clusterMap := newTieredMap(func(node *protocol.Node) bool { return node.Id <= 5 })
	require.InDelta(t, 0.25, measureFlashShare(t, clusterMap, Flash), 0.03)
}

func TestRackSpreadOutranksTheClass(t *testing.T) {
	clusterMap := newTieredMap(func(node *protocol.Node) bool { return node.Rack != "rack0" })
	require.InDelta(t, 0.8, measureFlashShare(t, clusterMap, Flash), 0.001)
}

func TestOneClassIsNotTiered(t *testing.T) {
	for _, class := range []protocol.DiskClass{Flash, HardDisk} {
		// The other disks are of an unknown class, as during an upgrade.
		clusterMap := newMap(8, 2, 1)
		clusterMap.Disks[0].Class = class
		picker := NewPicker(clustermap.New(clusterMap))
		require.False(t, picker.IsTiered())
		require.Same(t, picker, picker.PreferClass(class))
	}
}
