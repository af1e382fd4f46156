package rpc

import (
	"cmp"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A share is the number of calls that a connection may keep open however slow the server is. The server divides
// sharedCallCount equally among the active keys, and a key's part among its active connections. Each answer carries
// the share, which is the lower bound of the client's congestion window: see docs/overload.md.
const (
	sharedCallCount = 128
	// A key or a connection is active if it read or wrote an object in this activityPeriod or the previous one.
	activityPeriod = 2 * time.Second
)

// activity counts the active connections of each key.
type activity struct {
	startTime time.Time

	mutex                         sync.Mutex
	periodNumber                  int64
	currentCounts, previousCounts map[string]int
}

// getPeriodNumber counts from 1.
func (a *activity) getPeriodNumber() int64 { return int64(time.Since(a.startTime)/activityPeriod) + 1 }

// recordConnection must be called once per period for each active connection, and returns its share.
func (a *activity) recordConnection(keyID string, periodNumber int64) uint16 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if periodNumber > a.periodNumber {
		a.previousCounts = nil
		if periodNumber == a.periodNumber+1 {
			a.previousCounts = a.currentCounts
		}
		a.currentCounts = map[string]int{}
		a.periodNumber = periodNumber
	}
	a.currentCounts[keyID]++
	keyCount := max(len(a.currentCounts), len(a.previousCounts))
	connectionCount := max(a.currentCounts[keyID], a.previousCounts[keyID])
	return uint16(max(sharedCallCount/keyCount/connectionCount, 1))
}

// updateShare runs on the read goroutine. It returns 0 for a method that does not make a connection active.
func (c *serverConnection) updateShare(method protocol.Method) uint16 {
	switch method {
	case protocol.Method_LOOKUP, protocol.Method_PROPOSE, protocol.Method_READ_FRAGMENT, protocol.Method_WRITE_FRAGMENT:
	default:
		return 0
	}
	periodNumber := c.server.activity.getPeriodNumber()
	if periodNumber != c.activePeriodNumber {
		c.activePeriodNumber = periodNumber
		c.share = c.server.activity.recordConnection(c.keyID, periodNumber)
	}
	return c.share
}

// recordShare ignores 0, which a server of v0.1.0 sends.
func (p *Pool) recordShare(share uint32) {
	if (share != 0) && (share != p.share.Load()) {
		p.share.Store(share)
	}
}

// GetShare returns the share in the latest answer from any server. Servers see about the same set of clients.
func (p *Pool) GetShare() int { return int(cmp.Or(p.share.Load(), sharedCallCount)) }
