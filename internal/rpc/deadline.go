package rpc

import (
	"context"
	"math"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// timeoutShift is the position of a call's timeout in its call ID. The timeout is in milliseconds and relative,
// so that it needs no common clock. 0 means none.
const timeoutShift = 48

// encodeTimeout returns the upper bits of the ID of a call with the given deadline, which may be zero.
func encodeTimeout(deadline time.Time) uint64 {
	if deadline.IsZero() {
		return 0
	}
	// Rounding up keeps the server's deadline after the caller's.
	timeoutMs := max(time.Until(deadline).Milliseconds(), 0) + 1
	if timeoutMs > math.MaxUint16 {
		return 0
	}
	return uint64(timeoutMs) << timeoutShift
}

// decodeDeadline returns the deadline of a call that arrived at arrivalTime, or the zero time.
func decodeDeadline(callID uint64, arrivalTime time.Time) time.Time {
	timeoutMs := callID >> timeoutShift
	if timeoutMs == 0 {
		return time.Time{}
	}
	return arrivalTime.Add(time.Duration(timeoutMs) * time.Millisecond)
}

// GetDeadline returns the time at which the caller stops waiting, or the zero time.
func (c *Call) GetDeadline() time.Time { return c.deadline }

// LimitToDeadline returns a context that also ends when the caller stops waiting. Context outlives that.
func (c *Call) LimitToDeadline(ctx context.Context) (context.Context, context.CancelFunc) {
	if c.deadline.IsZero() {
		return context.WithCancel(ctx)
	}
	return context.WithDeadline(ctx, c.deadline)
}

// CheckDeadline returns an error that implies no effect if the caller no longer waits for the answer, because its
// timeout has passed or its connection has closed. A handler calls it when the request leaves a queue,
// so it includes RecordDequeue.
func (c *Call) CheckDeadline() error {
	c.RecordDequeue()
	if c.Context().Err() != nil {
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "the connection closed while the request was queued")
	}
	if c.deadline.IsZero() || (time.Until(c.deadline) > 0) {
		return nil
	}
	c.connection.server.expiryCount.Add(1)
	return protocol.Errorf(protocol.Code_OVERLOADED, "the caller's timeout passed while the request was queued")
}
