package agent

import (
	"sync"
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
	// sample is nil until the control leader has sent the cluster's time, or two machines have agreed on one.
	sample atomic.Pointer[clockSample]
	// signalSample closes sampled, after the first sample.
	sampled      <-chan struct{}
	signalSample func()
}

type clockSample struct {
	clusterTime time.Time
	// receivedAt is used for its monotonic reading only.
	receivedAt time.Time
}

func (s *clockSample) agreesWith(other *clockSample) bool {
	skew := s.clusterTime.Sub(other.clusterTime.Add(s.receivedAt.Sub(other.receivedAt)))
	return skew.Abs() <= clockTolerance
}

// NewClock returns a clock that follows readMachineClock until an Agent corrects it.
func NewClock(readMachineClock func() time.Time) *Clock {
	sampled := make(chan struct{})
	signalSample := sync.OnceFunc(func() { close(sampled) })
	return &Clock{readMachineClock: readMachineClock, sampled: sampled, signalSample: signalSample}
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

// HasClusterTime reports whether a heartbeat or the agreement of two machines has supplied the cluster's time.
func (c *Clock) HasClusterTime() bool { return c.sample.Load() != nil }

// recordPeerSample replaces no earlier sample.
func (c *Clock) recordPeerSample(sample *clockSample) {
	c.sample.CompareAndSwap(nil, sample)
	c.signalSample()
}

// recordSample takes the answer to a heartbeat that was sent at sentAt. It ignores an absent or delayed one.
func (c *Clock) recordSample(clusterUnixMs int64, sentAt time.Time) {
	receivedAt := time.Now()
	if (clusterUnixMs != 0) && (receivedAt.Sub(sentAt) <= heartbeatTimeout) {
		c.sample.Store(&clockSample{clusterTime: time.UnixMilli(clusterUnixMs), receivedAt: receivedAt})
		c.signalSample()
	}
}
