package shard

import (
	"bytes"
	"cmp"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// MaxSmallObjectBytes is the size limit that defines Object.shrunk_unix_ms. A change needs a new revision.
const MaxSmallObjectBytes = 256 << 10

// maxSessionAgeMs is rangeguard.IdleTimeout plus a margin for clock skew.
const maxSessionAgeMs = 61 * 60_000

// recordSuccession stores in next what readers may remember of the key's earlier versions.
// previous or next is nil if the key is absent before or after the change.
func (t *transaction) recordSuccession(previous, next *protocol.Object) {
	if t.getRevision() < protocol.Revision3 {
		return
	}
	otherUnixMs := max(previous.GetModifiedUnixMs(), previous.GetOtherContentUnixMs())
	if next == nil {
		t.recordRemoval(previous)
		if otherUnixMs > t.state.MaxRemovedUnixMs {
			t.state.MaxRemovedUnixMs = otherUnixMs
			t.saveState()
		}
		return
	}
	if previous == nil {
		otherUnixMs = t.state.MaxRemovedUnixMs
		previous = t.findRemoval()
	}
	nowUnixMs := t.getEventUnixMs()
	firstUnixMs := getFirstVersionUnixMs(previous)
	next.ContentChangedUnixMs = previous.GetContentChangedUnixMs()
	switch {
	case next.ModifiedUnixMs < nowUnixMs:
		// A retained version has become current with its original time.
		firstUnixMs = min(cmp.Or(firstUnixMs, nowUnixMs), getFirstVersionUnixMs(next))
		next.ContentChangedUnixMs = nowUnixMs
		otherUnixMs = max(nowUnixMs, t.state.MaxRemovedUnixMs)
	case (previous != nil) && !hasEqualBytes(previous, next):
		next.ContentChangedUnixMs = nowUnixMs
	}
	next.FirstVersionUnixMs = firstUnixMs
	next.ShrunkUnixMs = previous.GetShrunkUnixMs()
	if (previous.GetSize() > MaxSmallObjectBytes) && (next.Size <= MaxSmallObjectBytes) {
		next.ShrunkUnixMs = nowUnixMs
	}
	next.OtherContentUnixMs = 0
	// HTTP dates have whole seconds.
	if otherUnixMs/1000 >= next.ModifiedUnixMs/1000 {
		next.OtherContentUnixMs = otherUnixMs
	}
}

// mayLackSuccession reports a version from before Revision3 whose predecessor a read session may still hold at
// nowUnixMs. version may be nil.
func mayLackSuccession(version *row.Version, nowUnixMs int64) bool {
	return (version != nil) && (version.ModifiedMs == nil) && (version.Object.FirstVersionUnixMs == 0) &&
		(version.Object.ModifiedUnixMs > nowUnixMs-maxSessionAgeMs)
}

// inferSuccession takes an object with mayLackSuccession. Unless the outcome of its write shows that it has replaced no
// version, the result is a copy that has changed the content of a key of unknown age.
func (r *reader) inferSuccession(bucketID protocol.BucketID, key string, object *protocol.Object) *protocol.Object {
	write := r.locateWriteAtRevision(bucketID, key, &protocol.Write{Id: object.WriteId}, protocol.Revision2)
	recorded := &row.Outcome{}
	if (r.readOutcome(write, recorded) != nil) && (recorded.Outcome.GetPreviousVersion() == 0) {
		return object
	}
	inferred := object.CloneVT()
	inferred.FirstVersionUnixMs = 1
	inferred.ContentChangedUnixMs = object.ModifiedUnixMs
	return inferred
}

// hasEqualBytes is rangeguard.Session.HasSameContent for objects. A checksum also depends on the part boundaries.
func hasEqualBytes(object, other *protocol.Object) bool {
	return bytes.Equal(object.Checksum, other.Checksum) || ((object.Crc64 != 0) && (object.Crc64 == other.Crc64))
}

func getFirstVersionUnixMs(object *protocol.Object) int64 {
	return cmp.Or(object.GetFirstVersionUnixMs(), object.GetModifiedUnixMs())
}
