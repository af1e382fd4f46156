package shard

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxSkippedMarkerCount bounds the rows that an Undelete without a version ID reads.
const maxSkippedMarkerCount = 10_000

// computeVersionFingerprint is computeFingerprint for an operation on one version.
func computeVersionFingerprint(operation string, versionID uint64, condition *protocol.Condition) uint64 {
	return xxh3.HashSeed(
		binary.BigEndian.AppendUint64([]byte(operation), versionID), computeFingerprint(nil, condition),
	)
}

// decideWrite records the result of decide for the key's current version, unless the command's write has an outcome.
func (t *transaction) decideWrite(fingerprint uint64, decide func(*row.Version) *protocol.Outcome) *protocol.Error {
	write := t.locateWrite(t.command.BucketId, t.command.Key, t.command.GetWrite())
	isDecided, err := t.replayOutcome(write, fingerprint)
	if isDecided || (err != nil) {
		return err
	}
	err = t.checkBucket()
	if err != nil {
		return err
	}
	t.recordOutcome(write, fingerprint, decide(t.getVersion(t.command.BucketId, t.command.Key)))
	return nil
}

func (t *transaction) applyUndelete(request *protocol.Undelete) *protocol.Error {
	fingerprint := computeVersionFingerprint("undelete", request.VersionId, request.Condition)
	return t.decideWrite(fingerprint, func(current *row.Version) *protocol.Outcome {
		return t.undeleteVersion(request, current)
	})
}

func (t *transaction) undeleteVersion(request *protocol.Undelete, current *row.Version) *protocol.Outcome {
	failure := newFailedOutcome(current)
	isPresent := hasVersionID(current, request.VersionId) || ((current != nil) && (request.VersionId == 0))
	if isPresent || !t.meetsCondition(request.Condition, current.GetObject()) {
		return failure
	}
	var retained *row.Retained
	if request.VersionId == 0 {
		retained = t.findNewestRetained(t.command.BucketId, t.command.Key, maxSkippedMarkerCount)
	} else {
		retained = t.findRetained(t.command.BucketId, t.command.Key, request.VersionId)
	}
	isReplaced := (len(request.Checksum) > 0) && (t.getRevision() >= protocol.Revision3) &&
		!bytes.Equal(request.Checksum, retained.GetVersion().GetObject().GetChecksum())
	if (retained == nil) || retained.Version.Object.IsDeleteMarker || isReplaced {
		failure.IsVersionMissing = true
		return failure
	}
	source := retained.Version.Object
	addsVersion := t.getRevision() >= protocol.Revision4
	if addsVersion && (current != nil) && (current.Object.ResolveOriginVersion() == source.ResolveOriginVersion()) {
		return failure
	}
	if t.violatesImmutability(current, source) || t.lacksProofOfEqualContent(current.GetObject(), source) {
		failure.ViolatesImmutability = true
		return failure
	}
	t.orderEventTime(current)
	var restored *row.Version
	if addsVersion {
		restored = t.copyRetained(retained)
	} else {
		t.passRemovedIDs(retained.Version)
		restored = t.takeRetained(retained)
	}
	restored.Sequence = 0
	restored.MinRemovedId = 0
	restored.MaxRemovedId = 0
	if t.getRevision() >= protocol.Revision3 {
		restored.Object.CommittedUnixMs = cmp.Or(restored.Object.CommittedUnixMs, restored.Object.ModifiedUnixMs)
	}
	// A cache or an expiry rule that compares times must see a new write.
	restored.Object.ModifiedUnixMs = t.getEventUnixMs()
	restored.ModifiedMs = t.newTimeStamp()
	restored.Object.WriteId = request.Write.Id
	restored.Object.IsImmutable = restored.Object.IsImmutable || current.GetObject().GetIsImmutable()
	t.retainVersion(current, restored.Object)
	t.replaceVersion(current, restored)
	outcome := t.newCommittedOutcome(current, restored.Object)
	if addsVersion {
		outcome.SourceVersionId = source.ResolveVersionID()
	}
	return outcome
}

// lacksProofOfEqualContent reports whether only the CRCs, which a writer can make match, show that source has the
// bytes of an immutable current version. In a write-once bucket, the commit of each version has compared them.
func (t *transaction) lacksProofOfEqualContent(current, source *protocol.Object) bool {
	needsProof := current.GetIsImmutable() && !t.command.IsWriteOnce && (t.getRevision() >= protocol.Revision5)
	return needsProof && !current.HasSameChecksum(source)
}

// copyRetained returns a new version that shares the content of a retained one, which keeps its position, ID and times.
// It gets an ID under any versioning, so that it replaces no null version.
func (t *transaction) copyRetained(retained *row.Retained) *row.Version {
	restored := t.shareVersion(retained.Version)
	t.refreshStripe(restored)
	restored.Object.OriginVersion = restored.Object.ResolveOriginVersion()
	restored.Object.Version = t.index
	restored.Object.VersionId = t.index
	return restored
}

// takeRetained removes a retained version of the command's key, and returns the row that makes it current.
func (t *transaction) takeRetained(retained *row.Retained) *row.Version {
	restored := t.shareVersion(retained.Version)
	t.removeRetained(t.command.BucketId, t.command.Key, retained)
	t.refreshStripe(restored)
	restored.Sequence = getSequence(restored)
	restored.Object.Version = t.index
	return restored
}

func (t *transaction) applyDeleteVersion(request *protocol.DeleteVersion) *protocol.Error {
	fingerprint := computeVersionFingerprint("delete version", request.VersionId, request.Condition)
	return t.decideWrite(fingerprint, func(current *row.Version) *protocol.Outcome {
		return t.deleteVersion(request, current)
	})
}

func (t *transaction) deleteVersion(request *protocol.DeleteVersion, current *row.Version) *protocol.Outcome {
	bucketID := t.command.BucketId
	key := t.command.Key
	isCurrent := hasVersionID(current, request.VersionId)
	retained := t.findRetained(bucketID, key, request.VersionId)
	selected := retained.GetVersion().GetObject()
	if isCurrent {
		selected = current.Object
	}
	content := selected
	if selected.GetIsDeleteMarker() {
		content = nil
	}
	failure := newFailedOutcome(current)
	isProtected := (content != nil) && (t.getRetentionPolicy(bucketID).GetRetentionMs() > 0)
	failure.ViolatesRetention = isProtected && !request.BypassesRetention
	isMarkerReplaced := (request.MarkerVersion != 0) && (request.MarkerVersion != selected.GetVersion()) &&
		(t.getRevision() >= protocol.Revision3)
	switch {
	case failure.ViolatesRetention || isMarkerReplaced || !request.Condition.IsMet(content):
		failure.IsVersionMissing = selected == nil
		return failure
	case isCurrent:
		t.recordRemovedID(current)
		t.removeCurrent(current)
		t.promoteRetained(getSequence(current))
	case retained != nil:
		t.recordRemovedID(retained.Version)
		t.removeRetained(bucketID, key, retained)
		if current == nil {
			t.promoteRetained(getSequence(retained.Version))
		}
	}
	outcome := t.newCommittedOutcome(current, selected)
	outcome.IsVersionMissing = selected == nil
	return outcome
}

// promoteRetained makes the head of an absent key's history current, if it is a version below removedSequence.
func (t *transaction) promoteRetained(removedSequence uint64) {
	retained := t.findNewestRetained(t.command.BucketId, t.command.Key, 0)
	if (retained != nil) && (getSequence(retained.Version) < removedSequence) {
		t.replaceVersion(nil, t.takeRetained(retained))
	}
}
