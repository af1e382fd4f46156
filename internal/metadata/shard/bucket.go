package shard

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (s *Shard) loadBuckets(r *reader) {
	s.buckets = map[protocol.BucketID]*row.Bucket{}
	s.retainingBucketIDs = map[protocol.BucketID]bool{}
	s.checkedPolicies.Store(nil)
	s.stats.sealStates = map[protocol.BucketID]sealState{}
	s.stats.undecidedSeals = map[protocol.BucketID]sealState{}
	s.stats.policyEpochs = map[protocol.BucketID]uint64{}
	for key, value := range r.scanPrefix(r.makeKey(tableBuckets)) {
		bucketID := protocol.BucketID(binary.BigEndian.Uint32(r.trimTable(key)))
		bucket := &row.Bucket{}
		r.decodeRow(key, value, bucket)
		s.buckets[bucketID] = bucket
		s.bucketNames.addHash(bucketID, bucket.NameHash)
		s.stats.ObjectCount += bucket.ObjectCount
		s.stats.ObjectBytes += bucket.ObjectBytes
		s.stats.setSealState(bucketID, newSealState(bucket))
		if bucket.RetentionPolicy != nil {
			s.stats.policyEpochs[bucketID] = bucket.RetentionPolicy.Epoch
			s.stats.policyEpochSum += bucket.RetentionPolicy.Epoch
		}
		s.indexRetainingBucket(bucketID, bucket)
	}
}

// ReadUsage returns this shard's counters of each bucket with an ID from firstID to lastID that has a row.
func (s *Shard) ReadUsage(db *pebble.DB, firstID, lastID protocol.BucketID) (
	map[protocol.BucketID]*protocol.BucketUsage, error,
) {
	return runQuery(s, db, func(r *reader) (map[protocol.BucketID]*protocol.BucketUsage, error) {
		usages := map[protocol.BucketID]*protocol.BucketUsage{}
		end := r.makeKey(tableBuckets).addBucketID(lastID).computeEnd()
		for key, value := range r.scanRange(r.makeKey(tableBuckets).addBucketID(firstID), end) {
			bucket := &row.Bucket{}
			r.decodeRow(key, value, bucket)
			usages[protocol.BucketID(binary.BigEndian.Uint32(r.trimTable(key)))] = &protocol.BucketUsage{
				ObjectCount: bucket.ObjectCount, ObjectBytes: bucket.ObjectBytes,
				RetainedCount: bucket.RetainedCount, RetainedBytes: bucket.RetainedBytes,
				DeleteMarkerCount: bucket.DeleteMarkerCount,
			}
		}
		return usages, nil
	})
}

// updateBucket applies change to a bucket's row.
func (t *transaction) updateBucket(bucketID protocol.BucketID, change func(*row.Bucket)) {
	bucket := t.buckets[bucketID]
	if bucket == nil {
		bucket = &row.Bucket{}
		t.buckets[bucketID] = bucket
	}
	change(bucket)
	t.recordNameHash(bucketID, bucket)
	t.indexRetainingBucket(bucketID, bucket)
	if t.isInMember && (bucketID == t.command.BucketId) {
		t.hasUnsavedBucket = true
		return
	}
	t.setRow(t.makeKey(tableBuckets).addBucketID(bucketID), bucket)
}

// flushBucket runs after each command, so that a batch writes its bucket's row once.
func (t *transaction) flushBucket() {
	if t.hasUnsavedBucket {
		t.updateBucket(t.command.BucketId, func(*row.Bucket) {})
	}
}

// updateCounters accounts for the change from previous to next, also in the commit histories. Either may be nil.
func (t *transaction) updateCounters(previous, next *protocol.Object) {
	// Negative differences wrap around, and so do the sums.
	countChange := uint64(0)
	byteChange := next.GetSize() - previous.GetSize()
	if next != nil {
		countChange++
	}
	if previous != nil {
		countChange--
	}
	if (countChange == 0) && (byteChange == 0) && (t.getRevision() < protocol.Revision5) {
		return
	}
	t.stats.ObjectCount += countChange
	t.stats.ObjectBytes += byteChange
	t.updateBucket(t.command.BucketId, func(bucket *row.Bucket) {
		bucket.ObjectCount += countChange
		bucket.ObjectBytes += byteChange
		t.updateCommitHistories(bucket, next != nil)
	})
}
