package shard

import (
	"bytes"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// MaxTickElapsedMs caps Tick.elapsed_ms.
	MaxTickElapsedMs = 1000
	// MaxIdleTickElapsedMs replaces it while no command has followed a tick with allows_idling.
	MaxIdleTickElapsedMs = 8 * MaxTickElapsedMs
	// maxRowsPerQueue bounds the rows of each queue that one tick processes.
	maxRowsPerQueue = 1024
	// maxExpiriesPerTick is lower, because the expiry of a retained version writes four rows.
	maxExpiriesPerTick = maxRowsPerQueue / 4
	// maxTrimIntervalMs spaces a shard's range tombstones.
	maxTrimIntervalMs = 60_000
)

// queue is a table that ticks consume in key order. Rows are only inserted above
// its cursor. Processed rows stay until the next trim, so no scan meets their tombstones.
type queue int

// The values index State.cursors, so they are part of the disk format.
const (
	queueGarbage queue = iota
	queueReleases
	queueStageTimers
	queueMultipartTimers
	queueOutcomeExpiries
)

var queueTables = [...]table{tableGarbage, tableReleases, tableStageTimers, tableMultipartTimers, tableOutcomeExpiries}

func (t *transaction) applyTick(tick *protocol.Tick) {
	state := t.state
	if tick.PreviousIndex != state.TickIndex {
		return
	}
	maxElapsedMs := uint64(MaxTickElapsedMs)
	if state.IsIdle {
		maxElapsedMs = MaxIdleTickElapsedMs
	}
	state.IsIdle = tick.AllowsIdling && (t.getRevision() >= protocol.Revision4)
	elapsedMs := min(tick.ElapsedMs, maxElapsedMs) + t.claimCommitTime(tick)
	state.ShardTimeMs += elapsedMs
	// The lease is fixed at cluster creation; changing it would change the garbage slots.
	if state.TickIndex == 0 {
		state.ReadLeaseMs = tick.ReadLeaseMs
	}
	state.WriteIdRetentionMs = tick.WriteIdRetentionMs
	t.advanceClock(elapsedMs)
	t.recordAgeOrigin()
	state.TickIndex = t.index
	state.HasMoreWork = false
	if state.ShardTimeMs-state.TrimMs >= min(maxTrimIntervalMs, state.WriteIdRetentionMs/8) {
		state.TrimMs = state.ShardTimeMs
		if !tick.HoldsHorizon || (t.getRevision() < protocol.Revision5) {
			t.advanceHorizon()
		}
		t.trimQueues()
	}
	t.recentAttempts.evictBefore(state.ClockUnixMs - recentWindowMs)
	t.recentWrites.evictBefore(state.ClockUnixMs - recentWindowMs)
	t.expireOutcomes()
	t.expireRemovals(elapsedMs)
	t.expireTimers(queueStageTimers, tick.StageTimeoutMs)
	t.expireTimers(queueMultipartTimers, tick.MultipartTimeoutMs)
	t.expireVersions()
	t.collectGarbage()
	t.processReleases()
	t.backfillManifestIndex()
	t.saveState()
}

// endIdling keeps the next tick from claiming over MaxTickElapsedMs of the time before a command, whose timers have
// only that margin.
func (t *transaction) endIdling() {
	if t.state.IsIdle && (t.command.GetTick() == nil) {
		t.state.IsIdle = false
		t.saveState()
	}
}

// claimCommitTime returns the commit latency that tick adds to shard time. An entry becomes visible with the next tick
// at the latest, so the latencies that the next two ticks claim may precede that. CommitMarginMs covers them.
// It grows by no more than the result, so subtractFromShardTime never moves back.
func (t *transaction) claimCommitTime(tick *protocol.Tick) (commitMs uint64) {
	if t.getRevision() < protocol.Revision3 {
		return 0
	}
	t.state.CommitMarginMs = max(t.state.CommitMarginMs, t.state.LastCommitMs+tick.CommitMs)
	t.state.LastCommitMs = tick.CommitMs
	return tick.CommitMs
}

// subtractFromShardTime returns the stamp of a row that has the age durationMs, up to MaxTickElapsedMs.
// durationMs may be math.MaxUint64, the lifetime of a version that never expires.
func (t *transaction) subtractFromShardTime(durationMs uint64) uint64 {
	stampMs := t.state.ShardTimeMs - min(t.state.CommitMarginMs, t.state.ShardTimeMs)
	return stampMs - min(durationMs, stampMs)
}

// processQueue passes each unprocessed row below end to process. Positions and
// end are keys without the table tag. process may spend more of the tick's
// budget, and returns false to get the same row again in the next tick.
func (t *transaction) processQueue(queue queue, end []byte, process func(position, value []byte, budget *int) bool) {
	head := &t.queueHeads[queue]
	if !head.mayHaveRowBelow(end) && !t.usesPointReads {
		return
	}
	// A row that process adds to the queue clears the flag again.
	head.isEmpty = true
	cursor := t.state.Cursors[queue]
	budget := maxRowsPerQueue
	table := queueTables[queue]
	for key, value := range t.scanRange(t.makeKey(table).addBytes(cursor.Processed), t.makeKey(table).computeEnd()) {
		position := t.trimTable(key)
		if bytes.Compare(position, end) >= 0 {
			head.addRow(position)
			return
		}
		if budget <= 0 || !process(position, value, &budget) {
			head.addRow(position)
			t.state.HasMoreWork = true
			return
		}
		budget--
		cursor.Processed = append(append(cursor.Processed[:0], position...), 0)
	}
}

func (t *transaction) trimQueues() {
	for queue, table := range queueTables {
		cursor := t.state.Cursors[queue]
		t.deleteRange(t.makeKey(table).addBytes(cursor.Trimmed), t.makeKey(table).addBytes(cursor.Processed))
		cursor.Trimmed = slices.Clone(cursor.Processed)
	}
}
