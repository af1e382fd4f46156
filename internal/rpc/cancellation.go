package rpc

import (
	"context"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// HandleCancellable is Handle for a read-only request that may wait for long. ctx also ends once the caller has
// cancelled a call with Request.IsCancellable.
func HandleCancellable[T any, Pointer messagePointer[T]](
	s *Server, method protocol.Method, access Access,
	handle func(ctx context.Context, call *Call, request *T) (Message, error),
) {
	HandleAsync[T, Pointer](s, method, access, func(call *Call, request *T) {
		// This precedes the next frame, which may be the cancellation.
		ctx, cancel := context.WithCancel(call.Context())
		calls := &call.connection.cancellableCalls
		calls.addCall(call.id, cancel)
		s.startHandler(call, func() (Message, error) {
			defer cancel()
			defer calls.cancelCall(call.id)
			return handle(ctx, call, request)
		})
	})
}

// cancellableCalls holds the open calls of HandleCancellable on one connection. The zero value is empty.
type cancellableCalls struct {
	// cancelsByID maps a call ID to its context.CancelFunc.
	cancelsByID sync.Map
}

func (c *cancellableCalls) addCall(callID uint64, cancel context.CancelFunc) {
	c.cancelsByID.Store(callID, cancel)
}

// cancelCall ignores an unknown callID, since the call may have been answered.
func (c *cancellableCalls) cancelCall(callID uint64) {
	cancel, isOpen := c.cancelsByID.LoadAndDelete(callID)
	if isOpen {
		cancel.(context.CancelFunc)()
	}
}

// sendCancellation follows a request that the server may have received. A server of v0.5.0 ignores it.
func (c *clientConnection) sendCancellation(callID uint64) {
	f := new(frame)
	// A frame without a body is within every limit.
	_ = f.encode(prefix{kind: kindOneWay, method: protocol.Method_CANCEL_CALL, callID: callID}, nil, nil, true)
	c.sender.send(f, flushAsync)
}
