package shard

import (
	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// IDs below the horizon are refused and their records are dropped, so it never moves back, and must not follow
// a wrong clock. Two rules see to that (journal/id-horizon.md):
//
//   - The clock estimate follows only confirmed clocks, and otherwise advances with shard time.
//   - The horizon passes a time only after the estimate has been above it for write_id_retention of shard time.

// maxFutureMs is the most by which an ID may be ahead of the shard's wall clocks.
const maxFutureMs = 3_600_000

// maxEventLeadMs bounds orderEventTime, so that one far wrong clock does not date all later versions of a key.
const maxEventLeadMs = 60_000

// timeKeyedTables begin with an issue time; the horizon drops their rows by range.
var timeKeyedTables = []table{tableOutcomesV7, tableDeadAttempts, tableClosedUploads}

// getEventUnixMs returns the time from which the age of a version or an upload counts.
// A leader whose clock is behind and not yet corrected must not make new data due for expiry.
func (t *transaction) getEventUnixMs() int64 {
	if t.command.IsClockUnconfirmed && (t.getRevision() >= protocol.Revision2) {
		return max(t.command.LeaderUnixMs, t.state.ClockUnixMs, t.minEventUnixMs)
	}
	return max(t.command.LeaderUnixMs, t.minEventUnixMs)
}

// orderEventTime precedes a new entry in the history of the command's key, whose current version may be nil.
// If the newest entry has a later time than this leader's clock, the new one gets a still later time,
// since S3 tools order versions and delete markers by time.
func (t *transaction) orderEventTime(current *row.Version) {
	bucketID := t.command.BucketId
	if (t.getRevision() < protocol.Revision3) || !t.getRetentionPolicy(bucketID).RetainsVersions() {
		return
	}
	newest := current
	if newest == nil {
		newest = t.findRetainedBelow(t.index).GetVersion()
	}
	nowUnixMs := t.getEventUnixMs()
	leadMs := newest.GetObject().GetModifiedUnixMs() - nowUnixMs
	if (leadMs > 0) && (leadMs <= maxEventLeadMs) {
		t.minEventUnixMs = nowUnixMs + min(leadMs+1, maxEventLeadMs)
	}
}

// advanceClock updates the estimate and its window. Shard time already includes elapsedMs.
func (t *transaction) advanceClock(elapsedMs uint64) {
	state := t.state
	switch {
	case t.getRevision() == protocol.Revision0:
		t.advanceClockAtRevision0(elapsedMs)
	case t.command.IsClockUnconfirmed:
		state.ClockUnixMs += int64(elapsedMs)
	default:
		if state.ClockWindow == nil {
			t.openClockWindow()
		}
		state.ClockUnixMs = t.command.LeaderUnixMs
	}
	window := state.ClockWindow
	if window == nil {
		return
	}
	offsetMs := state.ClockUnixMs - int64(state.ShardTimeMs)
	if state.ShardTimeMs-window.StartMs >= state.WriteIdRetentionMs {
		window.StartMs = state.ShardTimeMs
		window.PreviousMinOffsetMs = window.MinOffsetMs
		window.MinOffsetMs = offsetMs
		window.HasPreviousPeriod = true
	}
	window.MinOffsetMs = min(window.MinOffsetMs, offsetMs)
}

// openClockWindow runs once, at the first confirmed clock. During the first period, the horizon
// advances from where Revision0 left it, no faster than shard time.
func (t *transaction) openClockWindow() {
	state := t.state
	state.ClockWindow = &row.ClockWindow{
		StartMs:             state.ShardTimeMs,
		MinOffsetMs:         t.command.LeaderUnixMs - int64(state.ShardTimeMs),
		PreviousMinOffsetMs: state.HorizonUnixMs + int64(state.WriteIdRetentionMs) - int64(state.ShardTimeMs),
	}
}

// computeOldestWriteMs returns the lowest issue time of an acceptable write ID. It may exceed the horizon, since
// the refusal only says that the outcome is unknown. It follows a jump of the estimate a retention period later.
func (t *transaction) computeOldestWriteMs() int64 {
	return max(t.state.HorizonUnixMs, t.computeSlowestUnixMs()-int64(t.state.WriteIdRetentionMs))
}

// computeSlowestUnixMs returns the present time according to the lowest clock in the window.
func (t *transaction) computeSlowestUnixMs() int64 {
	state := t.state
	nowUnixMs := min(state.ClockUnixMs, t.command.LeaderUnixMs)
	window := state.ClockWindow
	if window != nil {
		nowUnixMs = min(nowUnixMs, int64(state.ShardTimeMs)+window.MinOffsetMs)
	}
	if window.GetHasPreviousPeriod() {
		nowUnixMs = min(nowUnixMs, int64(state.ShardTimeMs)+window.PreviousMinOffsetMs)
	}
	return nowUnixMs
}

// checkIssueTime refuses an ID whose record would outlive the retention period by far. An ID at the horizon
// passes, so that repair continues if the horizon is in the future. At Revision0 the estimate is never below it.
func (t *transaction) checkIssueTime(kind string, id []byte, issuedUnixMs int64) *protocol.Error {
	aheadMs := issuedUnixMs - max(t.state.ClockUnixMs, t.command.LeaderUnixMs, t.state.HorizonUnixMs)
	if aheadMs <= maxFutureMs {
		return nil
	}
	code := protocol.Code_INVALID_ARGUMENT
	if t.command.IsClockUnconfirmed && (t.getRevision() >= protocol.Revision1) {
		// The wrong clock may be the leader's, so the client should retry.
		code = protocol.Code_UNAVAILABLE
	}
	return protocol.Errorf(code, "%s ID %x is %d ms ahead of the metadata server's clock, the limit is %d ms",
		kind, id, aheadMs, maxFutureMs)
}

// findNewestTime returns the highest issue time among a table's keys below end, or 0.
func (r *reader) findNewestTime(table table, end rowKey) int64 {
	key := r.findLastKey(r.makeKey(table), end)
	if key != nil {
		return decodeUnixMilli(r.trimTable(key))
	}
	return 0
}

// findNewestID returns the highest issue time up to limitUnixMs among the records that the horizon drops, or 0.
func (t *transaction) findNewestID(limitUnixMs int64) (newestUnixMs int64) {
	for _, table := range append([]table{tableOutcomeExpiries}, timeKeyedTables...) {
		newestUnixMs = max(newestUnixMs, t.findNewestTime(table, t.makeKey(table).addUnixMilli(limitUnixMs+1)))
	}
	return newestUnixMs
}

// advanceHorizon drops the records that are older than the retention period. The horizon stops just above
// the newest recorded ID, so the servers' clocks alone cannot move it into the future.
func (t *transaction) advanceHorizon() {
	if t.getRevision() == protocol.Revision0 {
		t.advanceHorizonAtRevision0()
		return
	}
	state := t.state
	window := state.ClockWindow
	newestUnixMs := t.findNewestID(state.ClockUnixMs)
	if (window == nil) || (newestUnixMs == 0) {
		return
	}
	slowestUnixMs := int64(t.subtractFromShardTime(0)) + min(window.MinOffsetMs, window.PreviousMinOffsetMs)
	t.raiseHorizon(min(slowestUnixMs-int64(state.WriteIdRetentionMs), newestUnixMs+1))
}

// raiseHorizon ignores a horizonUnixMs that is not above the present one.
func (t *transaction) raiseHorizon(horizonUnixMs int64) {
	if horizonUnixMs <= t.state.HorizonUnixMs {
		return
	}
	for _, table := range timeKeyedTables {
		start := t.makeKey(table).addUnixMilli(t.state.HorizonUnixMs)
		t.deleteRange(start, t.makeKey(table).addUnixMilli(horizonUnixMs))
	}
	t.state.HorizonUnixMs = horizonUnixMs
}
