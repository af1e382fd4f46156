package rpc

import (
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// progressFlag, in a call ID, asks for progress reports. A server of v0.5.0 ignores it.
const progressFlag = 1 << (timeoutShift - 1)

// sequenceMask selects the bits of a call ID that count the calls of a connection.
const sequenceMask = progressFlag - 1

// slowFrameDuration is the transfer time from which a frame counts as progress of the calls that wait for it or behind
// it. Faster frames do not explain a late answer.
const slowFrameDuration = 300 * time.Millisecond

const (
	// maxServerDelay is how long a server may hold a call without a report, and other replies still count as progress.
	maxServerDelay = 30 * time.Second
	// backlogReportInterval limits the reports for one call while its connection has a backlog of replies.
	backlogReportInterval = maxServerDelay / 3
)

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
	// replySequence is that of the latest reply that has begun to arrive, and maxReplySequence the highest one.
	replySequence, maxReplySequence atomic.Uint64
	// These are guarded by clientConnection.mutex. frameStartTime is the first check that has seen seenFrameCount.
	seenFrameCount uint64
	frameStartTime time.Time
}

// recordPrefix precedes the body of a frame. Only the connection's reader calls it.
func (m *replyMeter) recordPrefix(p prefix) {
	if (p.kind != kindReply) && (p.kind != kindError) {
		return
	}
	sequence := p.callID & sequenceMask
	m.replySequence.Store(sequence)
	if sequence > m.maxReplySequence.Load() {
		m.maxReplySequence.Store(sequence)
	}
}

// checkSlowFrame follows the arrival of bytes, and reports whether they belong to a slow frame.
func (m *replyMeter) checkSlowFrame(isEstablished bool) bool {
	frameCount := m.frameCount.Load()
	if (frameCount != m.seenFrameCount) || !isEstablished || m.frameStartTime.IsZero() {
		m.seenFrameCount, m.frameStartTime = frameCount, time.Now()
	}
	return time.Since(m.frameStartTime) >= slowFrameDuration
}

// linkWait is the state of a call that has had link progress. clientConnection.mutex guards it.
//
// A server sends its replies in the order of their completion. So the reply to a call that was sent maxServerDelay
// after startTime proves that the server, and not the link, has delayed this one for as long.
type linkWait struct {
	// startTime is that of the first link progress, or of the latest sign that the request or the server advances.
	startTime time.Time
	// barrierSequence is that of the first call that is sent maxServerDelay after startTime, or 0 until then.
	barrierSequence uint64
}

// restart follows a sign of the call's own progress. w may be nil.
func (w *linkWait) restart() {
	if w != nil {
		*w = linkWait{startTime: time.Now()}
	}
}

// checkLinkWaitLocked reports whether a slow frame on the connection counts as progress of pending.
func (c *clientConnection) checkLinkWaitLocked(pending *Pending) bool {
	if pending.linkWait == nil {
		hasBudget := pending.slowCalls.acquireCall()
		if !hasBudget {
			return false
		}
		pending.linkWait = &linkWait{startTime: time.Now()}
	}
	wait := pending.linkWait
	if (wait.barrierSequence == 0) && (time.Since(wait.startTime) >= maxServerDelay) {
		wait.barrierSequence = c.lastCallID + 1
	}
	isOvertaken := (wait.barrierSequence != 0) && (c.replyMeter.maxReplySequence.Load() >= wait.barrierSequence)
	return !isOvertaken || (c.replyMeter.replySequence.Load() == (pending.id & sequenceMask))
}

// reportLinkProgress calls Request.OnProgress for the calls that a slow frame delays. arrivingCallID names a request
// that the server is receiving, which delays itself and all later ones. It is 0 for a frame from the server.
func (c *clientConnection) reportLinkProgress(arrivingCallID uint64) {
	var callbacks []func()
	c.mutex.Lock()
	for id, pending := range c.calls {
		if (pending.onProgress == nil) || ((id & sequenceMask) < (arrivingCallID & sequenceMask)) {
			continue
		}
		if arrivingCallID != 0 {
			pending.linkWait.restart()
		}
		isProgress := c.checkLinkWaitLocked(pending)
		if isProgress {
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
// receives a report before an answer that follows it. Behind a backlog of replies, it sends one report in each
// backlogReportInterval.
func (c *Call) SendProgress() {
	if !c.AcceptsProgress() {
		return
	}
	age := time.Since(c.arrivalTime)
	if c.hasReplyBacklog() && (age-time.Duration(c.reportAgeNanoseconds.Load()) < backlogReportInterval) {
		return
	}
	c.reportAgeNanoseconds.Store(int64(age))
	c.sendProvisional(protocol.Method_REPORT_PROGRESS, nil, flushAsync)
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
