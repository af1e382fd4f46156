package shard

import (
	"encoding/binary"
	"maps"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/shard/row"
)

func (s *Shard) loadBuckets(r *reader) {
	s.buckets, s.stats.sealedBuckets = map[uint32]*row.Bucket{}, map[uint32]bool{}
	for key, value := range r.scanPrefix(r.makeKey(tableBuckets)) {
		bucketID, bucket := binary.BigEndian.Uint32(r.trimTable(key)), &row.Bucket{}
		r.decodeRow(key, value, bucket)
		s.buckets[bucketID] = bucket
		s.stats.ObjectCount += bucket.ObjectCount
		s.stats.ObjectBytes += bucket.ObjectBytes
		if bucket.IsSealed {
			s.stats.sealedBuckets[bucketID] = true
		}
	}
}

// GetHighestBucketID returns the highest ID of a bucket that the shard has written to, or 0.
// It must not run concurrently with Apply.
func (s *Shard) GetHighestBucketID() (highestID uint32) {
	for bucketID := range s.buckets {
		highestID = max(highestID, bucketID)
	}
	return highestID
}

// checkBucket refuses a sealed bucket: its name may now belong to another bucket.
func (s *Stats) checkBucket(bucketID uint32) *protocol.Error {
	if s.sealedBuckets[bucketID] {
		return protocol.Errorf(protocol.Code_STALE_MAP, "bucket %d is sealed for deletion", bucketID)
	}
	return nil
}

func (s *Stats) newAbsentKeyError(bucketID uint32, key string) *protocol.Error {
	if err := s.checkBucket(bucketID); err != nil {
		return err
	}
	return protocol.Errorf(protocol.Code_NOT_FOUND, "key %q does not exist", key)
}

// updateBucket applies change to the row of the command's bucket.
func (t *transaction) updateBucket(change func(*row.Bucket)) {
	bucket := t.buckets[t.command.BucketId]
	if bucket == nil {
		bucket = &row.Bucket{}
		t.buckets[t.command.BucketId] = bucket
	}
	change(bucket)
	t.setRow(t.makeKey(tableBuckets).addUint32(t.command.BucketId), bucket)
}

// updateCounters accounts for the change from previous to next. Either may be nil.
func (t *transaction) updateCounters(previous, next *protocol.Object) {
	// Negative differences wrap around, and so do the sums.
	countChange, byteChange := uint64(0), next.GetSize()-previous.GetSize()
	if next != nil {
		countChange++
	}
	if previous != nil {
		countChange--
	}
	if countChange == 0 && byteChange == 0 {
		return
	}
	t.stats.ObjectCount += countChange
	t.stats.ObjectBytes += byteChange
	t.updateBucket(func(bucket *row.Bucket) {
		bucket.ObjectCount += countChange
		bucket.ObjectBytes += byteChange
	})
}

// applySealBucket leaves open uploads to a timer, because another shard may
// still refuse the deletion. An unseal outranks a seal of the same generation.
func (t *transaction) applySealBucket(generation uint64) *protocol.Error {
	bucket := t.buckets[t.command.BucketId]
	switch current := bucket.GetSealGeneration(); {
	case generation == current && bucket.GetIsSealed():
		return nil
	case generation <= current:
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "seal generation %d of bucket %d is superseded by generation %d", generation, t.command.BucketId, current)
	case bucket.GetObjectCount() > 0:
		return protocol.Errorf(protocol.Code_BUCKET_NOT_EMPTY, "bucket is not empty: shard %d holds %d of its objects", t.id, bucket.ObjectCount)
	}
	t.setSeal(generation, true)
	t.startTimer(queueStageTimers, t.state.ShardTimeMs, t.index, &row.Timer{BucketId: t.command.BucketId, SealGeneration: generation})
	return nil
}

func (t *transaction) applyUnsealBucket(generation uint64) {
	if generation >= t.buckets[t.command.BucketId].GetSealGeneration() {
		t.setSeal(generation, false)
	}
}

func (t *transaction) setSeal(generation uint64, isSealed bool) {
	t.updateBucket(func(bucket *row.Bucket) { bucket.SealGeneration, bucket.IsSealed = generation, isSealed })
	t.stats.sealedBuckets = maps.Clone(t.stats.sealedBuckets)
	t.stats.sealedBuckets[t.command.BucketId] = isSealed
}

// abortSealedUploads aborts the uploads of a bucket that stayed sealed, and reports whether none is left.
func (t *transaction) abortSealedUploads(timer *row.Timer, budget *int) bool {
	if bucket := t.buckets[timer.BucketId]; !bucket.GetIsSealed() || bucket.SealGeneration != timer.SealGeneration {
		return true
	}
	for key, value := range t.scanPrefix(t.makeKey(tableUploads).addUint32(timer.BucketId)) {
		if *budget <= 0 {
			return false
		}
		*budget--
		if upload := (&row.Upload{}); t.decodeRow(key, value, upload) {
			t.abortUpload(timer.BucketId, upload)
		}
	}
	return true
}
