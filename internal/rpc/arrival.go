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

// arrival holds the deadline of the body that a connection is reading. A body that is already buffered sets none.
type arrival struct {
	isInProgress bool
	// startTime and renewalTime are those of the first and the latest deadline.
	startTime, renewalTime time.Time
}

// renewDeadline precedes each wait for the peer.
func (a *arrival) renewDeadline(socket *socket) {
	if !a.isInProgress {
		return
	}
	now := time.Now()
	if a.startTime.IsZero() {
		a.startTime = now
	} else if now.Sub(a.renewalTime) < deadlineSlack {
		return
	}
	a.renewalTime = now
	timeout := min(maxRequestPause+deadlineSlack, maxRequestTime-now.Sub(a.startTime))
	_ = socket.SetReadDeadline(now.Add(timeout)) // The read reports a closed connection.
}

func (a *arrival) finishBody(socket *socket) {
	if !a.startTime.IsZero() {
		_ = socket.SetReadDeadline(time.Time{})
	}
	*a = arrival{}
}
