package shard

import "github.com/curlew-genomics/cpstore/internal/protocol"

// A read session can outlast the removal of its key. tableRemovals keeps what recordSuccession needs if the key is
// written again in that time. Its rows are grouped by periods of shard time, so that they expire without a queue.

// removalPeriodMs exceeds readsession.IdleTimeout by more than the time that ticks after an entry claim before it.
// A row is kept for the rest of its period and for the next one.
const removalPeriodMs = 61 * 60_000

func (t *transaction) makeRemovalKey(period uint64) rowKey {
	return t.makeKey(tableRemovals).addUint64(period).addBucketID(t.command.BucketId).addString(t.command.Key)
}

// recordRemoval follows the removal of the current version of the command's key.
func (t *transaction) recordRemoval(removed *protocol.Object) {
	t.setRow(t.makeRemovalKey(t.state.ShardTimeMs/removalPeriodMs), &protocol.Object{
		Size:                 removed.Size,
		Checksum:             removed.Checksum,
		Crc64:                removed.Crc64,
		ModifiedUnixMs:       t.getEventUnixMs(),
		FirstVersionUnixMs:   getFirstVersionUnixMs(removed),
		ContentChangedUnixMs: removed.ContentChangedUnixMs,
		ShrunkUnixMs:         removed.ShrunkUnixMs,
	})
}

// findRemoval returns the latest record of the command's key, or nil. Its ModifiedUnixMs is the time of the removal.
func (t *transaction) findRemoval() *protocol.Object {
	period := t.state.ShardTimeMs / removalPeriodMs
	removal := &protocol.Object{}
	if t.getRow(t.makeRemovalKey(period), removal) || ((period > 0) && t.getRow(t.makeRemovalKey(period-1), removal)) {
		return removal
	}
	return nil
}

// expireRemovals runs at each tick. Shard time already includes elapsedMs.
func (t *transaction) expireRemovals(elapsedMs uint64) {
	period := t.state.ShardTimeMs / removalPeriodMs
	if period > (t.state.ShardTimeMs-elapsedMs)/removalPeriodMs {
		t.deleteRange(t.makeKey(tableRemovals), t.makeKey(tableRemovals).addUint64(period-1))
	}
}
