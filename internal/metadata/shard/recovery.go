package shard

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// purgeBatchSize is the number of objects that purgeObjects deletes in one batch.
const purgeBatchSize = 1024

// RecordRecovery adapts the rows in db, a copy that may lack committed entries, to the buckets of the present map.
// The shard must be the only replica, and apply no entry meanwhile. The call is idempotent. The caller must flush db.
func (s *Shard) RecordRecovery(db *pebble.DB, buckets []*protocol.Bucket, nowUnixMs int64) error {
	err := s.Load(db)
	if err != nil {
		return err
	}
	for _, bucket := range buckets {
		err := s.repeatLostDeletion(db, bucket)
		if err != nil {
			return fmt.Errorf("repeat the deletion of bucket %q: %w", bucket.Name, err)
		}
		err = s.changeRows(db, bucket.Id, func(t *transaction) { t.mergeRecoveredPolicy(bucket) })
		if err != nil {
			return fmt.Errorf("update the retention of bucket %q: %w", bucket.Name, err)
		}
	}
	err = s.discardUploadedParts(db)
	if err != nil {
		return fmt.Errorf("discard the parts of the open uploads: %w", err)
	}
	return s.changeRows(db, 0, func(t *transaction) {
		// A lost entry may have fenced an intent, after which its files were deleted.
		intents := t.makeKey(tableIntents)
		t.deleteRange(intents, intents.computeEnd())
		// A lost entry may have released a member. The release queue has passed only the last tick's index.
		t.index = t.state.TickIndex + 1
		t.closeRunUploads(t.makeKey(tableRunUploads), math.MaxUint64)
		// An upgrade may lower a horizon of Revision0. The search after an earlier recovery may not have ended.
		if (t.state.RecoveryUnixMs == 0) && (t.getRevision() > protocol.Revision0) {
			t.state.RecoveryHorizonUnixMs = t.state.HorizonUnixMs
		}
		t.state.RecoveryUnixMs = max(t.state.RecoveryUnixMs, nowUnixMs)
		// The lost entries may have deleted the garbage that waited for the backup, which then counts as unreadable.
		t.state.BackupDeadlineMs = 0
		t.state.FormatVersion = max(t.state.FormatVersion, protocol.Revision2+1)
		t.saveState()
	})
}

// mergeRecoveredPolicy anticipates the first entry with the bucket's policy, which may still have Revision2.
func (t *transaction) mergeRecoveredPolicy(bucket *protocol.Bucket) {
	policy := bucket.RetentionPolicy
	stored := t.getRetentionPolicy(bucket.Id)
	isOutdated := (stored.GetEpoch() > bucket.GetLastDeletionEpoch()) && (stored.Epoch < policy.GetEpoch())
	if isOutdated && policy.IsRecovered {
		t.saveRetentionPolicy(policy.MergeLostPolicy(stored))
	}
}

// discardUploadedParts releases the stripes of every open upload, since a lost entry may have deleted their fragments.
func (s *Shard) discardUploadedParts(db *pebble.DB) error {
	for startKey := s.keyPrefix.makeKey(tableUploads); startKey != nil; {
		err := s.changeRows(db, 0, func(t *transaction) { startKey = t.discardNextUpload(startKey) })
		if err != nil {
			return err
		}
	}
	return nil
}

// discardNextUpload aborts the first upload from startKey on or, if it is multipart, closes all its parts.
// It returns the key at which to continue, or nil if there is no such upload.
func (t *transaction) discardNextUpload(startKey rowKey) (nextKey rowKey) {
	// The cursor of the release queue has passed only the rows up to the last tick's index.
	t.index = t.state.TickIndex + 1
	for key, value := range t.scanRange(startKey, t.makeKey(tableUploads).computeEnd()) {
		upload := &row.Upload{}
		if !t.decodeRow(key, value, upload) {
			return nil
		}
		bucketID := protocol.BucketID(binary.BigEndian.Uint32(t.trimTable(key)))
		if upload.Upload.IsMultipart {
			t.closeAllParts(upload)
			t.saveUpload(bucketID, upload)
		} else {
			t.abortUpload(bucketID, upload)
		}
		return rowKey(slices.Clone(key)).addByte(0)
	}
	return nil
}

// closeAllParts records no part numbers, so that a repeated FinishPart fails too. The caller saves upload.
func (t *transaction) closeAllParts(upload *row.Upload) {
	parts := t.makeContentKey(upload.ContentId, sectionParts)
	for key := range t.scanPrefix(parts) {
		t.closePart(upload, key[len(parts):], &row.Part{})
	}
	numbers := t.makeContentKey(upload.ContentId, sectionPartNumbers)
	t.deleteRange(numbers, numbers.computeEnd())
}

// mayHaveLostOutcome reports whether a write without a recorded outcome may have been decided by a lost entry.
func (t *transaction) mayHaveLostOutcome(write writeRecord) bool {
	if t.state.RecoveryUnixMs == 0 {
		return false
	}
	issuedUnixMs := write.issuedUnixMs
	if !write.isV7 {
		// A retry may carry a later issue time than the lost request did.
		issuedUnixMs = t.computeOldestWriteMs()
	}
	return issuedUnixMs <= t.state.RecoveryUnixMs+maxFutureMs
}

// mayHaveLostAbort reports whether a lost entry may have made a client's attempt dead. It is false for the attempt of
// a move, whose fragments the leader has just staged or, for an adoption, verified.
func (t *transaction) mayHaveLostAbort(attemptID []byte) bool {
	isMove := (t.command.GetReplaceFragments() != nil) || (t.command.GetAdoptStripe() != nil)
	return (decodeUnixMilli(attemptID) < t.state.RecoveryUnixMs) && !isMove
}

// changeRows runs change as a transaction without a log entry.
func (s *Shard) changeRows(db *pebble.DB, bucketID protocol.BucketID, change func(*transaction)) error {
	batch := db.NewIndexedBatch()
	defer batch.Close()
	t := transaction{Shard: s, batch: batch, command: &protocol.Command{BucketId: bucketID}}
	t.reader = reader{keyspace: s.keyPrefix, source: batch, cache: s.rows.Load(), isTransaction: true}
	change(&t)
	if t.err != nil {
		return t.err
	}
	return batch.Commit(pebble.NoSync)
}

// ListLostDeletions returns the names of the buckets whose objects RecordRecovery would delete from the rows in source.
func (s *Shard) ListLostDeletions(source pebble.Reader, buckets []*protocol.Bucket) (names []string, err error) {
	err = s.Load(source)
	if err != nil {
		return nil, err
	}
	for _, bucket := range buckets {
		counters := s.buckets[bucket.Id]
		if s.hasMissedDeletion(bucket) && (counters.GetObjectCount()+countRetainedRows(counters) > 0) {
			names = append(names, bucket.Name)
		}
	}
	return names, nil
}

// hasMissedDeletion relies on every write to the bucket's successor, which reports the deletion to the shard.
func (s *Shard) hasMissedDeletion(bucket *protocol.Bucket) bool {
	return bucket.GetLastDeletionEpoch() > s.stats.sealStates[bucket.Id].deletionEpoch
}

// repeatLostDeletion empties a bucket that was deleted after the copy was taken, and seals it unless it has been
// created again. The bucket was empty at its deletion, and its successor may have other readers.
func (s *Shard) repeatLostDeletion(db *pebble.DB, bucket *protocol.Bucket) error {
	if !s.hasMissedDeletion(bucket) {
		return nil
	}
	state := s.stats.sealStates[bucket.Id]
	counters := s.buckets[bucket.Id]
	for firstKey := ""; counters.GetObjectCount()+countRetainedRows(counters) > 0; {
		err := s.changeRows(db, bucket.Id, func(t *transaction) { firstKey = t.purgeObjects(firstKey) })
		if err != nil {
			return err
		}
	}
	if !bucket.IsDeleted || (state.generation >= bucket.SealGeneration) {
		return nil
	}
	return s.changeRows(db, bucket.Id, func(t *transaction) {
		state.generation = bucket.SealGeneration
		state.isSealed = true
		state.isUndecided = true
		t.saveSealState(bucket.Id, state)
	})
}

// purgeObjects deletes the bucket's first objects from firstKey on, and returns the last of their keys.
// It deletes as many retained versions.
func (t *transaction) purgeObjects(firstKey string) (lastKey string) {
	bucketID := t.command.BucketId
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
	if len(keys)+expiredCount == 0 {
		t.recordError(fmt.Errorf("the bucket's row is %v, but no version is left", t.buckets[bucketID]))
	}
	return lastKey
}
