package routing

import (
	"sync"
	"time"
)

// minBackwardStep exceeds the usual error between the two readings of one time.Now.
const minBackwardStep = time.Millisecond

// deadlineClock is the clock of this process's proposal deadlines. It is the monotonic clock, plus each advance of the
// wall clock against that. So it counts a suspension of the machine, which stops only the monotonic clock, and it never
// goes back. A step of the wall clock can only make a deadline pass early.
type deadlineClock struct {
	mutex sync.Mutex
	// wallOffset is the highest lead of the wall clock since its last backward step.
	wallOffset time.Duration
	// skippedDuration is the sum of the increases of wallOffset.
	skippedDuration time.Duration
}

// computeElapsed converts the times that have passed on both clocks since the start of the process.
func (c *deadlineClock) computeElapsed(monotonicElapsed, wallElapsed time.Duration) time.Duration {
	wallOffset := wallElapsed - monotonicElapsed
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case wallOffset > c.wallOffset:
		c.skippedDuration += wallOffset - c.wallOffset
		c.wallOffset = wallOffset
	case wallOffset < c.wallOffset-minBackwardStep:
		c.wallOffset = wallOffset
	}
	return monotonicElapsed + c.skippedDuration
}
