package shard

import "github.com/curlew-genomics/cpstore/internal/protocol"

// The horizon never moves back, so it must not follow a wrong clock. It is
// derived from a clock estimate that can move back (journal/id-horizon.md).

// maxFutureMs is the most by which an ID may be ahead of the shard's wall clocks.
const maxFutureMs = 3_600_000

// timeKeyedTables begin with an issue time; the horizon drops their rows by range.
var timeKeyedTables = []table{tableOutcomesV7, tableDeadAttempts, tableClosedUploads}

// advanceClock moves the estimate toward the leader's clock: back at once, as
// far as the horizon allows, and forward at most twice as fast as shard time.
func (t *transaction) advanceClock(elapsedMs uint64) {
	state := t.state
	if state.TickIndex == 0 {
		state.ClockUnixMs = t.command.LeaderUnixMs
	}
	state.ClockUnixMs = min(state.ClockUnixMs+2*int64(elapsedMs), t.command.LeaderUnixMs)
	if state.HorizonUnixMs > 0 {
		state.ClockUnixMs = max(state.ClockUnixMs, state.HorizonUnixMs+int64(state.WriteIdRetentionMs))
	}
}

// computeOldestWriteMs returns the lowest issue time of an acceptable write ID.
// It may exceed the horizon, since the refusal only says that the outcome is unknown.
func (t *transaction) computeOldestWriteMs() int64 {
	return max(t.state.HorizonUnixMs, min(t.state.ClockUnixMs, t.command.LeaderUnixMs)-int64(t.state.WriteIdRetentionMs))
}

// checkIssueTime refuses an ID whose record would outlive the retention period by far.
func (t *transaction) checkIssueTime(kind string, id []byte, issuedUnixMs int64) *protocol.Error {
	if aheadMs := issuedUnixMs - max(t.state.ClockUnixMs, t.command.LeaderUnixMs); aheadMs > maxFutureMs {
		return newInvalidError("%s ID %x is %d ms ahead of the metadata server's clock, the limit is %d ms", kind, id, aheadMs, maxFutureMs)
	}
	return nil
}

// findNewestTime returns the highest issue time among a table's keys below end, or 0.
func (r *reader) findNewestTime(table table, end rowKey) int64 {
	if key := r.findLastKey(r.makeKey(table), end); key != nil {
		return decodeUnixMilli(r.trimTable(key))
	}
	return 0
}

// advanceHorizon drops the records that are older than the retention period.
// The horizon stops just above the newest recorded ID, so a leader's clock alone
// cannot move it into the future, and it waits one retention period after the
// estimate was set or has jumped, so that any correct tick can undo the jump.
func (t *transaction) advanceHorizon() {
	state, retentionMs := t.state, int64(t.state.WriteIdRetentionMs)
	var newestUnixMs int64
	for _, table := range append([]table{tableOutcomeExpiries}, timeKeyedTables...) {
		newestUnixMs = max(newestUnixMs, t.findNewestTime(table, t.makeKey(table).addUnixMilli(t.command.LeaderUnixMs+1)))
	}
	if newestUnixMs > state.ClockUnixMs+retentionMs {
		state.ClockUnixMs, state.ClockJumpMs = newestUnixMs, state.ShardTimeMs
	}
	horizonUnixMs := min(state.ClockUnixMs-retentionMs, newestUnixMs+1)
	if newestUnixMs == 0 || horizonUnixMs <= state.HorizonUnixMs || state.ShardTimeMs-state.ClockJumpMs < state.WriteIdRetentionMs {
		return
	}
	for _, table := range timeKeyedTables {
		t.deleteRange(t.makeKey(table).addUnixMilli(state.HorizonUnixMs), t.makeKey(table).addUnixMilli(horizonUnixMs))
	}
	state.HorizonUnixMs = horizonUnixMs
}
