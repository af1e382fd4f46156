package rpc

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/base/tracing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Pending is a started call.
type Pending struct {
	frame         frame
	method        protocol.Method
	isBackground  bool
	skipsPings    bool
	isEmbeddable  bool
	isCancellable bool
	response      Message
	done          func(payload *buffer.Buffer, err error)
	events        chan<- struct{}
	connection    *clientConnection
	id            uint64
	connectDelay  time.Duration
	// linkWait is nil until slowCalls has counted the call. It is guarded by clientConnection.mutex.
	linkWait *linkWait
	// slowCalls, onProgress and onProvisional may be nil.
	slowCalls     *SlowCallBudget
	onProgress    func()
	onProvisional func(message []byte)
	// startTime is set only with callLog.
	callLog   *tracing.CallLog
	startTime time.Time

	// mutex is held while the call ends, so that Cancel waits for a concurrent use of response.
	mutex   sync.Mutex
	isDone  atomic.Bool
	payload *buffer.Buffer
	err     error
}

// Cancel ends the call, unless it has ended. Afterwards the pool no longer touches its Payload or Response.
// It does not wait for the network, and without Request.IsCancellable does not stop a server that has the request.
func (p *Pending) Cancel() { p.abort(context.Canceled) }

// IsDone reports whether the call has ended.
func (p *Pending) IsDone() bool { return p.isDone.Load() }

// Result returns the outcome of an ended call begun by StartWithEvents. The caller releases the payload.
func (p *Pending) Result() (*buffer.Buffer, error) { return p.payload, p.err }

func (p *Pending) abort(cause error) {
	if p.IsDone() {
		return
	}
	c := p.connection
	c.takeCall(p.id, false)
	if c.isAwaitingSlot.Load() {
		cause = fmt.Errorf("%w while the connection waited for a descriptor: %s", cause, describeDescriptorLimit())
	}
	var notifiesServer bool
	isEnded := p.end(nil, func(mayHaveArrived bool) error {
		notifiesServer = p.isCancellable && mayHaveArrived
		return newTransportError(c.peer.address, p.method, mayHaveArrived, cause)
	})
	if notifiesServer {
		c.sendCancellation(p.id)
	}
	if isEnded {
		p.deliverAsync()
	}
}

// end withdraws the request and records the error that getError returns. It returns false if the call had ended.
// timing is nil unless the server answered.
func (p *Pending) end(timing *serverTiming, getError func(mayHaveArrived bool) error) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.IsDone() {
		return false
	}
	p.err = getError(p.connection.sender.withdraw(&p.frame))
	p.logCall(timing)
	p.isDone.Store(true)
	return true
}

// complete ends the call with the server's answer, and takes ownership of payload.
func (p *Pending) complete(answer prefix, message []byte, payload *buffer.Buffer) {
	message, timing := splitTiming(answer, message)
	isEnded := p.end(&timing, func(bool) error {
		if answer.kind == kindError {
			return decodeError(message)
		}
		if p.response != nil {
			err := p.response.UnmarshalVT(message)
			if err != nil {
				return protocol.Errorf(
					protocol.Code_INTERNAL, "malformed %s reply from %s: %v", p.method, p.connection.peer.address, err,
				)
			}
		}
		p.payload, payload = payload, nil
		return nil
	})
	payload.Release()
	if isEnded {
		p.deliver()
	}
}

func decodeError(message []byte) error {
	result := new(protocol.Error)
	err := result.UnmarshalVT(message)
	if err != nil {
		return protocol.Errorf(protocol.Code_INTERNAL, "malformed error reply: %v", err)
	}
	return result
}

func (p *Pending) deliver() {
	if p.done != nil {
		p.done(p.payload, p.err)
	} else {
		async.Notify(p.events)
	}
}

// deliverAsync keeps done off the stack of a caller that may hold a lock.
func (p *Pending) deliverAsync() {
	if p.done != nil {
		go p.deliver()
	} else {
		p.deliver()
	}
}

// GetConnectDelay returns the expected wait for the call's connection, or 0 if that was open when the call started.
func (p *Pending) GetConnectDelay() time.Duration { return p.connectDelay }
