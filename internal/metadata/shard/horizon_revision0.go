package shard

// These rules apply to the log entries of v0.1.0, and must not change. They trust the leader's own clock.

// advanceClockAtRevision0 moves the estimate toward the leader's clock: back at once, as
// far as the horizon allows, and forward at most twice as fast as shard time.
func (t *transaction) advanceClockAtRevision0(elapsedMs uint64) {
	state := t.state
	if state.TickIndex == 0 {
		state.ClockUnixMs = t.command.LeaderUnixMs
	}
	state.ClockUnixMs = min(state.ClockUnixMs+2*int64(elapsedMs), t.command.LeaderUnixMs)
	if state.HorizonUnixMs > 0 {
		state.ClockUnixMs = max(state.ClockUnixMs, state.HorizonUnixMs+int64(state.WriteIdRetentionMs))
	}
}

// advanceHorizonAtRevision0 waits one retention period after the estimate was set or has jumped,
// so that any correct tick can undo the jump.
func (t *transaction) advanceHorizonAtRevision0() {
	state := t.state
	retentionMs := int64(state.WriteIdRetentionMs)
	newestUnixMs := t.findNewestID(t.command.LeaderUnixMs)
	if newestUnixMs > state.ClockUnixMs+retentionMs {
		state.ClockUnixMs = newestUnixMs
		state.ClockJumpMs = state.ShardTimeMs
	}
	if (newestUnixMs != 0) && (state.ShardTimeMs-state.ClockJumpMs >= state.WriteIdRetentionMs) {
		t.raiseHorizon(min(state.ClockUnixMs-retentionMs, newestUnixMs+1))
	}
}
