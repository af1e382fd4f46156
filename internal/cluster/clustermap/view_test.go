package clustermap

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestDeltaBringsAnyOlderViewUpToDate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		views := []*View{New(&protocol.ClusterMap{Epoch: 1, Settings: &protocol.Settings{Epoch: 1}})}
		expectedEpochs := map[protocol.DiskID]uint64{}
		for epoch := uint64(2); epoch < 12; epoch++ {
			delta := &protocol.ClusterMap{Epoch: epoch, BaseEpoch: epoch - 1}
			for _, id := range rapid.SliceOfNDistinct(rapid.Uint32Range(1, 8), 0, 3, rapid.ID).Draw(t, "ids") {
				delta.Disks = append(delta.Disks, &protocol.Disk{Epoch: epoch, Id: protocol.DiskID(id)})
				delta.Keys = append(delta.Keys, &protocol.AccessKey{Epoch: epoch, Id: fmt.Sprint(id)})
				expectedEpochs[protocol.DiskID(id)] = epoch
			}
			if rapid.Bool().Draw(t, "has_settings") {
				delta.Settings = &protocol.Settings{Epoch: epoch}
			}
			view, err := views[len(views)-1].Apply(delta)
			require.NoError(t, err)
			views = append(views, view)
		}
		latest := views[len(views)-1]
		for _, older := range views {
			for _, disk := range older.Disks() {
				require.LessOrEqual(t, disk.Epoch, older.Epoch(), "an older view was modified")
			}
			updated, err := older.Apply(latest.Delta(older.Epoch()))
			require.NoError(t, err)
			require.True(t, latest.Delta(0).EqualVT(updated.Delta(0)))
			for id := range protocol.DiskID(10) {
				require.Equal(t, expectedEpochs[id], updated.Disk(id).GetEpoch())
				require.Equal(t, expectedEpochs[id], updated.Key(fmt.Sprint(id)).GetEpoch())
			}
		}
	})
}

func TestApplyRefusesGapAndIgnoresOlderMap(t *testing.T) {
	view := New(&protocol.ClusterMap{Epoch: 5})
	_, err := view.Apply(&protocol.ClusterMap{Epoch: 7, BaseEpoch: 6})
	require.Equal(t, protocol.Code_STALE_MAP, protocol.GetCode(err))
	unchanged, err := view.Apply(&protocol.ClusterMap{Epoch: 4})
	require.NoError(t, err)
	require.Same(t, view, unchanged)
}

func TestNameLookupsSkipTombstones(t *testing.T) {
	deleted := New(&protocol.ClusterMap{
		Epoch:   1,
		Buckets: []*protocol.Bucket{{Id: 1, Name: "runs", IsDeleted: true}},
		Nodes:   []*protocol.Node{{Id: 1, Name: "storage", State: protocol.State_STATE_REMOVED}},
	})
	reused, err := deleted.Apply(&protocol.ClusterMap{
		Epoch: 2, BaseEpoch: 1, Buckets: []*protocol.Bucket{{Id: 2, Name: "runs"}},
		Nodes: []*protocol.Node{{Id: 2, Name: "storage"}},
	})
	require.NoError(t, err)
	require.Nil(t, deleted.BucketByName("runs"))
	require.Nil(t, deleted.NodeByName("storage"))
	require.EqualValues(t, 2, reused.BucketByName("runs").Id)
	require.EqualValues(t, 2, reused.NodeByName("storage").Id)
	require.True(t, reused.Bucket(1).IsDeleted)
}

func getError(_ Scope, err error) error { return err }

func TestAuthorize(t *testing.T) {
	view := New(&protocol.ClusterMap{
		Epoch:   1,
		Buckets: []*protocol.Bucket{{Id: 1, Name: "runs"}, {Id: 2, Name: "results"}},
		Keys: []*protocol.AccessKey{
			{Id: "admin", IsAdmin: true},
			{Id: "revoked", IsAdmin: true, IsRevoked: true},
			{
				Id:     "user",
				Grants: []*protocol.Grant{{Bucket: "runs", CanRead: true}, {Bucket: AllBuckets, CanWrite: true}},
			},
		},
	})
	require.NoError(t, getError(view.Authorize("user", 1, Read, Target{})))
	require.NoError(t, getError(view.Authorize("user", 2, Write, Target{})))
	require.NoError(t, getError(view.Authorize("admin", 2, Read, Target{})))
	require.NoError(t, getError((*View)(nil).Authorize(protocol.NodeKeyID, 9, Write, Target{})))
	require.Equal(t, protocol.Code_PERMISSION_DENIED,
		protocol.GetCode(getError(view.Authorize("user", 2, Read, Target{}))))
	require.Equal(t, protocol.Code_PERMISSION_DENIED,
		protocol.GetCode(getError(view.AuthorizeName("user", AllBuckets, Read, Target{}))))
	require.Equal(t, protocol.Code_UNAUTHENTICATED,
		protocol.GetCode(getError(view.Authorize("revoked", 1, Read, Target{}))))
	require.Equal(t, protocol.Code_STALE_MAP,
		protocol.GetCode(getError(view.Authorize("user", 9, Write, Target{}))))
	require.Equal(t, protocol.Code_STALE_MAP,
		protocol.GetCode(getError(view.Authorize("unknown", 1, Read, Target{}))))
	require.False(t, view.IsAdmin("revoked") || view.IsAdmin("user") || view.IsAdmin("unknown"))
}

func BenchmarkSmallDeltaOnLargeMap(b *testing.B) {
	clusterMap := &protocol.ClusterMap{Epoch: 1}
	for id := protocol.DiskID(1); id <= 12_000; id++ {
		clusterMap.Disks = append(clusterMap.Disks, &protocol.Disk{Epoch: 1, Id: id})
		if id <= 1000 {
			clusterMap.Nodes = append(clusterMap.Nodes, &protocol.Node{
				Epoch: 1, Id: protocol.NodeID(id), Name: fmt.Sprint(id),
			})
		}
	}
	view := New(clusterMap)
	delta := &protocol.ClusterMap{
		Epoch: 2, BaseEpoch: 1, Nodes: []*protocol.Node{{Epoch: 2, Id: 7, Name: "7"}},
		Disks: []*protocol.Disk{{Epoch: 2, Id: 7}},
	}
	next, err := view.Apply(delta)
	require.NoError(b, err)
	b.Run("Apply", func(b *testing.B) {
		for b.Loop() {
			_, _ = view.Apply(delta)
		}
	})
	b.Run("Delta", func(b *testing.B) {
		for b.Loop() {
			next.Delta(1)
		}
	})
}
