package shard

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Retained versions expire in the order of their retirement, separately for each bucket. No row holds
// a deadline, so a new policy applies to the existing versions without a write to any of them.

func (p keyspace) makeRetirementKey(bucketID protocol.BucketID, retiredMs uint64) rowKey {
	return p.makeKey(tableRetirements).addBucketID(bucketID).addUint64(retiredMs)
}

func countRetainedRows(bucket *row.Bucket) uint64 {
	return bucket.GetRetainedCount() + bucket.GetDeleteMarkerCount()
}

// applyRetentionPolicy precedes the command's operation. A leader with an old map cannot restore an earlier policy.
func (t *transaction) applyRetentionPolicy() {
	bucketID := t.command.BucketId
	policy := t.command.RetentionPolicy
	if (policy == nil) || (t.getRevision() < protocol.Revision2) || (policy.Epoch <= t.stats.policyEpochs[bucketID]) {
		return
	}
	stored := t.getRetentionPolicy(bucketID)
	isShorter := policy.GetLifetimeMs() < stored.GetLifetimeMs()
	if t.getRevision() >= protocol.Revision3 {
		policy = policy.MergeLostPolicy(stored)
	} else if policy.IsRecovered && isShorter {
		policy.RetentionMs = stored.RetentionMs
		policy.Versioning = stored.Versioning
	}
	t.saveRetentionPolicy(policy)
}

func (t *transaction) saveRetentionPolicy(policy *protocol.RetentionPolicy) {
	bucketID := t.command.BucketId
	t.updateBucket(bucketID, func(bucket *row.Bucket) { bucket.RetentionPolicy = policy })
	t.stats.policyEpochs = maps.Clone(t.stats.policyEpochs)
	t.stats.policyEpochs[bucketID] = policy.Epoch
}

// ListOutdatedPolicies returns the IDs of the buckets for which Options.GetBucket has a newer retention policy than
// the shard has stored. The leader proposes a SyncBucket for each.
func (s *Shard) ListOutdatedPolicies() (bucketIDs []protocol.BucketID) {
	for bucketID, epoch := range s.GetStats().policyEpochs {
		if s.getBucket(bucketID).GetRetentionPolicy().GetEpoch() > epoch {
			bucketIDs = append(bucketIDs, bucketID)
		}
	}
	return bucketIDs
}

// computeExpiryEndMs returns the shard time before which a bucket's expired versions were retired.
// The margin covers the part of one tick that precedes the retirement.
func (t *transaction) computeExpiryEndMs(bucketID protocol.BucketID) uint64 {
	endMs := t.subtractFromShardTime(t.getRetentionPolicy(bucketID).GetLifetimeMs())
	return endMs - min(endMs, MaxTickElapsedMs)
}

// expireVersions removes a bounded number of the retained versions and delete markers whose lifetime has passed.
func (t *transaction) expireVersions() {
	var dueBucketIDs []protocol.BucketID
	for bucketID := range t.stats.policyEpochs {
		bucket := t.buckets[bucketID]
		if (countRetainedRows(bucket) > 0) && (bucket.MinRetiredMs < t.computeExpiryEndMs(bucketID)) {
			dueBucketIDs = append(dueBucketIDs, bucketID)
		}
	}
	slices.Sort(dueBucketIDs)
	budget := maxExpiriesPerTick
	for _, bucketID := range dueBucketIDs {
		budget -= t.expireBucketVersions(bucketID, t.computeExpiryEndMs(bucketID), budget)
		if budget == 0 {
			t.state.HasMoreWork = true
			return
		}
	}
}

// expireSyncedVersions is expireVersions for the bucket of a SyncBucket. Its sender repeats it while versions
// are due, so that none of them can be read, restored or retained again once a shorter lifetime is acknowledged.
func (t *transaction) expireSyncedVersions(request *protocol.SyncBucket) {
	bucketID := t.command.BucketId
	isRequested := request.GetExpiresVersions() && (t.getRevision() >= protocol.Revision3)
	if !isRequested || (countRetainedRows(t.buckets[bucketID]) == 0) {
		return
	}
	endMs := t.computeExpiryEndMs(bucketID)
	if !t.getRetentionPolicy(bucketID).RetainsVersions() {
		endMs = math.MaxUint64
	}
	t.result.HasDueVersions = t.expireBucketVersions(bucketID, endMs, maxExpiriesPerTick) == maxExpiriesPerTick
}

// expireBucketVersions removes up to limit of the bucket's rows that were retired before endMs.
func (t *transaction) expireBucketVersions(bucketID protocol.BucketID, endMs uint64, limit int) (removedCount int) {
	prefix := t.makeKey(tableRetirements).addBucketID(bucketID)
	bucket := t.buckets[bucketID]
	start := t.makeRetirementKey(bucketID, bucket.MinRetiredMs).addUint64(bucket.MinRetiredSequence)
	minRetiredMs := t.state.ShardTimeMs
	var minSequence uint64
	for position, key := range t.scanRange(start, prefix.computeEnd()) {
		retiredMs := binary.BigEndian.Uint64(position[len(prefix):])
		sequence := binary.BigEndian.Uint64(position[len(prefix)+8:])
		if retiredMs >= endMs {
			// A row with this time and a lower sequence may still be added.
			minRetiredMs = retiredMs
			break
		}
		if removedCount == limit {
			minRetiredMs = retiredMs
			if retiredMs < t.state.ShardTimeMs {
				minSequence = sequence
			}
			break
		}
		retained := t.getRetained(bucketID, string(key), sequence)
		if retained == nil {
			t.recordError(protocol.Errorf(protocol.Code_INTERNAL, "row %x names no retained version", position))
			break
		}
		t.removeRetained(bucketID, string(key), retained)
		removedCount++
	}
	t.updateBucket(bucketID, func(bucket *row.Bucket) {
		bucket.MinRetiredMs = minRetiredMs
		bucket.MinRetiredSequence = minSequence
	})
	return removedCount
}
