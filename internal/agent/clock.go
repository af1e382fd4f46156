package agent

import (
	"sync/atomic"
	"time"
)

const (
	// clockTolerance exceeds the error that heartbeat delays cause. A machine clock within it is used as it is.
	clockTolerance = 2 * heartbeatTimeout
	// confirmationLifetime allows for a monotonic clock that drifts, or stops while the machine is suspended.
	confirmationLifetime = 10 * time.Second
)

// Clock tells the cluster's time, the median of its machines' clocks, so that no single wrong clock has an effect.
// Heartbeats supply that time, and the monotonic clock carries it forward. Clock is safe for concurrent use.
type Clock struct {
	readMachineClock func() time.Time
	// sample is nil until the control leader has sent the cluster's time.
	sample atomic.Pointer[clockSample]
}

type clockSample struct {
	clusterTime time.Time
	// receivedAt is used for its monotonic reading only.
	receivedAt time.Time
}

// NewClock returns a clock that follows readMachineClock until an Agent corrects it.
func NewClock(readMachineClock func() time.Time) *Clock {
	return &Clock{readMachineClock: readMachineClock}
}

// ReadTime returns the machine's time, unless that is known to differ from the cluster's.
func (c *Clock) ReadTime() time.Time {
	now, _ := c.ReadConfirmedTime()
	return now
}

// ReadConfirmedTime is ReadTime, and also reports whether a recent heartbeat supports the result.
func (c *Clock) ReadConfirmedTime() (now time.Time, isConfirmed bool) {
	now = c.readMachineClock()
	sample := c.sample.Load()
	if sample == nil {
		return now, false
	}
	sampleAge := time.Since(sample.receivedAt)
	clusterTime := sample.clusterTime.Add(sampleAge)
	if now.Sub(clusterTime).Abs() > clockTolerance {
		now = clusterTime
	}
	return now, sampleAge < confirmationLifetime
}

// HasClusterTime reports whether any heartbeat has supplied the cluster's time.
func (c *Clock) HasClusterTime() bool { return c.sample.Load() != nil }

// recordSample takes the answer to a heartbeat that was sent at sentAt. It ignores an absent or delayed one.
func (c *Clock) recordSample(clusterUnixMs int64, sentAt time.Time) {
	receivedAt := time.Now()
	if (clusterUnixMs != 0) && (receivedAt.Sub(sentAt) <= heartbeatTimeout) {
		c.sample.Store(&clockSample{clusterTime: time.UnixMilli(clusterUnixMs), receivedAt: receivedAt})
	}
}
