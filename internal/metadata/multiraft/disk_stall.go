package multiraft

// A disk that hangs or is slow affects who leads and who is replaced, never safety.

import (
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
)

// DiskTimeout is the duration of a call from which the disk counts as hung.
const DiskTimeout = diskTimeoutTicks * tickInterval

// stallRetentionTicks is how long a slow call counts after it has returned. Without it, a disk on which each call
// takes 2 s would appear healthy during the first diskTimeoutTicks of each.
const stallRetentionTicks = 100

// longStallTicks is the duration of a call from which requests time out: an entry waits for two log writes.
const longStallTicks = requestTimeoutTicks / 2

// diskStalls is the event loop's record of slow calls.
type diskStalls struct {
	// lastWriteTicks and previousWriteTicks are the durations of the last two log writes.
	lastWriteTicks, previousWriteTicks int64
	writeEndTick                       int64
	// longStallEndTick is stallRetentionTicks after the last database call that exceeded longStallTicks.
	// A hang continues until then, so consecutive calls of that duration count as one.
	longStallEndTick int64
}

func (l *eventLoop) recordWriteDuration() {
	l.stalls.previousWriteTicks = l.stalls.lastWriteTicks
	l.stalls.lastWriteTicks = l.tickCount - l.writeStartTick
	l.stalls.writeEndTick = l.tickCount
}

// estimateWriteTicks returns the expected duration of a log write. One write that hung does not raise it.
func (l *eventLoop) estimateWriteTicks() int {
	return int(min(l.stalls.lastWriteTicks, l.stalls.previousWriteTicks))
}

func (l *eventLoop) isLogHung() bool {
	return l.isWriting && (l.tickCount-l.writeStartTick > diskTimeoutTicks)
}

// isLogSlow reports whether the present or the last log write has exceeded diskTimeoutTicks.
func (l *eventLoop) isLogSlow() bool {
	isRecent := l.tickCount-l.stalls.writeEndTick < stallRetentionTicks
	return l.isLogHung() || (isRecent && (l.stalls.lastWriteTicks > diskTimeoutTicks))
}

func (l *eventLoop) isDatabaseStalled() bool { return l.host.IsDatabaseStalled() }

// IsDatabaseStalled reports whether a table read or an applier's commit has recently exceeded diskTimeoutTicks.
func (h *Host) IsDatabaseStalled() bool { return h.tickCount.Load() < h.databaseStallEndTick.Load() }

// GetTickCount returns a count that grows after Start, except while the event loop is blocked.
func (h *Host) GetTickCount() int64 { return h.tickCount.Load() }

// detectDiskStalls is called once per tick.
func (l *eventLoop) detectDiskStalls() {
	stalls := l.host.databaseMonitor.PollStalls()
	databaseCallTicks := max(stalls.ReadPollCount, stalls.WritePollCount)
	isDatabaseHung := databaseCallTicks > diskTimeoutTicks
	if isDatabaseHung {
		l.host.databaseStallEndTick.Store(l.tickCount + stallRetentionTicks)
	}
	if l.isDatabaseStalled() {
		l.host.catchUpEndTick.Store(l.tickCount + catchUpRetentionTicks)
	}
	if databaseCallTicks > longStallTicks {
		l.stalls.longStallEndTick = l.tickCount + stallRetentionTicks
	}
	// Only a faster write ends a long stall of the log. A host that has lost its replicas would make none.
	isLogStalling := l.stalls.lastWriteTicks > longStallTicks
	if isLogStalling && !l.isWriting {
		l.log.RequestFrame()
	}
	isHung := isDatabaseHung || l.isLogHung() || isLogStalling || (l.tickCount < l.stalls.longStallEndTick)
	// A write that waits for free space is reported as a full disk.
	if !isHung || l.host.GetSpace().isExhausted {
		l.host.hangTickCount.Store(0)
	}
}

// countHangTicks has its own goroutine, because a hung disk also blocks the event loop when that reads the log.
func (h *Host) countHangTicks() {
	for async.Sleep(h.ctx, ticksPerRaftTick*tickInterval) == nil {
		if h.nodeID.Load() != 0 {
			h.hangTickCount.Add(ticksPerRaftTick)
		}
	}
}

// GetDiskHangDuration returns for how long the log, the database or the event loop has been blocked, in whole seconds.
// A pause of the process does not count.
func (h *Host) GetDiskHangDuration() time.Duration {
	return (time.Duration(h.hangTickCount.Load()) * tickInterval).Truncate(time.Second)
}
