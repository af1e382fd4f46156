package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestSubsetRepeatsValidDisksAndReplacesAnExcludedOne(t *testing.T) {
	clusterMap := newZonedMap(90, 3)
	clusterMap.Settings.MaxFragmentsPerRack = 1
	view := clustermap.New(clusterMap)
	for range 100 {
		picker := NewPicker(view).PreferSubset(NewSubset())
		diskIDs, err := picker.Pick(9, nil, nil)
		require.NoError(t, err)
		repeatedDiskIDs, err := picker.Pick(9, nil, nil)
		require.NoError(t, err)
		require.Equal(t, diskIDs, repeatedDiskIDs)

		remainingDiskIDs, err := picker.Pick(9, nil, func(diskID protocol.DiskID) bool { return diskID == diskIDs[4] })
		require.NoError(t, err)
		require.Equal(t, diskIDs[:4], remainingDiskIDs[:4])
		require.NotContains(t, remainingDiskIDs, diskIDs[4])
		for _, picked := range [][]protocol.DiskID{diskIDs, remainingDiskIDs} {
			require.NoError(t, ValidateStripe(view, picked))
			require.False(t, IsConcentrated(view, &protocol.Stripe{DataFragmentCount: 6, DiskIds: picked}))
		}
	}
}

func TestRotatingSubsetWeighsFreeSpace(t *testing.T) {
	clusterMap := newMap(400, 1, 1)
	for _, disk := range clusterMap.Disks[:200] {
		disk.FreeBytes = 250
	}
	picker := NewPicker(clustermap.New(clusterMap))
	const pickCount, fragmentCount = 20_000, 5
	fullerCount := 0
	subset := NewSubset()
	for index := range pickCount {
		subset = subset.ReplaceFragment(index % fragmentCount)
		diskIDs, err := picker.PreferSubset(subset).Pick(fragmentCount, nil, nil)
		require.NoError(t, err)
		for _, diskID := range diskIDs {
			if diskID <= 200 {
				fullerCount++
			}
		}
	}
	require.InDelta(t, 0.2, float64(fullerCount)/(pickCount*fragmentCount), 0.03)
}

func TestStealTimeLowersAShareAndKeepsTheOtherDisksOfASubset(t *testing.T) {
	const nodeCount, starvedCount, pickCount = 100, 10, 20_000
	picker := NewPicker(clustermap.New(newMap(nodeCount, 1, 1)))
	clusterMap := newMap(nodeCount, 1, 1)
	for _, node := range clusterMap.Nodes[:starvedCount] {
		node.StealPercent = 40
	}
	starvedPicker := NewPicker(clustermap.New(clusterMap))
	starvedPickCount := 0
	for range pickCount {
		subset := NewSubset()
		earlierDiskIDs, err := picker.PreferSubset(subset).Pick(1, nil, nil)
		require.NoError(t, err)
		diskIDs, err := starvedPicker.PreferSubset(subset).Pick(1, nil, nil)
		require.NoError(t, err)
		if earlierDiskIDs[0] > starvedCount {
			require.Equal(t, earlierDiskIDs, diskIDs)
		}
		if diskIDs[0] <= starvedCount {
			starvedPickCount++
		}
	}
	require.InDelta(t, 5.0/95, float64(starvedPickCount)/pickCount, 0.012)
	_, err := starvedPicker.Pick(nodeCount, nil, nil)
	require.NoError(t, err, "a stripe that needs every server")
}
