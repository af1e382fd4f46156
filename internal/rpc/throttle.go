package rpc

import (
	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// The 2 bits below the timeout in a call ID are its admission.LoadClass. A server of v0.1.0 ignores them.
const (
	loadClassShift = timeoutShift - 2
	loadClassMask  = 0b11
)

// SetLoadClass sets the class of the pool's later calls.
func (p *Pool) SetLoadClass(class admission.LoadClass) {
	p.loadClassBits.Store(uint64(class) << loadClassShift)
}

// RunThrottled runs start, which must lead to the call's answer, once the server's admission.Throttle permits it.
// It does not block: start runs at once or on another goroutine. If the caller gives up first, the call fails without
// an effect. resourceIndex separates the queues of one method. A handler calls RunThrottled at most once, and not
// for a call that it delays on purpose.
func (c *Call) RunThrottled(resourceIndex uint32, start func()) {
	c.addToThrottle(resourceIndex, c.getLoadClass())
	if !c.ticket.IsQueued() {
		start()
		return
	}
	server := c.connection.server
	server.throttleCount.Add(1)
	server.goroutines.Go(func() {
		c.ticket.WaitForSlot(c.Context())
		err := c.CheckDeadline()
		if err != nil {
			c.Fail(err)
			return
		}
		start()
	})
}

// RecordLoad is RunThrottled for a call that is never delayed.
func (c *Call) RecordLoad() { c.addToThrottle(0, admission.Unspecified) }

func (c *Call) getLoadClass() admission.LoadClass {
	return admission.LoadClass((c.id >> loadClassShift) & loadClassMask)
}

func (c *Call) addToThrottle(resourceIndex uint32, class admission.LoadClass) {
	// A gateway has the node key too.
	if c.connection.isNode() && (c.getLoadClass() == admission.Unspecified) {
		return
	}
	resourceID := admission.ResourceID(c.method)<<32 | admission.ResourceID(resourceIndex)
	c.ticket = c.connection.server.throttle.AddRequest(c.KeyID(), resourceID, class)
}

// HasClientLoad reports whether a client's call has recently passed RunThrottled or RecordLoad.
func (s *Server) HasClientLoad() bool { return s.throttle.HasActiveKey() }

// isServed reports whether an answer follows the full work of its request.
func isServed(answer Message) bool {
	failure, isFailure := answer.(*protocol.Error)
	return !isFailure || (failure.Code == protocol.Code_NOT_FOUND)
}
