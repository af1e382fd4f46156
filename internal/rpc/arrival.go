package rpc

import (
	"sync/atomic"
	"time"
)

// A request is charged its declared size before its body arrives. Two rules keep a peer that sends
// slowly, or not at all, from holding the server's memory: the deadlines below, and keyUsage.
const (
	// maxRequestPause equals the silence after which a client fails its connection.
	maxRequestPause = failureCheckCount * pingInterval
	maxRequestTime  = 2 * time.Minute
	// deadlineSlack is added to maxRequestPause, so that a body sets its deadline at most that often.
	deadlineSlack = 500 * time.Millisecond
)

// keyUsage is shared by the connections of one key.
type keyUsage struct {
	// arrivingBytes is the charge of the requests whose bodies are incomplete. It may reach half of the budget.
	arrivingBytes atomic.Int64
	// connectionCount is guarded by Server.mutex.
	connectionCount int
}

// arrival is the request whose body a connection is reading.
type arrival struct {
	isInProgress bool
	prefix       prefix
	// call and handler are nil if the request was refused.
	call    *Call
	handler *handler
	// isGuaranteed means that the request is within its connection's guaranteedBytes.
	isGuaranteed bool

	// timer closes the connection at the deadline. It stays nil for a body that is already buffered.
	timer *time.Timer
	// startTime and renewalTime are those of the first and the latest deadline.
	startTime, renewalTime time.Time
}

// isSlow reports whether bytes of the body have been arriving for slowFrameDuration. A wait for memory precedes that.
func (a *arrival) isSlow(now time.Time) bool {
	return (a.timer != nil) && (now.Sub(a.startTime) >= slowFrameDuration)
}

// chargeRequest charges the arriving call until it is finished. A request within the connection's guarantee counts
// toward the shared budget only from endArrival.
func (c *serverConnection) chargeRequest(call *Call) {
	c.arrival.isGuaranteed = c.requestBytes.Add(call.costBytes) <= guaranteedBytes
	if !c.arrival.isGuaranteed {
		call.budget.Add(call.costBytes)
		c.usage.arrivingBytes.Add(call.costBytes)
	}
}

// renewDeadline precedes each wait for the peer.
func (c *serverConnection) renewDeadline() {
	a := &c.arrival
	if !a.isInProgress {
		return
	}
	now := time.Now()
	switch {
	case a.timer == nil:
		a.startTime = now
		a.timer = time.AfterFunc(maxRequestPause+deadlineSlack, c.close)
	case now.Sub(a.renewalTime) < deadlineSlack:
		return
	default:
		a.timer.Reset(min(maxRequestPause+deadlineSlack, maxRequestTime-now.Sub(a.startTime)))
	}
	a.renewalTime = now
}

// endArrival follows the body, or the error that ended it.
func (c *serverConnection) endArrival() {
	ended := c.arrival
	c.arrival = arrival{}
	if ended.timer != nil {
		ended.timer.Stop()
	}
	switch {
	case ended.call == nil:
	case ended.isGuaranteed:
		ended.call.budget.Add(ended.call.costBytes)
	default:
		c.usage.arrivingBytes.Add(-ended.call.costBytes)
	}
}
