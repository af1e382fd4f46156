package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// newBucketFixture returns a map with the bucket "runs", whose ID is 1.
func newBucketFixture(t *testing.T) *mapFixture {
	f := newMapFixture(t)
	f.createRunsBucket()
	return f
}

func (f *mapFixture) changeDraft(change func(*draft)) {
	require.NoError(f.t, f.commit(func(d *draft) error {
		change(d)
		return nil
	}))
}

func (f *mapFixture) createRunsBucket() *protocol.Bucket {
	request := &protocol.CreateBucketRequest{Name: "runs", RequestId: []byte{byte(f.Epoch())}, KnownEpoch: f.Epoch()}
	require.NoError(f.t, f.createBucket(request))
	return f.BucketByName("runs")
}

func TestNameDeletedBeforeUpgradeKeepsItsID(t *testing.T) {
	f := newBucketFixture(t)
	// This is the tombstone that v0.1.0 writes.
	f.changeDraft(func(d *draft) {
		d.Buckets[0].IsDeleted = true
		d.Buckets[0].SealGeneration = 1
	})
	deletionEpoch := f.Epoch()
	bucket := f.createRunsBucket()
	require.Equal(t, testBucketID, bucket.Id)
	require.EqualValues(t, 2, bucket.SealGeneration)
	require.Equal(t, deletionEpoch, bucket.DeletionEpoch)
}

func TestDuplicateDeletionDoesNotDeleteRecreatedBucket(t *testing.T) {
	f := newBucketFixture(t)
	knownEpoch := f.Epoch()
	f.advanceDeletion(f.beginDeletion(knownEpoch), roundSucceeded)
	require.Equal(t, testBucketID, f.createRunsBucket().Id)
	f.beginDeletion(knownEpoch)
	require.False(t, isDeletionInProgress(f.Bucket(testBucketID)))
}

func TestDeletionIsRetriedAfterFailureButNotAfterRefusal(t *testing.T) {
	f := newBucketFixture(t)
	knownEpoch := f.Epoch()
	for _, result := range []roundResult{roundFailed, roundRefused} {
		generation := f.beginDeletion(knownEpoch)
		require.True(t, f.Bucket(testBucketID).IsSealing)
		f.advanceDeletion(generation, result)
		require.False(t, isDeletionInProgress(f.Bucket(testBucketID)))
		require.Greater(t, f.Bucket(testBucketID).SealGeneration, generation)
	}
	f.beginDeletion(knownEpoch)
	require.False(t, isDeletionInProgress(f.Bucket(testBucketID)))
}

func TestNameGetsNewIDIfAnEarlierReleaseRetiredItsID(t *testing.T) {
	f := newBucketFixture(t)
	f.advanceDeletion(f.beginDeletion(0), roundSucceeded)
	f.changeDraft(func(d *draft) { d.Buckets[0].IsIdRetired = true })
	require.Equal(t, testBucketID+1, f.createRunsBucket().Id, "a recovered shard may still hold objects under its ID")
}
