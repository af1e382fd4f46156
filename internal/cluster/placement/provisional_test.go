package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// newSwappedMap has m = 2. On the first three servers, the second disk has taken the path of the first.
func newSwappedMap(nodeCount int) *protocol.ClusterMap {
	clusterMap := newMap(nodeCount, 2, 1)
	clusterMap.Settings.ParityFragmentCount = 2
	clusterMap.Settings.Revision = protocol.Revision3
	for _, index := range []int{0, 2, 4} {
		clusterMap.Disks[index].IsReplaced = true
		clusterMap.Disks[index].State = protocol.State_STATE_LOST
	}
	return clusterMap
}

func TestNewStripeHasAtMostMFragmentsOnProvisionalDisks(t *testing.T) {
	clusterMap := newSwappedMap(6)
	view := clustermap.New(clusterMap)
	require.NoError(t, CheckReturned(view, []protocol.DiskID{2, 4, 8, 10}))
	err := CheckReturned(view, []protocol.DiskID{2, 4, 6, 8})
	require.Equal(t, protocol.Code_ATTEMPT_EXPIRED, protocol.GetCode(err))

	removed := clusterMap.Disks[0].CloneVT()
	removed.Epoch = 2
	removed.State = protocol.State_STATE_REMOVED
	view, err = view.Apply(&protocol.ClusterMap{Epoch: 2, BaseEpoch: 1, Disks: []*protocol.Disk{removed}})
	require.NoError(t, err)
	require.NoError(t, CheckReturned(view, []protocol.DiskID{2, 4, 6, 8}))
}

func TestPickKeepsTheLimitOnProvisionalDisksIfPossible(t *testing.T) {
	view := clustermap.New(newSwappedMap(7))
	picker := NewPicker(view)
	for range 200 {
		diskIDs, err := picker.Pick(6, nil, nil)
		require.NoError(t, err)
		require.NoError(t, CheckReturned(view, diskIDs))
	}
	_, err := picker.Pick(7, nil, nil)
	require.NoError(t, err, "a repair may exceed the limit")
}

// newMixedMap is newSwappedMap with an additional, ordinary disk on the first server.
func newMixedMap() *protocol.ClusterMap {
	clusterMap := newSwappedMap(6)
	added := clusterMap.Disks[1].CloneVT()
	added.Id = protocol.DiskID(len(clusterMap.Disks) + 1)
	added.Path = "/added"
	clusterMap.Disks = append(clusterMap.Disks, added)
	return clusterMap
}

func TestPickLeavesTheLimitToServersWithoutAnotherDisk(t *testing.T) {
	view := clustermap.New(newMixedMap())
	picker := NewPicker(view)
	for range 200 {
		diskIDs, err := picker.Pick(6, nil, nil)
		require.NoError(t, err)
		require.NoError(t, CheckReturned(view, diskIDs))
	}
}
