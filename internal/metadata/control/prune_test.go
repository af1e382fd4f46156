package control

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestDeletedBucketsDoNotExhaustTheMap(t *testing.T) {
	if testing.Short() {
		t.Skip("creates more than MaxBucketCount buckets")
	}
	db := openTestDB(t)
	machine := NewStateMachine(newTestGenesis(newTestSettings(4), "", "", ""), func(*protocol.ClusterMap) {})
	require.NoError(t, machine.Load(db))
	commitDraft := func(change func(*draft)) {
		d := newDraft(machine.View().Delta(0))
		d.rows = db
		change(d)
		entry, err := encodeMap(d.computeDelta())
		require.NoError(t, err)
		batch := db.NewIndexedBatch()
		_, err = machine.Apply(batch, 1, entry)
		require.NoError(t, err)
		require.NoError(t, batch.Commit(pebble.NoSync))
		machine.Publish()
	}
	deleteBucket := func(d *draft, id protocol.BucketID) {
		generation, err := d.beginDeletion(id, d.base.Epoch)
		require.NoError(t, err)
		d.advanceDeletion(id, generation, roundSucceeded)
	}
	first := &protocol.CreateBucketRequest{Name: "first", RequestId: []byte{1}, KnownEpoch: 1}
	commitDraft(func(d *draft) {
		require.NoError(t, d.createBucket(first, 1))
		require.NoError(
			t,
			d.createBucket(&protocol.CreateBucketRequest{
				Name: "write-once", IsWriteOnce: true, RequestId: []byte{1},
			}, 1),
		)
		require.NoError(t, d.createBucket(&protocol.CreateBucketRequest{Name: "kept", RequestId: []byte{1}}, 1))
	})
	staleView := machine.View()
	commitDraft(func(d *draft) {
		deleteBucket(d, testBucketID)
		deleteBucket(d, testBucketID+1)
	})
	lastID := testBucketID + 2
	for lastID < testBucketID+MaxBucketCount {
		commitDraft(func(d *draft) {
			for range 500 {
				lastID++
				require.NoError(
					t,
					d.createBucket(&protocol.CreateBucketRequest{
						Name: fmt.Sprint("bucket-", lastID), RequestId: []byte{1},
					}, 1),
				)
				require.Equal(t, lastID, d.Buckets[len(d.Buckets)-1].Id)
				deleteBucket(d, lastID)
			}
		})
	}

	view := machine.View()
	require.LessOrEqual(t, len(view.Buckets()), maxPrunableBuckets+2)
	updatedView, err := staleView.Apply(view.Delta(staleView.Epoch()))
	require.NoError(t, err)
	restored := NewStateMachine(nil, func(*protocol.ClusterMap) {})
	require.NoError(t, restored.Load(db))
	for _, other := range []*clustermap.View{updatedView, restored.View()} {
		require.True(t, view.Delta(0).EqualVT(other.Delta(0)))
		require.Nil(t, other.BucketByName("first"))
		require.True(t, other.IsBucketDeleted(testBucketID))
		require.False(t, other.IsBucketDeleted(other.BucketByName("kept").Id))
	}
	d := newDraft(view.Delta(0))
	d.rows = db
	testutil.RequireCode(t, protocol.Code_PRECONDITION_FAILED, d.createBucket(first, 1))
	require.ErrorContains(
		t, d.createBucket(&protocol.CreateBucketRequest{Name: "write-once", RequestId: []byte{2}}, 1), "write-once",
	)

	// Pruned names get their IDs back. That prunes every other tombstone, except the one with the highest ID.
	for id := testBucketID + 3; id < testBucketID+2*maxPrunableBuckets-1; {
		commitDraft(func(d *draft) {
			for range 500 {
				name := fmt.Sprint("bucket-", id)
				require.NoError(t, d.createBucket(&protocol.CreateBucketRequest{Name: name, RequestId: []byte{2}}, 1))
				require.Equal(t, id, findLatestBucket(d.Buckets, name).Id)
				deleteBucket(d, id)
				id++
			}
		})
	}
	commitDraft(func(d *draft) {
		require.NoError(t, d.createBucket(&protocol.CreateBucketRequest{Name: "new", RequestId: []byte{1}}, 1))
	})
	require.Nil(t, machine.View().Bucket(lastID-1))
	require.Equal(t, lastID+1, machine.View().BucketByName("new").Id)
	require.LessOrEqual(t, len(machine.View().Buckets()), maxPrunableBuckets+3)
}
