package netfault

import (
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
)

// windowBytes is how much a connection holds back before Write blocks.
const windowBytes = 1 << 20

// connection allows one Read and one Write at a time.
type connection struct {
	net.Conn
	links       *Links
	address     string
	duplicator  duplicator
	batchFilter batchFilter
	closed      chan struct{}
	dequeued    chan struct{}

	mutex sync.Mutex
	// While queue is not empty, a goroutine delivers it and owns the closing of Conn.
	queue       []segment
	queuedBytes int
	isClosed    bool
}

type segment struct {
	data    []byte
	dueTime time.Time
}

func (c *connection) Read(data []byte) (int, error) {
	count, err := c.Conn.Read(data)
	rule, isOpen := c.links.waitForRule(c.address, c.closed, func(rule Rule) bool { return !rule.IsReceiveBlocked })
	if !isOpen {
		return 0, net.ErrClosed
	}
	isOpen = c.waitForReceiveWindow(rule.ReceiveInterval)
	if !isOpen {
		return 0, net.ErrClosed
	}
	if rule.LossProbability > 0 && c.links.random.Float64() < rule.LossProbability {
		c.Close()
		return 0, syscall.ECONNRESET
	}
	c.duplicator.observeReceived(data[:count])
	return count, err
}

// waitForReceiveWindow implements Rule.ReceiveInterval. It returns false if the connection is closed meanwhile.
func (c *connection) waitForReceiveWindow(interval time.Duration) (isOpen bool) {
	now := time.Now()
	elapsed := now.Sub(now.Truncate(interval)) // It is 0 for an interval of 0.
	if elapsed <= interval/4 {
		return true
	}
	select {
	case <-time.After(interval - elapsed):
		return true
	case <-c.closed:
		return false
	}
}

func (c *connection) Write(data []byte) (int, error) {
	rule := c.links.rules.Load().byAddress[c.address]
	if rule.SendLossProbability > 0 && c.links.random.Float64() < rule.SendLossProbability {
		// The write succeeds, as one into a socket buffer does.
		c.Close()
		return len(data), nil
	}
	sent := data
	duplicates := c.duplicator.observeSent(data, rule, c.links.random)
	if len(duplicates) > 0 {
		sent = slices.Concat(data, duplicates)
	}
	sent = c.filterSent(sent, rule.Batches)
	if len(sent) == 0 {
		return len(data), nil
	}
	c.mutex.Lock()
	for c.queuedBytes >= windowBytes && !c.isClosed {
		c.mutex.Unlock()
		select {
		case <-c.dequeued:
		case <-c.closed:
		}
		c.mutex.Lock()
	}
	if c.isClosed {
		c.mutex.Unlock()
		return 0, net.ErrClosed
	}
	delay := rule.SendDelay + c.links.random.DrawRetransmissionDelay(rule.PacketLossProbability)
	if len(c.queue) == 0 && !rule.IsSendBlocked && delay == 0 && rule.SendInterval == 0 {
		c.mutex.Unlock()
		count, err := c.Conn.Write(sent)
		if err != nil {
			return min(count, len(data)), err
		}
		return len(data), nil
	}
	defer c.mutex.Unlock()
	dueTime := time.Now().Add(delay + rule.SendInterval).Truncate(rule.SendInterval)
	c.queue = append(c.queue, segment{slices.Clone(sent), dueTime})
	c.queuedBytes += len(sent)
	if len(c.queue) == 1 {
		go c.deliverQueue(c.queue[0])
	}
	return len(data), nil
}

func (c *connection) deliverQueue(next segment) {
	for isEmpty := false; !isEmpty; {
		time.Sleep(time.Until(next.dueTime))
		c.links.waitForRule(c.address, nil, func(rule Rule) bool { return !rule.IsSendBlocked })
		// The caller's deadline applied to its Write, which has returned.
		_ = c.SetWriteDeadline(time.Now().Add(time.Minute))
		_, err := c.Conn.Write(next.data)
		_ = c.SetWriteDeadline(time.Time{})
		c.mutex.Lock()
		c.queue[0], c.queue, c.queuedBytes = segment{}, c.queue[1:], c.queuedBytes-len(next.data)
		isEmpty = len(c.queue) == 0
		if !isEmpty {
			next = c.queue[0]
		}
		if err != nil || (isEmpty && c.isClosed) {
			c.Conn.Close()
		}
		c.mutex.Unlock()
		async.Notify(c.dequeued)
	}
}

// Close leaves the held-back bytes in transit.
func (c *connection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	c.isClosed = true
	close(c.closed)
	if len(c.queue) > 0 {
		return c.SetReadDeadline(time.Now())
	}
	return c.Conn.Close()
}
