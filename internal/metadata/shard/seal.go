package shard

import (
	"maps"
	"math"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// The deletion of a bucket is a two-phase commit. Each shard seals the bucket if it holds none of its objects,
// and the control group then records the decision in the map. A shard learns the decision from the
// BucketStamp of any later command or query, so it never waits for another shard (journal/bucket-deletion.md).
//
// A bucket that is created again keeps its ID, and with it its shards, outcomes and version order.
// Only the uploads and retired versions of its predecessor must be hidden from it.

// sealState is the part of row.Bucket that concerns deletion. Its zero value is a bucket that was never sealed.
type sealState struct {
	generation    uint64
	isSealed      bool
	isUndecided   bool
	deletionEpoch uint64
	deletionIndex uint64
}

func newSealState(bucket *row.Bucket) sealState {
	return sealState{
		generation: bucket.SealGeneration, isSealed: bucket.IsSealed, isUndecided: bucket.IsSealUndecided,
		deletionEpoch: bucket.DeletionEpoch, deletionIndex: bucket.DeletionIndex,
	}
}

// applyStamp returns the state after the entry at index has delivered stamp, which may be nil or outdated.
func (s sealState) applyStamp(stamp *protocol.BucketStamp, index uint64) sealState {
	if stamp.GetDeletionEpoch() > s.deletionEpoch {
		s.deletionEpoch = stamp.DeletionEpoch
		s.deletionIndex = index
		// All uploads are now dead and a seal admits no new one, so its decision no longer matters to them.
		s.isUndecided = false
	}
	if stamp.GetSealGeneration() > s.generation {
		s.isSealed = false
		s.isUndecided = false
	}
	return s
}

// checkOpen refuses a bucket that may be deleted: its name may belong to another ID, or to no bucket. It also
// refuses a leader whose map predates a deletion, since the bucket may have become write-once.
func (s sealState) checkOpen(bucketID protocol.BucketID, stamp *protocol.BucketStamp) *protocol.Error {
	if s.isSealed {
		return protocol.Errorf(protocol.Code_STALE_MAP, "bucket %d is sealed for deletion", bucketID)
	}
	if (s.deletionEpoch > 0) && (stamp.GetEpoch() <= s.deletionEpoch) {
		return protocol.Errorf(protocol.Code_STALE_MAP,
			"the leader's map predates the creation of bucket %d after epoch %d", bucketID, s.deletionEpoch)
	}
	return nil
}

// setSealState changes the maps in place, so they must not be published.
func (s *Stats) setSealState(bucketID protocol.BucketID, state sealState) {
	if state != (sealState{}) {
		s.sealStates[bucketID] = state
	}
	if state.isUndecided {
		s.undecidedSeals[bucketID] = state
	} else {
		delete(s.undecidedSeals, bucketID)
	}
}

func (t *transaction) getSealState() sealState { return t.stats.sealStates[t.command.BucketId] }

func (t *transaction) saveSealState(bucketID protocol.BucketID, state sealState) {
	t.updateBucket(bucketID, func(bucket *row.Bucket) {
		bucket.SealGeneration = state.generation
		bucket.IsSealed = state.isSealed
		bucket.IsSealUndecided = state.isUndecided
		bucket.DeletionEpoch = state.deletionEpoch
		bucket.DeletionIndex = state.deletionIndex
	})
	t.stats.sealStates = maps.Clone(t.stats.sealStates)
	t.stats.undecidedSeals = maps.Clone(t.stats.undecidedSeals)
	t.stats.setSealState(bucketID, state)
}

// applyBucketStamp precedes the command's operation.
func (t *transaction) applyBucketStamp() {
	stamp := t.command.BucketStamp
	if (stamp == nil) || (t.getRevision() == protocol.Revision0) {
		return
	}
	bucketID := t.command.BucketId
	previous := t.getSealState()
	next := previous.applyStamp(stamp, t.index)
	if next != previous {
		t.saveSealState(bucketID, next)
	}
	if next.deletionIndex != previous.deletionIndex {
		// The operation may start a timer with the ID t.index, so this one uses the complement.
		t.startTimer(queueStageTimers, t.state.ShardTimeMs, ^t.index, &row.Timer{BucketId: bucketID})
	}
}

// checkBucket must pass before a command changes a key, or concludes anything from the absence of a row.
func (t *transaction) checkBucket() *protocol.Error {
	return t.getSealState().checkOpen(t.command.BucketId, t.command.BucketStamp)
}

// checkQueriedBucket is checkBucket for a query. Uploads with a content ID below deletionIndex are dead.
func (s *Shard) checkQueriedBucket(bucketID protocol.BucketID) (deletionIndex uint64, _ error) {
	stamp := s.getBucket(bucketID).NewStamp()
	state := s.GetStats().sealStates[bucketID].applyStamp(stamp, math.MaxUint64)
	err := state.checkOpen(bucketID, stamp)
	if err != nil {
		return 0, err
	}
	return state.deletionIndex, nil
}

// checkReadAccess lets the readers of a deleted bucket finish, but hides its versions from later access keys.
func (t *transaction) checkReadAccess(extend *protocol.ExtendRead) *protocol.Error {
	state := t.getSealState()
	if (extend.Version < state.deletionIndex) && (extend.AccessKeyEpoch > state.deletionEpoch) {
		return protocol.Errorf(protocol.Code_READ_LEASE_EXPIRED,
			"version %d predates the creation of bucket %d", extend.Version, t.command.BucketId)
	}
	return nil
}

// ListDecidedSeals returns the IDs of the sealed buckets whose deletion has ended according to Options.GetBucket.
// The leader proposes a SyncBucket for each.
func (s *Shard) ListDecidedSeals() (bucketIDs []protocol.BucketID) {
	for bucketID, state := range s.GetStats().undecidedSeals {
		if !state.applyStamp(s.getBucket(bucketID).NewStamp(), 0).isUndecided {
			bucketIDs = append(bucketIDs, bucketID)
		}
	}
	return bucketIDs
}

// applySealBucket leaves uploads open, because another shard may still refuse the deletion.
// An unseal outranks a seal of the same generation.
func (t *transaction) applySealBucket(seal *protocol.SealBucket) *protocol.Error {
	bucketID := t.command.BucketId
	state := t.getSealState()
	objectCount := t.buckets[bucketID].GetObjectCount()
	switch {
	case (seal.Generation == state.generation) && state.isSealed:
		return nil
	case seal.Generation <= state.generation:
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"seal generation %d of bucket %d is superseded by generation %d",
			seal.Generation, bucketID, state.generation)
	case objectCount > 0:
		return protocol.Errorf(protocol.Code_BUCKET_NOT_EMPTY,
			"bucket is not empty: shard %d holds %d of its objects", t.id, objectCount)
	case countRetainedRows(t.buckets[bucketID]) > 0:
		return protocol.Errorf(protocol.Code_BUCKET_NOT_EMPTY,
			"bucket is not empty: shard %d holds %d of its retained versions and delete markers; "+
				"wait until they expire, or end the retention", t.id, countRetainedRows(t.buckets[bucketID]))
	case seal.IsProbe:
		return nil
	}
	state.generation = seal.Generation
	state.isSealed = true
	if t.getRevision() >= protocol.Revision1 {
		state.isUndecided = true
	} else {
		timer := &row.Timer{BucketId: bucketID, SealGeneration: seal.Generation}
		t.startTimer(queueStageTimers, t.state.ShardTimeMs, t.index, timer)
	}
	t.saveSealState(bucketID, state)
	return nil
}

func (t *transaction) applyUnsealBucket(generation uint64) {
	state := t.getSealState()
	if generation >= state.generation {
		state.generation = generation
		state.isSealed = false
		state.isUndecided = false
		t.saveSealState(t.command.BucketId, state)
	}
}

// expireBucketTimer aborts the uploads of a deleted bucket, and reports whether none is left.
// Revision0 takes a bucket for deleted once it has been sealed for stage_timeout.
func (t *transaction) expireBucketTimer(timer *row.Timer, budget *int) bool {
	state := t.stats.sealStates[timer.BucketId]
	switch {
	case timer.SealGeneration == 0:
		t.closeRunUploads(t.makeKey(tableRunUploads).addBucketID(timer.BucketId), state.deletionIndex)
		return t.abortUploadsBelow(timer.BucketId, state.deletionIndex, budget)
	case !state.isSealed || (state.generation != timer.SealGeneration):
		return true
	case t.getRevision() == protocol.Revision0:
		return t.abortUploadsBelow(timer.BucketId, t.index, budget)
	}
	state.isUndecided = state.deletionEpoch == 0
	t.saveSealState(timer.BucketId, state)
	return true
}

// abortUploadsBelow aborts the bucket's uploads that were created before endIndex, and reports whether none is left.
func (t *transaction) abortUploadsBelow(bucketID protocol.BucketID, endIndex uint64, budget *int) bool {
	for key, value := range t.scanPrefix(t.makeKey(tableUploads).addBucketID(bucketID)) {
		if *budget <= 0 {
			return false
		}
		upload := &row.Upload{}
		if t.decodeRow(key, value, upload) && (upload.ContentId < endIndex) {
			*budget--
			t.abortUpload(bucketID, upload)
		}
	}
	return true
}
