package metadata

import (
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/internal/metadata/rangeguard"
)

// firstOpen answers a lookupCall once both its confirmation round and the copy of its new read session have ended.
type firstOpen struct {
	call          *lookupCall
	finishedCount atomic.Int32
	copyErr       error
}

// mayBeFirstOpen reports whether the call should read its row before the round, so that startFirstOpen can take it.
func (c *lookupCall) mayBeFirstOpen() bool {
	l := &c.lookups[0]
	return !c.isForwarded && (l.err == nil) && c.server.rangeGuard.MayBeFirstOpen(l.request)
}

// startFirstOpen follows the read of the row. If it returns false, it has done nothing.
func (c *lookupCall) startFirstOpen() (isStarted bool) {
	// The row may then show one version although a session holds a deleted one.
	if c.provisionalRead.machine.GetStats().MayLackRemovals {
		return false
	}
	l := &c.lookups[0]
	open := &firstOpen{call: c}
	guarded := rangeguard.Lookup{Request: l.request, Response: l.response, Err: l.err}
	isStarted = c.server.rangeGuard.StartFirstOpen(guarded, open.finishCopy)
	if isStarted {
		c.startProvisionalRound(open.finishRound)
	}
	return isStarted
}

func (o *firstOpen) finishCopy(err error) {
	o.copyErr = err
	o.finishStep()
}

func (o *firstOpen) finishRound(err error) {
	err = o.call.checkProvisionalRound(err)
	if err != nil {
		// The redirect does not wait for the copy. This step stays unfinished, so finishStep sends no second reply.
		o.call.call.Fail(err)
		return
	}
	o.finishStep()
}

func (o *firstOpen) finishStep() {
	const stepCount = 2
	finishedCount := o.finishedCount.Add(1)
	if finishedCount < stepCount {
		return
	}
	if o.copyErr != nil {
		o.call.call.Fail(o.copyErr)
		return
	}
	o.call.sendResults()
}
