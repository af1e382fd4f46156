package shard

import (
	"cmp"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// An S3 listing may continue at the ID of a version that has since been deleted. That ID is also its position in the
// history, unless an Undelete before Revision4 moved the version. The next older entry then records the ID, in
// min_removed_id and max_removed_id, so the record needs no row of its own.

// recordRemovedID precedes the permanent deletion of an entry of the command's key.
func (t *transaction) recordRemovedID(removed *row.Version) {
	versionID := removed.Object.ResolveVersionID()
	if (versionID != protocol.NullVersionID) && (versionID != getSequence(removed)) {
		t.addRemovedIDs(getSequence(removed), versionID, versionID)
	}
	t.passRemovedIDs(removed)
}

// passRemovedIDs precedes the removal of an entry of the command's key from its position.
func (t *transaction) passRemovedIDs(entry *row.Version) {
	if entry.GetMaxRemovedId() != 0 {
		t.addRemovedIDs(getSequence(entry), entry.MinRemovedId, entry.MaxRemovedId)
	}
}

// addRemovedIDs extends the range of the entry below sequence.
func (t *transaction) addRemovedIDs(sequence, minID, maxID uint64) {
	if t.getRevision() < protocol.Revision3 {
		return
	}
	retained := t.findRetainedBelow(sequence)
	if retained == nil {
		return
	}
	next := retained.Version
	next.MinRemovedId = min(cmp.Or(next.MinRemovedId, minID), minID)
	next.MaxRemovedId = max(next.MaxRemovedId, maxID)
	t.setRow(t.makeRetainedKey(t.command.BucketId, t.command.Key, getSequence(next)), retained)
}
