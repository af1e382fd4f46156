package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Access is the class of keys that may call a method.
type Access int

// The access classes.
const (
	// AccessKey admits any authenticated key; the handler checks its grants.
	AccessKey Access = iota
	// AccessAdmin admits administrator keys and nodes.
	AccessAdmin
	// AccessNode admits nodes only.
	AccessNode
)

const (
	// smallReplyBytes is the size up to which a reply is always queued, since its request was charged as much.
	smallReplyBytes = requestOverheadBytes
	maxErrorBytes   = 3 << 10
)

type handler struct {
	access   Access
	dispatch func(call *Call, message []byte)
}

type messagePointer[T any] interface {
	*T
	Message
}

// HandleAsync registers a handler that runs on a goroutine that may read many connections. It must not block,
// and call must be answered exactly once, from any goroutine, even if the request is one-way.
// A method may be registered, or replaced, while the server is serving.
func HandleAsync[T any, Pointer messagePointer[T]](
	s *Server, method protocol.Method, access Access, handle func(call *Call, request *T),
) {
	s.handlers[method].Store(&handler{access: access, dispatch: func(call *Call, message []byte) {
		request := new(T)
		err := call.decodeRequest(Pointer(request), message)
		if err != nil {
			call.Fail(protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "malformed %s request: %v", method, err))
			return
		}
		err = cmp.Or(call.connection.checkBucketLayout(Pointer(request)), s.filterRequest(Pointer(request)))
		if err != nil {
			call.Fail(err)
			return
		}
		handle(call, request)
	}})
}

// Handle registers a handler that runs on its own goroutine and whose results answer the call. ctx ends with the
// connection.
func Handle[T any, Pointer messagePointer[T]](
	s *Server, method protocol.Method, access Access,
	handle func(ctx context.Context, call *Call, request *T) (Message, error),
) {
	HandleAsync[T, Pointer](s, method, access, func(call *Call, request *T) {
		s.startHandler(call, func() (Message, error) { return handle(call.Context(), call, request) })
	})
}

// startHandler answers call with the results of handle, on a new goroutine.
func (s *Server) startHandler(call *Call, handle func() (Message, error)) {
	s.goroutines.Go(func() {
		async.GrowStack()
		response, err := handle()
		if err != nil {
			call.Fail(err)
		} else {
			call.Reply(response)
		}
	})
}

func (s *Server) findHandler(method protocol.Method, keyID string) (*handler, error) {
	filter := s.methodFilter.Load()
	if filter != nil {
		err := (*filter)(method)
		if err != nil {
			return nil, err
		}
	}
	var h *handler
	if method < methodCount {
		h = s.handlers[method].Load()
	}
	switch {
	case h == nil:
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "this server does not serve method %s now", method)
	case h.access == AccessKey || keyID == protocol.NodeKeyID:
		return h, nil
	case h.access == AccessNode:
		return nil, protocol.Errorf(
			protocol.Code_PERMISSION_DENIED, "method %s is reserved for nodes, but the caller has access key %q",
			method, keyID,
		)
	case s.options.IsAdmin == nil || !s.options.IsAdmin(keyID):
		return nil, protocol.Errorf(
			protocol.Code_PERMISSION_DENIED, "method %s requires an administrator key, which %q is not", method, keyID,
		)
	}
	return h, nil
}

// Call is a request that awaits its answer. None of its methods blocks.
type Call struct {
	connection *serverConnection
	id         uint64
	payload    *buffer.Buffer
	budget     *atomic.Int64
	costBytes  int64
	isOneWay   bool
	isAnswered atomic.Bool
	reply      frame
	// arrivalTime is that of the request's prefix.
	arrivalTime      time.Time
	queueNanoseconds atomic.Int64
	// reportAgeNanoseconds is the time from arrivalTime to the latest progress report, or 0.
	reportAgeNanoseconds atomic.Int64
	// deadline is zero if the caller sent no timeout.
	deadline time.Time
}

func (c *Call) decodeRequest(request Message, encoded []byte) error {
	if !c.connection.isNode() {
		err := checkExpansion(request, encoded)
		if err != nil {
			return err
		}
	}
	return request.UnmarshalVT(encoded)
}

// KeyID returns the caller's authenticated key.
func (c *Call) KeyID() string { return c.connection.keyID }

// Context ends when the connection closes.
func (c *Call) Context() context.Context { return c.connection.ctx }

// Payload returns the request's payload, which is never nil and is valid until the call is answered.
func (c *Call) Payload() *buffer.Buffer {
	if c.payload == nil {
		c.payload = buffer.Wrap(nil)
	}
	return c.payload
}

// TakePayload is Payload for a caller that releases the payload itself, possibly after the call has been answered.
func (c *Call) TakePayload() *buffer.Buffer {
	payload := c.Payload()
	c.payload = nil
	return payload
}

// Reply answers with a message, which may be nil and is encoded before Reply returns.
func (c *Call) Reply(message Message) { c.answer(kindReply, message, nil) }

// ReplyPayload answers with a message and a payload, whose ownership passes to the server.
//
// If the caller has too many unread replies, any reply above 4 KiB is replaced by OVERLOADED,
// so only a request without a lasting effect may have one.
func (c *Call) ReplyPayload(message Message, payload *buffer.Buffer) {
	if payload == c.payload {
		c.payload = nil
	}
	c.answer(kindReply, message, payload)
}

// Fail answers with err's text and the code and routing hints of the protocol.Error in its chain.
// Without one, the code is OUTCOME_UNKNOWN for a context error and otherwise INTERNAL.
func (c *Call) Fail(err error) { c.answer(kindError, ConvertError(err), nil) }

// ConvertError returns the message with which Fail reports err.
func ConvertError(err error) *protocol.Error {
	result := &protocol.Error{Message: err.Error()}
	if len(result.Message) > maxErrorBytes {
		result.Message = result.Message[:maxErrorBytes]
	}
	cause, hasCode := errors.AsType[*protocol.Error](err)
	if hasCode {
		result.Code = cause.Code
		result.LeaderNodeId = cause.LeaderNodeId
		result.Route = cause.Route
		result.LeadershipClaim = cause.LeadershipClaim
		result.SuggestsClaims = cause.SuggestsClaims
		result.IsClusterUnformed = cause.IsClusterUnformed
		result.IsGenesisMismatch = cause.IsGenesisMismatch
		result.ClockReading = cause.ClockReading
		result.RefusingDiskId = cause.RefusingDiskId
	} else if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		result.Code = protocol.Code_OUTCOME_UNKNOWN
	}
	return result
}

func (c *Call) answer(kind frameKind, message Message, payload *buffer.Buffer) {
	wasAnswered := c.isAnswered.Swap(true)
	if wasAnswered {
		panic(fmt.Sprintf("rpc: call %d was answered twice", c.id))
	}
	if c.isOneWay {
		payload.Release()
		c.reply.release()
		c.finish()
		return
	}
	err := c.encodeReply(kind, message, payload)
	if err != nil {
		c.reply.release()
		// An error message is within every limit.
		_ = c.encodeReply(kindError, ConvertError(err), nil)
	}
	openCallCount := c.finish()
	mode := flushAsync
	if openCallCount > 0 {
		mode = flushBatched
	} else if c.reply.costBytes <= smallReplyBytes {
		mode = flushInline // No other reply can share the write, and waking a goroutine costs as much.
	}
	c.connection.send(&c.reply, mode)
}

func (c *Call) encodeReply(kind frameKind, message Message, payload *buffer.Buffer) error {
	c.reply.ownedPayload = payload
	p := prefix{kind: kind, callID: c.id, hasTiming: c.connection.acceptsTiming}
	err := c.reply.encode(p, message, [][]byte{payload.GetBytes()}, false)
	if err != nil {
		return protocol.Errorf(protocol.Code_INTERNAL, "cannot send the reply: %v", err)
	}
	if p.hasTiming {
		c.reply.setTiming(c.measureTiming())
	}
	c.reply.costBytes += cap(payload.GetBytes())
	server := c.connection.server
	queuedBytes := c.connection.sender.queuedBytes.Load()
	if c.reply.costBytes > smallReplyBytes &&
		!server.hasRoom(queuedBytes, server.replyBytes.Load(), int64(c.reply.costBytes)) {
		server.overloadCount.Add(1)
		return protocol.Errorf(protocol.Code_OVERLOADED,
			"server is overloaded: unread replies hold %d bytes, %d of them on this connection",
			server.replyBytes.Load(), queuedBytes)
	}
	return nil
}

// finish frees the request and returns the number of calls still open on its connection.
func (c *Call) finish() int64 {
	c.payload.Release()
	c.payload = nil
	if c.budget != nil {
		c.addCharge(-c.costBytes)
	}
	return c.connection.callCount.Add(-1)
}
