package rpc

import "time"

// A connection with many open calls expects a reply soon. So it queues new requests until then, and writes them
// with one system call that wakes the server once. See journal/small-operations.md.
const (
	minCoalescedCallCount = 4
	// maxCoalescingDelay ends the wait if the open calls are slow. Requests are then sent at once until the next reply.
	maxCoalescingDelay = time.Millisecond
)

// coalescer is guarded by clientConnection.mu.
type coalescer struct {
	uncorkTimer   *time.Timer
	isUncorkArmed bool
}

// coalesceRequests runs on the read goroutine whenever it has handled the buffered replies.
func (c *clientConnection) coalesceRequests() {
	c.sender.uncork()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.foregroundCount < minCoalescedCallCount || c.isFailed {
		return
	}
	c.sender.cork()
	switch {
	case c.isUncorkArmed:
	case c.uncorkTimer == nil:
		c.uncorkTimer = time.AfterFunc(maxCoalescingDelay, c.stopCoalescing)
	default:
		c.uncorkTimer.Reset(maxCoalescingDelay)
	}
	c.isUncorkArmed = true
}

func (c *clientConnection) stopCoalescing() {
	c.mu.Lock()
	c.isUncorkArmed = false
	c.mu.Unlock()
	c.sender.uncork()
}
