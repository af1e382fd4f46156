package rpc

import (
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// progressFlag, in a call ID, asks for progress reports. A server of v0.5.0 ignores it.
const progressFlag = 1 << (timeoutShift - 1)

// slowFrameDuration is the transfer time from which a frame counts as progress of the calls that wait for it or behind
// it. Faster frames do not explain a late answer.
const slowFrameDuration = 300 * time.Millisecond

// maxSlowCallCount covers each fragment of the widest stripe twice.
const maxSlowCallCount = 64

// SlowCallBudget limits link progress to maxSlowCallCount calls of one operation. Each retry of a refused request is a
// slow transfer too, so the operation would otherwise never time out. The zero value is a full budget.
type SlowCallBudget struct{ callCount atomic.Int64 }

// Refill follows the completion of a part of the operation.
func (b *SlowCallBudget) Refill() { b.callCount.Store(0) }

// acquireCall reports whether one more call may have link progress. A nil budget has no limit.
func (b *SlowCallBudget) acquireCall() bool {
	return (b == nil) || (b.callCount.Add(1) <= maxSlowCallCount)
}

// replyMeter notices a frame that arrives slowly.
type replyMeter struct {
	// frameCount counts the complete frames.
	frameCount atomic.Uint64
	// These are guarded by clientConnection.mutex. frameStartTime is the first check that has seen seenFrameCount.
	seenFrameCount uint64
	frameStartTime time.Time
}

// checkSlowFrame follows the arrival of bytes, and reports whether they belong to a slow frame.
func (m *replyMeter) checkSlowFrame(isEstablished bool) bool {
	frameCount := m.frameCount.Load()
	if (frameCount != m.seenFrameCount) || !isEstablished || m.frameStartTime.IsZero() {
		m.seenFrameCount, m.frameStartTime = frameCount, time.Now()
	}
	return time.Since(m.frameStartTime) >= slowFrameDuration
}

// reportLinkProgress calls the Request.OnProgress of the call with firstCallID, and of each later one.
func (c *clientConnection) reportLinkProgress(firstCallID uint64) {
	const sequenceMask = progressFlag - 1
	var callbacks []func()
	c.mutex.Lock()
	for id, pending := range c.calls {
		if (pending.onProgress == nil) || ((id & sequenceMask) < (firstCallID & sequenceMask)) {
			continue
		}
		pending.hasLinkProgress = pending.hasLinkProgress || pending.slowCalls.acquireCall()
		if pending.hasLinkProgress {
			callbacks = append(callbacks, pending.onProgress)
		}
	}
	c.mutex.Unlock()
	for _, onProgress := range callbacks {
		onProgress()
	}
}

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
