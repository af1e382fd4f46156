package shard

import (
	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A read session can outlast the removal of its key. From Revision4, tableRemovals keeps what recordSuccession needs if
// the key is written again in that time. Its rows are grouped by periods of shard time, so they expire without a queue.

// removalPeriodMs is the least lifetime of a row, which is kept for the rest of its period and for the next one.
const removalPeriodMs = maxSessionAgeMs

// makeRemovalKey has a fixed size, so that deleting an object with a long key frees space.
func (r *reader) makeRemovalKey(period uint64, bucketID protocol.BucketID, key string) rowKey {
	return r.makeKey(tableRemovals).addUint64(period).addBucketID(bucketID).addKeyDigest(key)
}

// beginRemovalRecords precedes an increase of the shard's revision to that of the command.
func (t *transaction) beginRemovalRecords() {
	reachesRevision4 := (t.getRevision() < protocol.Revision4) && (t.command.Revision >= protocol.Revision4)
	// A removal below Revision3 has left no trace. Only a shard that is too new for two upgrades cannot have had one.
	const newShardAgeMs = 5000
	mayHaveRemovals := (t.state.MaxRemovedUnixMs != 0) || (t.state.ShardTimeMs > newShardAgeMs)
	if reachesRevision4 && mayHaveRemovals {
		t.state.UnrecordedRemovalEndMs = t.state.ShardTimeMs + maxSessionAgeMs
	}
}

func (s *Shard) mayLackRemovals() bool {
	return (s.getRevision() < protocol.Revision4) || (s.state.ShardTimeMs < s.state.UnrecordedRemovalEndMs)
}

// recordRemoval follows the removal of the current version of the command's key.
func (t *transaction) recordRemoval(removed *protocol.Object) {
	if t.getRevision() < protocol.Revision4 {
		return
	}
	period := t.state.ShardTimeMs / removalPeriodMs
	key := t.makeRemovalKey(period, t.command.BucketId, t.command.Key)
	t.cache.removals.addRow(period, key)
	t.buffers.removal = protocol.Object{
		Version:              t.index,
		Size:                 removed.Size,
		Checksum:             removed.Checksum,
		Crc64:                removed.Crc64,
		FirstVersionUnixMs:   getFirstVersionUnixMs(removed),
		ContentChangedUnixMs: removed.ContentChangedUnixMs,
		ShrunkUnixMs:         removed.ShrunkUnixMs,
	}
	t.setRow(key, &t.buffers.removal)
	if (t.state.LastRemovalIndex < t.index) || (t.state.RemovalEndPeriod <= period) {
		t.state.LastRemovalIndex = max(t.state.LastRemovalIndex, t.index)
		t.state.RemovalEndPeriod = max(t.state.RemovalEndPeriod, period+1)
		t.saveState()
	}
}

// getFirstRemovalPeriod returns the oldest period whose rows are kept.
func (t *transaction) getFirstRemovalPeriod() uint64 {
	return max(t.state.ShardTimeMs/removalPeriodMs, 1) - 1
}

// findRemoval returns the latest record of the command's key, or nil. It reads nothing in a shard without removals.
func (t *transaction) findRemoval() *protocol.Object {
	for endPeriod := t.state.RemovalEndPeriod; endPeriod > t.getFirstRemovalPeriod(); endPeriod-- {
		key := t.makeRemovalKey(endPeriod-1, t.command.BucketId, t.command.Key)
		if !t.cache.removals.mayHaveRow(endPeriod-1, key) {
			continue
		}
		removal := &protocol.Object{}
		if t.getRow(key, removal) {
			return removal
		}
	}
	return nil
}

// findLatestRemoval returns LookupBatchResult.removal, or nil. currentPeriod is that of the shard's time.
func (r *reader) findLatestRemoval(bucketID protocol.BucketID, key string, currentPeriod uint64) *protocol.Object {
	for _, period := range []uint64{currentPeriod, max(currentPeriod, 1) - 1} {
		removal := &protocol.Object{}
		if r.getRow(r.makeRemovalKey(period, bucketID, key), removal) {
			return &protocol.Object{Version: removal.Version, Checksum: removal.Checksum}
		}
	}
	// The newest entries of the history are the marker, and the version that it has removed.
	var removal *protocol.Object
	for position, value := range r.scanPrefix(r.makeHistoryPrefix(tableRetained, bucketID, key)) {
		retained := &row.Retained{}
		if !r.decodeRow(position, value, retained) {
			break
		}
		entry := retained.Version.Object
		if removal != nil {
			removal.Checksum = entry.Checksum
		}
		if (removal != nil) || !entry.IsDeleteMarker {
			break
		}
		removal = &protocol.Object{Version: entry.Version}
	}
	return removal
}

func (r *reader) readRemovalMark() *protocol.RemovalMark {
	state := &row.State{}
	r.getRow(r.makeKey(tableState), state)
	return &protocol.RemovalMark{
		Index: state.LastRemovalIndex, Period: state.ShardTimeMs / removalPeriodMs,
		PrecedesRecords: state.FormatVersion <= protocol.Revision4,
	}
}

// mayBeRemovedSince reports whether a version of the command's key may have been removed after mark.
func (t *transaction) mayBeRemovedSince(mark *protocol.RemovalMark) bool {
	switch {
	// A server of v0.4.0 ignores the mark, and must have the same result.
	case (mark == nil) || (t.getRevision() < protocol.Revision4):
		return false
	case mark.PrecedesRecords && (t.state.UnrecordedRemovalEndMs != 0):
		return true
	case t.state.LastRemovalIndex <= mark.Index:
		return false
	}
	return (mark.Period < t.getFirstRemovalPeriod()) || (t.findRemoval().GetVersion() > mark.Index)
}

// expireRemovals runs at each tick. Shard time already includes elapsedMs.
func (t *transaction) expireRemovals(elapsedMs uint64) {
	startsPeriod := (t.state.ShardTimeMs % removalPeriodMs) < elapsedMs
	if !startsPeriod || (t.state.RemovalEndPeriod == 0) {
		return
	}
	firstPeriod := t.getFirstRemovalPeriod()
	t.deleteRange(t.makeKey(tableRemovals), t.makeKey(tableRemovals).addUint64(firstPeriod))
	if t.state.RemovalEndPeriod <= firstPeriod {
		t.state.RemovalEndPeriod = 0
	}
}
