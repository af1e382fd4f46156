package admission

import (
	"sync/atomic"
	"time"
)

// Activity records whether clients read or write objects, so that background work can yield to them.
// The zero value is ready for concurrent use.
type Activity struct {
	requestUnixSeconds atomic.Int64
}

// RecordRequest writes to shared memory only once a second.
func (a *Activity) RecordRequest() {
	now := time.Now().Unix()
	if a.requestUnixSeconds.Load() != now {
		a.requestUnixSeconds.Store(now)
	}
}

// HasRecentRequest reports whether a request arrived in this second or the previous one.
func (a *Activity) HasRecentRequest() bool { return time.Now().Unix()-a.requestUnixSeconds.Load() <= 1 }
