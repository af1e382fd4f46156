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
// The exception, Bucket.earlier_lifetime, is one range at the start of that order.

func (p keyspace) makeRetirementKey(bucketID protocol.BucketID, retiredMs uint64) rowKey {
	return p.makeKey(tableRetirements).addBucketID(bucketID).addUint64(retiredMs)
}

func countRetainedRows(bucket *row.Bucket) uint64 {
	return bucket.GetRetainedCount() + bucket.GetDeleteMarkerCount()
}

func (s *Shard) indexRetainingBucket(bucketID protocol.BucketID, bucket *row.Bucket) {
	if countRetainedRows(bucket) > 0 {
		s.retainingBucketIDs[bucketID] = true
	}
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
	if t.getRevision() >= protocol.Revision5 {
		t.updateEarlierLifetime(stored.GetLifetimeMs())
	}
}

// updateEarlierLifetime follows a change of the policy, whose lifetime was previousLifetimeMs. A client refuses to
// shorten that while it counts a retained version, so this protects those that were retired after its count.
func (t *transaction) updateEarlierLifetime(previousLifetimeMs uint64) {
	bucketID := t.command.BucketId
	isShorter := t.getRetentionPolicy(bucketID).GetLifetimeMs() < previousLifetimeMs
	earlier := t.buckets[bucketID].EarlierLifetime
	keepsLifetimes := t.command.RetentionPolicy.KeepsEarlierLifetimes
	addsVersions := keepsLifetimes && isShorter && (t.buckets[bucketID].RetainedCount > 0)
	if (earlier != nil) && (addsVersions || !keepsLifetimes) {
		t.updateBucket(bucketID, func(bucket *row.Bucket) {
			bucket.MinRetiredMs, bucket.MinRetiredSequence = earlier.MinRetiredMs, earlier.MinRetiredSequence
			bucket.EarlierLifetime = nil
		})
	}
	if addsVersions {
		t.updateBucket(bucketID, func(bucket *row.Bucket) {
			bucket.EarlierLifetime = &row.EarlierLifetime{
				LifetimeMs: max(previousLifetimeMs, earlier.GetLifetimeMs()), EndRetiredMs: t.state.ShardTimeMs + 1,
				MinRetiredMs: bucket.MinRetiredMs, MinRetiredSequence: bucket.MinRetiredSequence,
			}
		})
	}
}

func (t *transaction) saveRetentionPolicy(policy *protocol.RetentionPolicy) {
	bucketID := t.command.BucketId
	t.updateBucket(bucketID, func(bucket *row.Bucket) { bucket.RetentionPolicy = policy })
	t.stats.policyEpochSum += policy.Epoch - t.stats.policyEpochs[bucketID]
	t.stats.policyEpochs = maps.Clone(t.stats.policyEpochs)
	t.stats.policyEpochs[bucketID] = policy.Epoch
}

type policyCheck struct{ mapEpoch, policyEpochSum uint64 }

// ListOutdatedPolicies returns the IDs of the buckets for which Options.GetBucket has a newer retention policy than
// the shard has stored. The leader proposes a SyncBucket for each. mapEpoch is that of the map of GetBucket.
func (s *Shard) ListOutdatedPolicies(mapEpoch uint64) (bucketIDs []protocol.BucketID) {
	stats := s.GetStats()
	check := policyCheck{mapEpoch: mapEpoch, policyEpochSum: stats.policyEpochSum}
	previous := s.checkedPolicies.Load()
	if (previous != nil) && (*previous == check) {
		return nil
	}
	for bucketID, epoch := range stats.policyEpochs {
		if s.getBucket(bucketID).GetRetentionPolicy().GetEpoch() > epoch {
			bucketIDs = append(bucketIDs, bucketID)
		}
	}
	if len(bucketIDs) == 0 {
		s.checkedPolicies.Store(new(check))
	}
	return bucketIDs
}

// computeExpiryEndMs returns the shard time before which the expired versions with lifetimeMs were retired.
// The margin covers the part of one tick that precedes the retirement.
func (t *transaction) computeExpiryEndMs(lifetimeMs uint64) uint64 {
	endMs := t.subtractFromShardTime(lifetimeMs)
	return endMs - min(endMs, MaxTickElapsedMs)
}

// computeEarlierEndMs is computeExpiryEndMs for the rows of Bucket.earlier_lifetime, or 0.
func (t *transaction) computeEarlierEndMs(bucketID protocol.BucketID) uint64 {
	earlier := t.buckets[bucketID].EarlierLifetime
	lifetimeMs := max(earlier.GetLifetimeMs(), t.getRetentionPolicy(bucketID).GetLifetimeMs())
	return min(t.computeExpiryEndMs(lifetimeMs), earlier.GetEndRetiredMs())
}

// expireVersions removes a bounded number of the retained versions and delete markers whose lifetime has passed.
func (t *transaction) expireVersions() {
	var dueBucketIDs []protocol.BucketID
	for bucketID := range t.retainingBucketIDs {
		bucket := t.buckets[bucketID]
		if countRetainedRows(bucket) == 0 {
			delete(t.retainingBucketIDs, bucketID)
			continue
		}
		if bucket.RetentionPolicy == nil {
			continue
		}
		isEarlierDue := bucket.EarlierLifetime.GetMinRetiredMs() < t.computeEarlierEndMs(bucketID)
		lifetimeMs := t.getRetentionPolicy(bucketID).GetLifetimeMs()
		if isEarlierDue || (bucket.MinRetiredMs < t.computeExpiryEndMs(lifetimeMs)) {
			dueBucketIDs = append(dueBucketIDs, bucketID)
		}
	}
	slices.Sort(dueBucketIDs)
	budget := maxExpiriesPerTick
	for _, bucketID := range dueBucketIDs {
		budget -= t.expireEarlierVersions(bucketID, budget)
		endMs := t.computeExpiryEndMs(t.getRetentionPolicy(bucketID).GetLifetimeMs())
		budget -= t.expireBucketVersions(bucketID, endMs, budget)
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
	endMs := t.computeExpiryEndMs(t.getRetentionPolicy(bucketID).GetLifetimeMs())
	if !t.getRetentionPolicy(bucketID).RetainsVersions() {
		endMs = math.MaxUint64
	}
	t.result.HasDueVersions = t.expireBucketVersions(bucketID, endMs, maxExpiriesPerTick) == maxExpiriesPerTick
}

// retirementPosition is a lower bound of (retired_ms, sequence).
type retirementPosition struct{ retiredMs, sequence uint64 }

// expireBucketVersions removes up to limit of the bucket's rows that were retired before endMs, except those with an
// earlier lifetime.
func (t *transaction) expireBucketVersions(bucketID protocol.BucketID, endMs uint64, limit int) (removedCount int) {
	bucket := t.buckets[bucketID]
	start := retirementPosition{bucket.MinRetiredMs, bucket.MinRetiredSequence}
	if start.retiredMs < bucket.EarlierLifetime.GetEndRetiredMs() {
		start = retirementPosition{retiredMs: bucket.EarlierLifetime.EndRetiredMs}
	}
	next, removedCount := t.removeRetiredRows(bucketID, start, endMs, limit)
	t.updateBucket(bucketID, func(bucket *row.Bucket) {
		bucket.MinRetiredMs, bucket.MinRetiredSequence = next.retiredMs, next.sequence
	})
	return removedCount
}

// expireEarlierVersions removes up to limit of the rows whose earlier lifetime has passed.
func (t *transaction) expireEarlierVersions(bucketID protocol.BucketID, limit int) (removedCount int) {
	earlier := t.buckets[bucketID].EarlierLifetime
	endMs := t.computeEarlierEndMs(bucketID)
	if earlier.GetMinRetiredMs() >= endMs {
		return 0
	}
	start := retirementPosition{earlier.MinRetiredMs, earlier.MinRetiredSequence}
	next, removedCount := t.removeRetiredRows(bucketID, start, endMs, limit)
	t.updateBucket(bucketID, func(bucket *row.Bucket) {
		bucket.EarlierLifetime = nil
		if next.retiredMs < earlier.EndRetiredMs {
			remaining := earlier.CloneVT()
			remaining.MinRetiredMs, remaining.MinRetiredSequence = next.retiredMs, next.sequence
			bucket.EarlierLifetime = remaining
		}
	})
	return removedCount
}

// removeRetiredRows removes up to limit of the bucket's rows from start that were retired before endMs.
// next is a lower bound of the rows that follow them.
func (t *transaction) removeRetiredRows(
	bucketID protocol.BucketID, start retirementPosition, endMs uint64, limit int,
) (next retirementPosition, removedCount int) {
	prefix := t.makeKey(tableRetirements).addBucketID(bucketID)
	startKey := t.makeRetirementKey(bucketID, start.retiredMs).addUint64(start.sequence)
	for position, key := range t.scanRange(startKey, prefix.computeEnd()) {
		retiredMs := binary.BigEndian.Uint64(position[len(prefix):])
		sequence := binary.BigEndian.Uint64(position[len(prefix)+8:])
		if (retiredMs >= endMs) || ((removedCount == limit) && (retiredMs >= t.state.ShardTimeMs)) {
			// A row with this time and a lower sequence may still be added.
			return retirementPosition{retiredMs: retiredMs}, removedCount
		}
		if removedCount == limit {
			return retirementPosition{retiredMs, sequence}, removedCount
		}
		retained := t.getRetained(bucketID, string(key), sequence)
		if retained == nil {
			t.recordError(protocol.Errorf(protocol.Code_INTERNAL, "row %x names no retained version", position))
			break
		}
		t.removeRetained(bucketID, string(key), retained)
		removedCount++
	}
	return retirementPosition{retiredMs: t.state.ShardTimeMs}, removedCount
}
