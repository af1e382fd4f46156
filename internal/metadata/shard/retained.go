package shard

import (
	"bytes"
	"cmp"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A key's history is its current version, if any, followed by its retained versions and delete markers in
// descending order of sequence. A version has three numbers:
//
//   - Object.version is the log index of the entry that last made it current.
//   - Its sequence is the log index of the entry that put it at the head of the history.
//   - Its version ID is the log index of its commit or undelete, or NullVersionID.
//
// From Revision4, no entry changes its sequence or its time, so the history shows what was current at each time.
// An earlier Undelete moved the version to the head, with its ID.
//
// journal/retained-versions.md has the reasons.

func getSequence(version *row.Version) uint64 {
	return cmp.Or(version.Sequence, version.Object.Version)
}

func (p keyspace) makeHistoryPrefix(table table, bucketID protocol.BucketID, key string) rowKey {
	return p.makeKey(table).addBucketID(bucketID).addEscaped(key).addByte(0).addByte(0)
}

func (p keyspace) makeRetainedKey(bucketID protocol.BucketID, key string, sequence uint64) rowKey {
	return p.makeHistoryPrefix(tableRetained, bucketID, key).addUint64(^sequence)
}

// decodeRetainedKey returns the object key in suffix, the part of a retained row's key after the bucket ID.
func decodeRetainedKey(suffix []byte) []byte {
	escaped, _, _ := bytes.Cut(suffix, []byte{0, 0})
	return bytes.ReplaceAll(escaped, []byte{0, 0xff}, []byte{0})
}

// makeSequenceKey names the row with the sequence of a retained version whose ID differs from it.
func (p keyspace) makeSequenceKey(bucketID protocol.BucketID, key string, versionID uint64) rowKey {
	return p.makeHistoryPrefix(tableSequences, bucketID, key).addUint64(versionID)
}

// getRetained returns the retained version or delete marker with a sequence, or nil.
func (r *reader) getRetained(bucketID protocol.BucketID, key string, sequence uint64) *row.Retained {
	retained := &row.Retained{}
	if !r.getRow(r.makeRetainedKey(bucketID, key, sequence), retained) {
		return nil
	}
	return retained
}

// findRetained returns the retained version or delete marker with a version ID, or nil.
func (r *reader) findRetained(bucketID protocol.BucketID, key string, versionID uint64) *row.Retained {
	sequence := &row.Number{Value: versionID}
	r.getRow(r.makeSequenceKey(bucketID, key, versionID), sequence)
	retained := r.getRetained(bucketID, key, sequence.Value)
	if (retained == nil) || !hasVersionID(retained.Version, versionID) {
		return nil
	}
	return retained
}

func hasVersionID(version *row.Version, versionID uint64) bool {
	return (version != nil) && (version.Object.ResolveVersionID() == versionID)
}

// findNewestRetained returns a key's newest retained version, or nil if more than maxMarkerCount markers precede it.
func (r *reader) findNewestRetained(bucketID protocol.BucketID, key string, maxMarkerCount int) *row.Retained {
	markerCount := 0
	for position, value := range r.scanPrefix(r.makeHistoryPrefix(tableRetained, bucketID, key)) {
		retained := &row.Retained{}
		if (markerCount > maxMarkerCount) || !r.decodeRow(position, value, retained) {
			break
		}
		if !retained.Version.Object.IsDeleteMarker {
			return retained
		}
		markerCount++
	}
	return nil
}

// findRetainedBelow returns the newest retained entry of the command's key with a lower sequence, or nil.
func (t *transaction) findRetainedBelow(sequence uint64) *row.Retained {
	start := t.makeRetainedKey(t.command.BucketId, t.command.Key, sequence-1)
	end := t.makeHistoryPrefix(tableRetained, t.command.BucketId, t.command.Key).computeEnd()
	for position, value := range t.scanRange(start, end) {
		retained := &row.Retained{}
		if t.decodeRow(position, value, retained) {
			return retained
		}
	}
	return nil
}

// findVersion returns the version or delete marker with versionID, or for 0 the current version, or else nil.
// Unless versionID is 0, it reads several rows.
func (r *reader) findVersion(bucketID protocol.BucketID, key string, versionID uint64) *row.Version {
	current := r.getVersion(bucketID, key)
	if (versionID == 0) || hasVersionID(current, versionID) {
		return current
	}
	version := r.findRetained(bucketID, key, versionID).GetVersion()
	r.refreshStripe(version)
	return version
}

// refreshStripe gives a version that is not current the present locations of its stripe. version may be nil.
// If the pack has been rewritten, the version gets its span in place of the stripe.
func (r *reader) refreshStripe(version *row.Version) {
	if version.GetStripe() == nil {
		return
	}
	attempt := r.getAttempt(version.Stripe.AttemptId)
	if (attempt == nil) || attempt.IsRetired {
		detachStripe(version)
		return
	}
	version.Stripe = attempt.Stripe
}

// detachStripe makes version name its bytes by its span alone.
func detachStripe(version *row.Version) {
	version.Span = version.ResolveSpan()
	version.Stripe = nil
}

// getRetentionPolicy returns nil if the bucket has none since its latest creation.
func (t *transaction) getRetentionPolicy(bucketID protocol.BucketID) *protocol.RetentionPolicy {
	bucket := t.buckets[bucketID]
	if bucket.GetRetentionPolicy().GetEpoch() <= bucket.GetDeletionEpoch() {
		return nil
	}
	return bucket.RetentionPolicy
}

// extendHistory precedes the replacement of previous, which may be nil, by the new version or delete marker next.
// It assigns the version ID of next.
func (t *transaction) extendHistory(previous *row.Version, next *protocol.Object) {
	next.VersionId = 0
	policy := t.getRetentionPolicy(t.command.BucketId)
	if policy == nil {
		return
	}
	t.orderEventTime(previous)
	if policy.GetEffectiveVersioning() == protocol.Versioning_VERSIONING_ENABLED {
		next.VersionId = t.index
	} else {
		t.replaceRetainedNull(next)
	}
	t.retainVersion(previous, next)
}

// replaceRetainedNull frees NullVersionID for next. A create grant must destroy nothing, so its version gets an ID.
func (t *transaction) replaceRetainedNull(next *protocol.Object) {
	bucketID := t.command.BucketId
	if countRetainedRows(t.buckets[bucketID]) == 0 {
		return
	}
	null := t.findRetained(bucketID, t.command.Key, protocol.NullVersionID)
	switch {
	case null == nil:
	case null.Version.Object.IsDeleteMarker:
		t.passRemovedIDs(null.Version)
		t.removeRetained(bucketID, t.command.Key, null)
	case t.command.IsCreateOnly:
		next.VersionId = t.index
	default:
		t.passRemovedIDs(null.Version)
		t.result.ReplacedNullVersion = null.Version.Object.Version
		t.removeRetained(bucketID, t.command.Key, null)
	}
}

// destroysVersion reports whether the command, a Delete or an Undelete, would lose current or a retained version.
// current may be nil.
func (t *transaction) destroysVersion(current *protocol.Object) bool {
	policy := t.getRetentionPolicy(t.command.BucketId)
	if !policy.RetainsVersions() {
		return current != nil
	}
	if (policy.GetEffectiveVersioning() == protocol.Versioning_VERSIONING_ENABLED) || (t.command.GetDelete() == nil) {
		return false
	}
	null := t.findVersion(t.command.BucketId, t.command.Key, protocol.NullVersionID)
	return (null != nil) && !null.Object.IsDeleteMarker
}

// retainVersion retains previous, the current version or nil, unless the policy forbids it or next has the same ID.
func (t *transaction) retainVersion(previous *row.Version, next *protocol.Object) {
	isReplaced := (previous == nil) || hasVersionID(previous, next.ResolveVersionID())
	if isReplaced || !t.getRetentionPolicy(t.command.BucketId).RetainsVersions() {
		t.passRemovedIDs(previous)
		return
	}
	retained := t.shareVersion(previous)
	if retained.Stripe != nil {
		retained.Stripe = &protocol.Stripe{AttemptId: retained.Stripe.AttemptId}
	}
	t.addRetained(retained)
}

// addDeleteMarker precedes the deletion of previous, which may be nil. It returns nil if the bucket retains nothing.
func (t *transaction) addDeleteMarker(previous *row.Version, isRunRemoval bool) *protocol.Object {
	if !t.getRetentionPolicy(t.command.BucketId).RetainsVersions() {
		return nil
	}
	marker := &protocol.Object{Version: t.index, IsDeleteMarker: true, IsRunRemoval: isRunRemoval}
	t.extendHistory(previous, marker)
	marker.ModifiedUnixMs = t.getEventUnixMs()
	t.addRetained(&row.Version{Object: marker})
	return marker
}

func (t *transaction) addRetained(version *row.Version) {
	bucketID := t.command.BucketId
	key := t.command.Key
	retained := &row.Retained{Version: version, RetiredMs: t.state.ShardTimeMs, RetiredUnixMs: t.getEventUnixMs()}
	sequence := getSequence(version)
	t.setRow(t.makeRetainedKey(bucketID, key, sequence), retained)
	versionID := version.Object.ResolveVersionID()
	if versionID != sequence {
		t.setRow(t.makeSequenceKey(bucketID, key, versionID), &row.Number{Value: sequence})
	}
	retirement := t.makeRetirementKey(bucketID, retained.RetiredMs).addUint64(sequence)
	t.setBytes(t.addBatchDigest(retirement, key), []byte(key))
	t.updateBucket(bucketID, func(bucket *row.Bucket) {
		if version.Object.IsDeleteMarker {
			bucket.DeleteMarkerCount++
			return
		}
		bucket.RetainedCount++
		bucket.RetainedBytes += version.Object.Size
	})
}

// removeRetained undoes addRetained. A lookup may just have returned the version, so its read lease starts.
func (t *transaction) removeRetained(bucketID protocol.BucketID, key string, retained *row.Retained) {
	version := retained.Version
	sequence := getSequence(version)
	t.deleteRow(t.makeRetainedKey(bucketID, key, sequence))
	versionID := version.Object.ResolveVersionID()
	if versionID != sequence {
		t.deleteRow(t.makeSequenceKey(bucketID, key, versionID))
	}
	retirement := t.makeRetirementKey(bucketID, retained.RetiredMs).addUint64(sequence)
	// A row from before Revision4 has no digest, and no other key has its sequence.
	if !t.getRow(retirement, nil) {
		retirement = t.addBatchDigest(retirement, key)
	}
	t.deleteRow(retirement)
	if version.Object.IsDeleteMarker {
		t.updateBucket(bucketID, func(bucket *row.Bucket) { bucket.DeleteMarkerCount-- })
		return
	}
	t.retireVersion(bucketID, key, version)
	t.updateBucket(bucketID, func(bucket *row.Bucket) {
		bucket.RetainedCount--
		bucket.RetainedBytes -= version.Object.Size
	})
}
