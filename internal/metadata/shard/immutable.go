package shard

import (
	"bytes"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A key's content is immutable while its version has Object.is_immutable, and in a write-once bucket from its first
// put on. There, a delete leaves a tombstone that identifies the content.

func (r *reader) makeTombstoneKey(bucketID protocol.BucketID, key string) rowKey {
	return r.makeKey(tableTombstones).addBucketID(bucketID).addString(key)
}

// violatesImmutability reports whether object must not follow previous, which is nil for an absent key.
func (t *transaction) violatesImmutability(previous *row.Version, object *protocol.Object) bool {
	required := t.findRequiredContent(previous.GetObject())
	if required == nil {
		return false
	}
	if t.getRevision() < protocol.Revision2 {
		return t.command.IsWriteOnce
	}
	return !required.HasSameContent(object)
}

// matchRequiredContent is violatesImmutability for a commit, whose writer can make any bytes match a CRC.
// If only the CRCs agree, it returns the content to which the writer must first compare its own.
func (t *transaction) matchRequiredContent(
	previous *row.Version, commit *protocol.Commit,
) (isViolation bool, uncompared *protocol.Object) {
	isViolation = t.violatesImmutability(previous, commit.Object)
	comparison := commit.Comparison
	if isViolation || (t.getRevision() < protocol.Revision3) || (comparison == nil) {
		return isViolation, nil
	}
	required := t.findRequiredContent(previous.GetObject())
	if (required == nil) || required.HasSameChecksum(commit.Object) {
		return false, nil
	}
	if bytes.Equal(comparison.RequiredChecksum, required.Checksum) {
		return !comparison.IsEqual, nil
	}
	partSizes := required.PartSizes
	switch {
	case required.PartCount == 1:
		partSizes = []uint64{required.Size}
	case previous != nil:
		partSizes = t.listPartSizes(previous)
	}
	if len(partSizes) != int(required.PartCount) {
		return true, nil // The tombstone is from before Revision3.
	}
	return false, &protocol.Object{Checksum: required.Checksum, PartSizes: partSizes}
}

// listPartSizes returns nil unless version is a multipart object.
func (r *reader) listPartSizes(version *row.Version) (sizes []uint64) {
	for _, part := range r.listCommittedParts(version) {
		sizes = append(sizes, part.Size)
	}
	return sizes
}

// findRequiredContent returns the only content that the command's key may hold, or nil. current may be nil.
func (t *transaction) findRequiredContent(current *protocol.Object) *protocol.Object {
	if !t.command.IsWriteOnce && !current.GetIsImmutable() {
		return nil
	}
	if current != nil {
		return current
	}
	deleted := &protocol.Object{}
	if !t.getRow(t.makeTombstoneKey(t.command.BucketId, t.command.Key), deleted) {
		return nil
	}
	return deleted
}

// saveTombstone records the deletion of a write-once key. Before Revision2 the row is empty, and matches no content.
func (t *transaction) saveTombstone(version *row.Version) {
	if t.getRevision() < protocol.Revision2 {
		t.setBytes(t.makeTombstoneKey(t.command.BucketId, t.command.Key), nil)
		return
	}
	deleted := version.Object
	tombstone := &protocol.Object{
		Size: deleted.Size, Checksum: deleted.Checksum, PartCount: deleted.PartCount, Crc64: deleted.Crc64,
	}
	if t.getRevision() >= protocol.Revision3 {
		tombstone.PartSizes = t.listPartSizes(version)
	}
	t.setRow(t.makeTombstoneKey(t.command.BucketId, t.command.Key), tombstone)
}
