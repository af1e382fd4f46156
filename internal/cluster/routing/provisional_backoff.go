package routing

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// A provisional reply is useful if this process reads it at least minProvisionalLead before the confirmed one.
	minProvisionalLead = 250 * time.Microsecond
	// The lookups that are skipped after a useless reply double with each level above toleratedLevel, from 2 to 64.
	toleratedLevel  = 1
	maxBackoffLevel = toleratedLevel + 6
)

// provisionalBackoff stops asking for provisional replies while they gain no time, because the leader confirms quickly
// or this process is too busy to read them in time. Each one costs both ends a packet. It affects only performance.
type provisionalBackoff struct {
	mutex sync.Mutex
	// level rises with each useless reply, and falls with each useful one.
	level int
	// skipCount is the number of further lookups that ask for no provisional reply.
	skipCount int
}

// admitLookup reports whether the next lookup may ask for a provisional reply.
func (b *provisionalBackoff) admitLookup() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.skipCount == 0 {
		return true
	}
	b.skipCount--
	return false
}

// recordLookup ignores an ended lookup that did not receive both replies.
func (b *provisionalBackoff) recordLookup(timed *timedLookup) {
	provisionalTime := timed.provisionalTime.Load()
	if (provisionalTime == nil) || timed.confirmationTime.IsZero() {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if timed.confirmationTime.Sub(*provisionalTime) >= minProvisionalLead {
		b.level = max(b.level-1, 0)
		return
	}
	b.level = min(b.level+1, maxBackoffLevel)
	if b.level > toleratedLevel {
		b.skipCount = 1 << (b.level - toleratedLevel)
	}
}

// timedLookup wraps a lookup's Response, and records when its replies are read from the connection.
type timedLookup struct {
	rpc.Message
	// provisionalTime is atomic because OnProvisional may run after the lookup has ended.
	provisionalTime  atomic.Pointer[time.Time]
	confirmationTime time.Time
}

// timeLookup modifies request, which must have an OnProvisional.
func timeLookup(request *rpc.Request) *timedLookup {
	timed := &timedLookup{Message: request.Response}
	onProvisional := request.OnProvisional
	request.Response = timed
	request.OnProvisional = func(message []byte) {
		timed.provisionalTime.Store(new(time.Now()))
		onProvisional(message)
	}
	return timed
}

func (t *timedLookup) UnmarshalVT(encoded []byte) error {
	t.confirmationTime = time.Now()
	return t.Message.UnmarshalVT(encoded)
}
