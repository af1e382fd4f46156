package multiraft

import (
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
)

// A commit takes at least one round trip, so on a slow network more frequent log writes add CPU time and no speed.
// See journal/metadata-stalls.md.
const (
	// A host is busy from minBatchingEntryCount entries per tick. A few clients that wait for their commits stay below it.
	minBatchingEntryCount = 100
	// A shorter interval is below the resolution of the runtime's timers.
	minBatchInterval      = 500 * time.Microsecond
	maxBatchInterval      = 2 * time.Millisecond
	intervalsPerRoundTrip = 2
)

// batchingState belongs to the event loop. It affects only timing.
type batchingState struct {
	// entryCount counts the entries saved since the last tick.
	entryCount int
	// interval is the least time between the starts of two log writes. It is 0 unless the host is busy.
	interval       time.Duration
	writeStartTime time.Time
	// wakeTime is when the last timer of postponeWrite expires.
	wakeTime time.Time
}

// updateBatching is called once per tick.
func (l *eventLoop) updateBatching() {
	interval := min(l.host.options.GetRoundTripTime()/intervalsPerRoundTrip, maxBatchInterval)
	if interval < minBatchInterval {
		interval = 0
	}
	l.host.reads.overlapNanoseconds.Store(int64(interval / 2))
	if l.batching.entryCount < minBatchingEntryCount {
		interval = 0
	}
	l.batching.interval = interval
	l.batching.entryCount = 0
}

// postponeWrite reports whether it is too early for a log write. If so, the loop will wake when it no longer is.
func (l *eventLoop) postponeWrite() bool {
	dueTime := l.batching.writeStartTime.Add(l.batching.interval)
	delay := time.Until(dueTime)
	if delay <= 0 {
		return false
	}
	if !dueTime.Equal(l.batching.wakeTime) {
		l.batching.wakeTime = dueTime
		time.AfterFunc(delay, func() { async.Notify(l.host.inbox.wake) })
	}
	return true
}
