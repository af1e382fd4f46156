package agent

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// clockTolerance exceeds the error that heartbeat delays cause. A machine clock within it is used as it is.
	clockTolerance = 2 * heartbeatTimeout
	// sampleLifetime allows for a monotonic clock that drifts, or stops while the machine is suspended.
	sampleLifetime = 10 * time.Second
)

// Clock tells the cluster's time, the median of its machines' clocks, so that no single wrong clock has an effect.
// Heartbeats supply that time, and the monotonic clock carries it forward. Clock is safe for concurrent use.
type Clock struct {
	// ReadLeaseTime is the monotonic clock of the generation lease. Tests may replace it before the first use.
	ReadLeaseTime    func() time.Time
	readMachineClock func() time.Time
	// sample is nil until the control leader has sent the cluster's time, or a poll has supplied one.
	sample atomic.Pointer[clockSample]
	// signalSample closes sampled, after the first sample.
	sampled      <-chan struct{}
	signalSample func()
}

type clockSample struct {
	clusterTime time.Time
	// receivedAt is used for its monotonic reading only.
	receivedAt time.Time
	// isUnconfirmed marks a poll that replaced another sample. A poll asks few machines,
	// so polls must not confirm a time for long enough to move an ID horizon.
	isUnconfirmed bool
}

// newClockSample takes the answer to a request that was sent at sentAt. It returns nil for an absent or delayed one.
func newClockSample(unixMs int64, sentAt time.Time) *clockSample {
	receivedAt := time.Now()
	if (unixMs == 0) || (receivedAt.Sub(sentAt) > heartbeatTimeout) {
		return nil
	}
	return &clockSample{clusterTime: time.UnixMilli(unixMs), receivedAt: receivedAt}
}

// isYoungerThan returns false if s is nil.
func (s *clockSample) isYoungerThan(age time.Duration) bool {
	return (s != nil) && (time.Since(s.receivedAt) < age)
}

func (s *clockSample) agreesWith(other *clockSample) bool {
	skew := s.clusterTime.Sub(other.clusterTime.Add(s.receivedAt.Sub(other.receivedAt)))
	return skew.Abs() <= clockTolerance
}

// NewClock returns a clock that follows readMachineClock until an Agent corrects it.
func NewClock(readMachineClock func() time.Time) *Clock {
	sampled := make(chan struct{})
	signalSample := sync.OnceFunc(func() { close(sampled) })
	return &Clock{
		ReadLeaseTime: time.Now, readMachineClock: readMachineClock, sampled: sampled, signalSample: signalSample,
	}
}

// ReadMachineTime returns the machine's time, even if it is wrong.
func (c *Clock) ReadMachineTime() time.Time { return c.readMachineClock() }

// ReadTime returns the machine's time, unless that is known to differ from the cluster's.
func (c *Clock) ReadTime() time.Time {
	now, _ := c.ReadConfirmedTime()
	return now
}

// ReadConfirmedTime is ReadTime, and also reports whether the result may set a shard's estimate of the time.
func (c *Clock) ReadConfirmedTime() (now time.Time, isConfirmed bool) {
	sample := c.sample.Load()
	now, isRecent := c.readCorrectedTime(sample)
	return now, isRecent && !sample.isUnconfirmed
}

// ReadRecentTime is ReadTime, and also reports whether a heartbeat or a poll within sampleLifetime supports the result.
func (c *Clock) ReadRecentTime() (now time.Time, isRecent bool) {
	return c.readCorrectedTime(c.sample.Load())
}

func (c *Clock) readCorrectedTime(sample *clockSample) (now time.Time, isRecent bool) {
	now = c.readMachineClock()
	if sample == nil {
		return now, false
	}
	sampleAge := time.Since(sample.receivedAt)
	clusterTime := sample.clusterTime.Add(sampleAge)
	if now.Sub(clusterTime).Abs() > clockTolerance {
		now = clusterTime
	}
	return now, sampleAge < sampleLifetime
}

// HasClusterTime reports whether a heartbeat or a poll has ever supplied the cluster's time.
func (c *Clock) HasClusterTime() bool { return c.sample.Load() != nil }

// recordPeerSample replaces previous, which may be nil, unless a heartbeat has already done so.
func (c *Clock) recordPeerSample(previous, sample *clockSample) {
	sample.isUnconfirmed = previous != nil
	c.sample.CompareAndSwap(previous, sample)
	c.signalSample()
}

// recordSample takes the answer to a heartbeat that was sent at sentAt.
func (c *Clock) recordSample(clusterUnixMs int64, sentAt time.Time) {
	sample := newClockSample(clusterUnixMs, sentAt)
	if sample != nil {
		c.sample.Store(sample)
		c.signalSample()
	}
}
