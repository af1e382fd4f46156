package shard

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// selectVersion returns the version or delete marker of the command's key with versionID, or for 0 the current
// version, or else nil. saveVersion stores a change of it.
func (t *transaction) selectVersion(versionID uint64) (version *row.Version, saveVersion func()) {
	bucketID := t.command.BucketId
	key := t.command.Key
	current := t.getVersion(bucketID, key)
	if (versionID == 0) || hasVersionID(current, versionID) {
		return current, func() { t.setRow(t.makeVersionKey(bucketID, key), current) }
	}
	retained := t.findRetained(bucketID, key, versionID)
	return retained.GetVersion(), func() {
		t.setRow(t.makeRetainedKey(bucketID, key, getSequence(retained.Version)), retained)
	}
}

// isTagsWrite reports a SetTags whose outcome is recorded. Replicas of revision 2 ignore its write.
func isTagsWrite(command *protocol.Command) bool {
	return (command.GetSetTags().GetWrite() != nil) && (command.Revision >= protocol.Revision3)
}

// applyTagsWrite selects the version and replaces its tags in one step.
func (t *transaction) applyTagsWrite(request *protocol.SetTags) *protocol.Error {
	fingerprint, err := computeTagsFingerprint(request)
	if err != nil {
		return err
	}
	return t.decideWrite(fingerprint, func(current *row.Version) *protocol.Outcome {
		version, saveVersion := t.selectVersion(request.VersionId)
		if (version == nil) || version.Object.IsDeleteMarker {
			failure := newFailedOutcome(current)
			failure.IsVersionMissing = true
			failure.IsDeleteMarker = version != nil
			return failure
		}
		version.Object.Tags = request.Tags
		version.TagsRevision++
		saveVersion()
		return t.newCommittedOutcome(current, version.Object)
	})
}

// computeTagsFingerprint does not depend on the order in which the tags are encoded, which differs between tries.
func computeTagsFingerprint(request *protocol.SetTags) (uint64, *protocol.Error) {
	var decoded protocol.Tags
	err := decoded.UnmarshalVT(request.Tags)
	if err != nil {
		return 0, newInvalidError("decode the tags field: %v", err)
	}
	operation := []byte("set tags")
	for _, key := range slices.Sorted(maps.Keys(decoded.Tags)) {
		operation = fmt.Appendf(operation, " %x=%x", key, decoded.Tags[key])
	}
	return computeVersionFingerprint(string(operation), request.VersionId, nil), nil
}

func (t *transaction) applySetTags(request *protocol.SetTags) *protocol.Error {
	if isTagsWrite(t.command) {
		return t.applyTagsWrite(request)
	}
	if t.getRevision() < protocol.Revision2 {
		request.VersionId = 0
	}
	version, saveVersion := t.selectVersion(request.VersionId)
	if version == nil {
		return cmp.Or(t.checkBucket(), newAbsentKeyError(t.command.Key))
	}
	if version.Object.Version == request.Version {
		if request.MakesImmutable && (t.getRevision() >= protocol.Revision2) {
			version.Object.IsImmutable = true
			saveVersion()
			return nil
		}
		if version.TagsRevision == request.TagsRevision {
			version.Object.Tags = request.Tags
			version.TagsRevision++
			saveVersion()
		}
		if bytes.Equal(version.Object.Tags, request.Tags) {
			return nil
		}
	}
	return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
		"key has version %d and tags revision %d, expected %d and %d",
		version.Object.Version, version.TagsRevision, request.Version, request.TagsRevision)
}

// inheritTags applies Commit.tags_source_version. previous may be nil.
func (t *transaction) inheritTags(previous *row.Version, commit *protocol.Commit) {
	isSource := (previous != nil) && (previous.Object.Version == commit.TagsSourceVersion)
	if isSource && (t.getRevision() >= protocol.Revision3) {
		commit.Object.Tags = previous.Object.Tags
	}
}
