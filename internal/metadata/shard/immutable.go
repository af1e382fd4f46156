package shard

import (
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
func (t *transaction) saveTombstone(deleted *protocol.Object) {
	if t.getRevision() < protocol.Revision2 {
		t.setBytes(t.makeTombstoneKey(t.command.BucketId, t.command.Key), nil)
		return
	}
	t.setRow(t.makeTombstoneKey(t.command.BucketId, t.command.Key), &protocol.Object{
		Size: deleted.Size, Checksum: deleted.Checksum, PartCount: deleted.PartCount, Crc64: deleted.Crc64,
	})
}
