package shard

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const pastStageTimeoutMs = testStageTimeoutMs + 2000

func newSeal(generation uint64) *protocol.Command {
	return newCommand("", &protocol.SealBucket{Generation: generation})
}

// advanceBucketEpoch replaces the bucket's record with a copy at the next epoch.
func (r *replica) advanceBucketEpoch() {
	r.bucket = cmp.Or(r.bucket.CloneVT(), &protocol.Bucket{})
	r.bucket.Epoch++
}

// sealBucket begins a deletion and returns its applied command.
func (r *replica) sealBucket() *protocol.Command {
	r.advanceBucketEpoch()
	r.bucket.IsSealing = true
	r.bucket.SealGeneration++
	seal := newSeal(r.bucket.SealGeneration)
	r.requireSuccess(seal)
	return seal
}

func (r *replica) markBucketDeleted() {
	r.advanceBucketEpoch()
	r.bucket.IsSealing = false
	r.bucket.IsDeleted = true
	r.bucket.RetentionPolicy = nil
	r.bucket.DeletionEpoch = r.bucket.Epoch
}

// reopenBucket records a refused deletion, or creates a deleted bucket again.
func (r *replica) reopenBucket() {
	r.advanceBucketEpoch()
	r.bucket.IsSealing = false
	r.bucket.IsDeleted = false
	r.bucket.SealGeneration++
}

func (r *replica) syncBucket() {
	require.Equal(r.t, []protocol.BucketID{testBucketID}, r.shard.ListDecidedSeals())
	r.requireSuccess(newCommand("", &protocol.SyncBucket{}))
	require.Empty(r.t, r.shard.ListDecidedSeals())
}

// requireStaleMap checks every command and query that could conclude something from the absence of a row.
func (r *replica) requireStaleMap() {
	uploadID := r.newUUID()
	part := &protocol.Part{Number: 1, PartId: r.newUUID()}
	for _, command := range []*protocol.Command{
		r.newPut("key"), r.newDelete("key"), newResolve(r.newPut("key")), newCommand("key", &protocol.SetTags{}),
		newCreateUpload("key", uploadID, true), r.newAttach("key", uploadID, part.PartId, 0),
		newFinishPart("key", uploadID, part), r.newCompletion("key", uploadID, part),
		newCommand("key", &protocol.RenewUpload{UploadId: uploadID}),
		newCommand("key", &protocol.AbortUpload{UploadId: uploadID}),
	} {
		r.requireRefusal(protocol.Code_STALE_MAP, command)
	}
	requireStaleQuery := func(_ any, err error) { require.Equal(r.t, protocol.Code_STALE_MAP, protocol.GetCode(err)) }
	outcomeRequest := &protocol.GetOutcomeRequest{BucketId: testBucketID, Key: "key", Write: r.newWrite()}
	requireStaleQuery(r.shard.GetOutcome(r.db, outcomeRequest))
	requireStaleQuery(r.shard.Lookup(r.db, &protocol.LookupRequest{BucketId: testBucketID, Key: "key"}))
	requireStaleQuery(r.shard.NewObjectIterator(r.db, testBucketID, ""))
	requireStaleQuery(r.shard.ListUploads(r.db, &protocol.ListUploadsRequest{BucketId: testBucketID}, allKeys{}))
	requireStaleQuery(r.shard.ListParts(r.db, &protocol.ListPartsRequest{BucketId: testBucketID}))
}

func TestSealedBucketAnswersOnlyFromRecordedOutcomes(t *testing.T) {
	r := newReplica(t)
	put := r.newPut("key")
	r.requireOutcome(kindCommitted, put)
	r.requireOutcome(kindCommitted, r.newDelete("key"))
	r.sealBucket()
	r.requireStaleMap()
	r.markBucketDeleted()
	r.requireStaleMap()
	r.requireOutcome(kindCommitted, newResolve(put))
}

func TestLeaderWithMapFromBeforeRecreationIsRefused(t *testing.T) {
	r := newReplica(t)
	r.sealBucket()
	r.markBucketDeleted()
	tombstone := r.bucket
	r.reopenBucket()
	r.putObject("other key")
	r.reload()
	for _, r.bucket = range []*protocol.Bucket{nil, tombstone} {
		r.requireStaleMap()
	}
}

// A recovered shard may predate the seal, and the recovery gives the tombstone a new epoch.
func TestDeletedBucketStaysClosedAfterRecovery(t *testing.T) {
	r := newReplica(t)
	r.bucket = &protocol.Bucket{SealGeneration: 1}
	r.markBucketDeleted()
	r.advanceBucketEpoch()
	r.requireStaleMap()
}

func TestSealProbeChangesNothing(t *testing.T) {
	r := newReplica(t)
	probe := newCommand("", &protocol.SealBucket{Generation: 1, IsProbe: true})
	expectedRows := r.dumpRows()
	r.requireSuccess(probe)
	require.Equal(t, expectedRows, r.dumpRows())
	r.putObject("key")
	r.requireRefusal(protocol.Code_BUCKET_NOT_EMPTY, probe)
}

func TestSealAbortsUploadsOnlyAfterDeletion(t *testing.T) {
	for sealRevision := range protocol.LatestRevision + 1 {
		for isDeleted, expected := range map[bool]protocol.Verdict{false: verdictKeep, true: verdictDead} {
			r := newReplicaAtRevision(t, sealRevision)
			_, stripes := r.uploadPart(r.createUpload("key", true), 1, 1)
			r.sealBucket()
			r.revision = protocol.LatestRevision
			r.advanceTime(pastStageTimeoutMs)
			r.requireVerdict(verdictKeep, stripes...)
			r.reload()
			require.Empty(t, r.shard.ListDecidedSeals())
			if isDeleted {
				r.markBucketDeleted()
			} else {
				r.reopenBucket()
			}
			r.syncBucket()
			r.advanceTime(pastStageTimeoutMs)
			r.requireVerdict(expected, stripes...)
		}
	}
}

func TestRecreatedBucketHasNoUploadOfItsPredecessor(t *testing.T) {
	r := newReplica(t)
	uploadID := r.createUpload("key", true)
	part, _ := r.uploadPart(uploadID, 1, 1)
	_, oldStripes := r.uploadPart(r.createUpload("key", true), 1, 1)
	delayedSeal := r.sealBucket()
	r.markBucketDeleted()
	r.reopenBucket()
	requireUploadCount := func(expected int) {
		listRequest := &protocol.ListUploadsRequest{BucketId: testBucketID, Limit: 10}
		listing, err := r.shard.ListUploads(r.db, listRequest, allKeys{})
		require.NoError(t, err)
		require.Len(t, listing.Uploads, expected)
		request := &protocol.ListPartsRequest{BucketId: testBucketID, Key: "key", UploadId: uploadID}
		_, err = r.shard.ListParts(r.db, request)
		testutil.RequireCode(t, protocol.Code_UPLOAD_NOT_FOUND, err)
	}
	requireUploadCount(0)
	_, newStripes := r.uploadPart(r.createUpload("key", true), 1, 1)
	r.requireRefusal(protocol.Code_PRECONDITION_FAILED, delayedSeal)
	requireUploadCount(1)
	r.requireRefusal(protocol.Code_UPLOAD_NOT_FOUND, newCreateUpload("key", uploadID, true))
	r.requireRefusal(protocol.Code_UPLOAD_NOT_FOUND, r.newCompletion("key", uploadID, part))
	r.advanceTime(pastStageTimeoutMs)
	r.requireVerdict(verdictDead, oldStripes...)
	r.requireVerdict(verdictKeep, newStripes...)
	r.requireNoLeak()
}
