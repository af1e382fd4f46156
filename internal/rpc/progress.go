package rpc

import (
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// progressFlag, in a call ID, asks for progress reports. A server of v0.5.0 ignores it.
const progressFlag = 1 << (timeoutShift - 1)

// AcceptsProgress reports whether the request has a Request.OnProgress.
func (c *Call) AcceptsProgress() bool { return (c.id & progressFlag) != 0 }

// SendProgress calls the request's Request.OnProgress, if it has one. It may be called at any time, and the caller
// receives a report before an answer that follows it. A connection with a backlog of replies drops the report.
func (c *Call) SendProgress() {
	if c.AcceptsProgress() {
		c.sendProvisional(protocol.Method_REPORT_PROGRESS, nil, flushAsync)
	}
}

// MonitorProgress calls SendProgress after each interval at whose end hasProgress holds, until stop is called.
// hasProgress must not block.
func (c *Call) MonitorProgress(interval time.Duration, hasProgress func() bool) (stop func()) {
	var isStopped atomic.Bool
	var check func()
	check = func() {
		if isStopped.Load() {
			return
		}
		if hasProgress() {
			c.SendProgress()
		}
		time.AfterFunc(interval, check)
	}
	first := time.AfterFunc(interval, check)
	return func() {
		isStopped.Store(true)
		first.Stop()
	}
}
