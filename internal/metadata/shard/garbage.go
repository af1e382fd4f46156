package shard

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Garbage is keyed by (slot, version, key digest), where a slot is shard time rounded down.
// The rounding lets ExtendRead find a version by probing each slot, so an
// overwrite needs no index row.
const slotsPerLease = 256

// hashedScopeSize is the number of bytes that rowKey.addScope appends.
const hashedScopeSize = 12

func (t *transaction) computeSlotWidthMs() uint64 {
	return t.state.ReadLeaseMs/slotsPerLease + 1
}

// computeGarbageDelayMs is the read lease rule: the shard time for which a slot is retained.
// The margin covers the slot's width, the part of one tick that precedes the
// overwrite, and a sixteenth of the lease for requests in transit and clock drift.
func (t *transaction) computeGarbageDelayMs() uint64 {
	return t.state.ReadLeaseMs + t.computeSlotWidthMs() + MaxTickElapsedMs + t.state.ReadLeaseMs/16
}

func (t *transaction) computeCurrentSlot() uint64 {
	return t.state.ShardTimeMs - t.state.ShardTimeMs%t.computeSlotWidthMs()
}

func (t *transaction) makeGarbageKey(slot, id uint64) rowKey {
	return t.makeKey(tableGarbage).addUint64(slot).addUint64(id)
}

// addBatchDigest ends a row key that holds a version. From Revision4, several keys may have that version.
func (t *transaction) addBatchDigest(position rowKey, key string) rowKey {
	if t.getRevision() < protocol.Revision4 {
		return position
	}
	return position.addKeyDigest(key)
}

// queueGarbage starts the read lease of replaced copies. id is the log index of the replacement.
func (t *transaction) queueGarbage(id uint64, garbage *row.Garbage) {
	t.setRow(t.makeGarbageKey(t.computeCurrentSlot(), id), garbage)
}

// makeScope identifies a key in a garbage row. From Revision2 the key follows its hash, because a client
// could choose a key in its own prefix whose hash equals that of a key in another.
func (t *transaction) makeScope(bucketID protocol.BucketID, key string) []byte {
	scope := make(rowKey, 0, hashedScopeSize+len(key)).addScope(bucketID, key)
	if t.getRevision() < protocol.Revision2 {
		return scope
	}
	return append(scope, key...)
}

// matchesScope reports whether makeScope, at any revision, returned scope for the command's key.
func (t *transaction) matchesScope(scope []byte) bool {
	expected := t.makeScope(t.command.BucketId, t.command.Key)
	return bytes.Equal(scope, expected) || bytes.Equal(scope, expected[:hashedScopeSize])
}

// retireVersion passes the reference of a removed row to a garbage row.
func (t *transaction) retireVersion(bucketID protocol.BucketID, key string, version *row.Version) {
	position := t.addBatchDigest(t.makeGarbageKey(t.computeCurrentSlot(), version.Object.Version), key)
	if version.IsShared && t.getRow(position, nil) {
		// The new row overwrites that one.
		t.releaseReference(version)
	}
	t.buffers.garbage = row.Garbage{Version: version, Scope: t.makeScope(bucketID, key)}
	t.setRow(position, &t.buffers.garbage)
}

func (t *transaction) applyExtendRead(extend *protocol.ExtendRead) *protocol.Error {
	err := t.checkReadAccess(extend)
	if err != nil {
		return err
	}
	version := t.getVersion(t.command.BucketId, t.command.Key)
	if version == nil || version.Object.Version != extend.Version {
		version = t.takeRetiredVersion(extend.Version)
		if version == nil {
			return protocol.Errorf(
				protocol.Code_READ_LEASE_EXPIRED, "version %d of key %q is no longer retained", extend.Version,
				t.command.Key,
			)
		}
		t.refreshStripe(version)
		t.retireVersion(t.command.BucketId, t.command.Key, version)
	}
	t.result.Lookup = t.readRange(version, extend.Offset, extend.Length)
	return nil
}

// takeRetiredVersion removes and returns a superseded version of the command's key, if its slot is not yet due.
func (t *transaction) takeRetiredVersion(versionNumber uint64) *row.Version {
	widthMs := t.computeSlotWidthMs()
	firstSlot := t.subtractFromShardTime(t.computeGarbageDelayMs())
	digest := rowKey{}.addKeyDigest(t.command.Key)
	for slot := t.computeCurrentSlot(); slot >= firstSlot; slot -= widthMs {
		// A row from before Revision4 has no digest.
		for _, suffix := range []rowKey{digest, nil} {
			key := t.makeGarbageKey(slot, versionNumber).addBytes(suffix)
			garbage := &row.Garbage{}
			if t.getRow(key, garbage) && t.matchesScope(garbage.Scope) {
				t.deleteRow(key)
				return garbage.Version
			}
		}
		if slot == 0 {
			break
		}
	}
	return nil
}

// collectGarbage queues the deletion of the garbage whose read lease has passed.
func (t *transaction) collectGarbage() {
	end := rowKey{}.addUint64(t.limitToBackup(t.subtractFromShardTime(t.computeGarbageDelayMs())))
	t.processQueue(queueGarbage, end, func(position, value []byte, budget *int) bool {
		garbage := &row.Garbage{}
		t.decodeRow(position, value, garbage)
		slot := binary.BigEndian.Uint64(position)
		id := binary.BigEndian.Uint64(position[8:])
		isLastReference := t.releaseReference(garbage.Version)
		stripe := garbage.Version.GetStripe()
		switch {
		case !isLastReference:
		case len(garbage.RetiredAttemptId) > 0:
			*budget -= t.queueAttemptDeletion(t.getAttempt(garbage.RetiredAttemptId))
		case garbage.Version == nil:
			t.queueRetiredCopyDeletion(garbage.AttemptId, id)
		case garbage.Version.ContentId != 0:
			t.queueRelease(garbage.Version.ContentId, nil)
		case (stripe == nil) || (slot < t.state.StaleGarbageMs) || (len(stripe.Replacements) > 0) ||
			garbage.Version.IsShared || (stripe.CountSpans() > 1):
			*budget -= t.releaseVersionSpan(garbage.Version)
		default:
			// The span fills the stripe, which no repair or rewrite has touched, so no row of its pack need be read.
			*budget -= t.queueAttemptDeletion(&row.Attempt{Stripe: stripe})
		}
		return true
	})
}

// queueRelease schedules the deletion of one part or, if partID is nil, a whole content. Ticks do the work per stripe.
func (t *transaction) queueRelease(contentID uint64, partID []byte) {
	t.setBytes(t.makeReleaseKey(contentID).addBytes(partID), nil)
}

func (t *transaction) makeReleaseKey(contentID uint64) rowKey {
	return t.makeKey(tableReleases).addUint64(t.index).addUint64(contentID)
}

// processReleases must be a tick's last producer or consumer of releases, so that the cursor passes none.
func (t *transaction) processReleases() {
	t.processQueue(queueReleases, rowKey{}.addUint64(t.index+1), func(position, value []byte, budget *int) bool {
		contentID := binary.BigEndian.Uint64(position[8:])
		partID := position[16:]
		if contentID == refusedContentID {
			stripe := &protocol.Stripe{}
			isDecoded := t.decodeRow(position, value, stripe)
			if isDecoded {
				t.queueStripeDeletion(stripe)
			}
			return true
		}
		if len(partID) == memberReleaseSize {
			return t.releaseMembers(contentID, partID, budget)
		}
		rows := t.makeContentKey(contentID, sectionStripes).addBytes(partID)
		for key, value := range t.scanRange(slices.Concat(rows, t.state.ReleasePosition), rows.computeEnd()) {
			if *budget <= 0 {
				t.state.ReleasePosition = slices.Clone(key[len(rows):])
				return false
			}
			*budget--
			*budget -= t.releaseContentSpan(key, value)
		}
		t.state.ReleasePosition = nil
		if len(partID) == 0 {
			rows = t.makeKey(tableContents).addUint64(contentID)
		}
		t.deleteRange(rows, rows.computeEnd())
		return true
	})
}
