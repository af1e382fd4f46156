package shard

import (
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// purgeBatchSize is the number of objects that PurgeDeletedObjects deletes in one batch.
const purgeBatchSize = 1024

// PurgeDeletedObjects deletes the objects of each bucket that was deleted and created again after this copy of the
// shard was taken. The bucket was empty at its deletion, and its successor may have other readers.
// The shard must be loaded from db, and must be the only replica and offline. The caller must flush db.
func (s *Shard) PurgeDeletedObjects(db *pebble.DB, buckets []*protocol.Bucket) error {
	for _, bucket := range buckets {
		// Every write to the successor reports the deletion to the shard.
		isDeletionUnknown := bucket.DeletionEpoch > s.stats.sealStates[bucket.Id].deletionEpoch
		if bucket.IsDeleted || !isDeletionUnknown {
			continue
		}
		counters := s.buckets[bucket.Id]
		for firstKey := ""; counters.GetObjectCount()+countRetainedRows(counters) > 0; {
			var err error
			firstKey, err = s.purgeObjectBatch(db, bucket.Id, firstKey)
			if err != nil {
				return fmt.Errorf("purge the deleted objects of bucket %q: %w", bucket.Name, err)
			}
		}
	}
	s.Publish()
	return nil
}

// purgeObjectBatch deletes the bucket's first objects from firstKey on, and returns the last of their keys.
// It deletes as many retained versions.
func (s *Shard) purgeObjectBatch(db *pebble.DB, bucketID protocol.BucketID, firstKey string) (lastKey string, err error) {
	batch := db.NewIndexedBatch()
	defer batch.Close()
	t := transaction{Shard: s, batch: batch, command: &protocol.Command{BucketId: bucketID}}
	t.reader = reader{keyspace: s.keyPrefix, source: batch, cache: s.rows.Load(), isTransaction: true}

	prefix := t.makeVersionKey(bucketID, "")
	var keys []string
	for key := range t.scanRange(t.makeVersionKey(bucketID, firstKey), prefix.computeEnd()) {
		keys = append(keys, string(key[len(prefix):]))
		if len(keys) == purgeBatchSize {
			break
		}
	}
	for _, key := range keys {
		lastKey = key
		t.command.Key = key
		t.replaceVersion(t.getVersion(bucketID, key), nil)
	}
	expiredCount := t.expireBucketVersions(bucketID, math.MaxUint64, purgeBatchSize)
	if t.err != nil {
		return "", t.err
	}
	if len(keys)+expiredCount == 0 {
		return "", fmt.Errorf("the bucket's row is %v, but no version is left", s.buckets[bucketID])
	}
	return lastKey, batch.Commit(pebble.NoSync)
}
