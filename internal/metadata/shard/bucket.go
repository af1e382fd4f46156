package shard

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (s *Shard) loadBuckets(r *reader) {
	s.buckets = map[uint32]*row.Bucket{}
	s.stats.sealStates = map[uint32]sealState{}
	s.stats.undecidedSeals = map[uint32]sealState{}
	for key, value := range r.scanPrefix(r.makeKey(tableBuckets)) {
		bucketID, bucket := binary.BigEndian.Uint32(r.trimTable(key)), &row.Bucket{}
		r.decodeRow(key, value, bucket)
		s.buckets[bucketID] = bucket
		s.stats.ObjectCount += bucket.ObjectCount
		s.stats.ObjectBytes += bucket.ObjectBytes
		s.stats.setSealState(bucketID, newSealState(bucket))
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

// ReadBucketRow returns a bucket's counters in this shard. The row is empty if the shard has none.
func (s *Shard) ReadBucketRow(db *pebble.DB, bucketID uint32) (*row.Bucket, error) {
	return runQueryOn(s, reader{keyspace: s.keyPrefix, source: db}, func(r *reader) (*row.Bucket, error) {
		bucket := &row.Bucket{}
		r.getRow(r.makeKey(tableBuckets).addUint32(bucketID), bucket)
		return bucket, nil
	})
}

// updateBucket applies change to a bucket's row.
func (t *transaction) updateBucket(bucketID uint32, change func(*row.Bucket)) {
	bucket := t.buckets[bucketID]
	if bucket == nil {
		bucket = &row.Bucket{}
		t.buckets[bucketID] = bucket
	}
	change(bucket)
	t.setRow(t.makeKey(tableBuckets).addUint32(bucketID), bucket)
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
	t.updateBucket(t.command.BucketId, func(bucket *row.Bucket) {
		bucket.ObjectCount += countChange
		bucket.ObjectBytes += byteChange
	})
}
