package objectio

import (
	"context"
	"fmt"
	"time"
)

// DefaultSlowRequestThreshold is the default of WithSlowRequestThreshold.
const DefaultSlowRequestThreshold = time.Second

// Trace says where the time of one operation on a key went.
type Trace struct {
	// Operation is "put", "get", "stat", "delete", "stage", "commit", "stage_part" or "complete_upload".
	Operation, Bucket, Key string
	// Duration of a get lasts until its Reader is closed.
	Duration time.Duration
	Err      error
	// Stages add up to Duration. There is one for each name and server, whatever the size of the object.
	Stages []TraceStage
}

// TraceStage is the time that an operation spent in one kind of step, waiting for one server or for none.
// docs/operations/monitoring.md lists the names.
type TraceStage struct {
	Name string
	// Server is the name of the node that the steps waited for longest. It is empty for time spent in the client.
	Server string
	// Duration is the stage's share of Trace.Duration. Concurrent steps share the elapsed time equally.
	Duration  time.Duration
	StepCount int
	// SlowestRequest is zero if Server is empty.
	SlowestRequest RequestTiming
}

// RequestTiming divides the latency of one request to a server. What remains of Latency was spent in the network,
// or in a socket buffer while either process was busy or paused.
type RequestTiming struct {
	Latency time.Duration
	// ConnectTime is the wait for a new connection.
	ConnectTime time.Duration
	// QueueTime and ServiceTime are reported by the server.
	QueueTime, ServiceTime time.Duration
	// IsAnswered is false if the client stopped waiting, usually because another server answered in its place.
	IsAnswered bool
}

// String describes the stage on one line.
func (s TraceStage) String() string {
	if s.Server == "" {
		return fmt.Sprintf("%s: %s", s.Name, formatMilliseconds(s.Duration))
	}
	return fmt.Sprintf("%s on %s: %s (%s)", s.Name, s.Server, formatMilliseconds(s.Duration), s.SlowestRequest)
}

// String describes the request on one line.
func (t RequestTiming) String() string {
	if !t.IsAnswered {
		return "no answer after " + formatMilliseconds(t.Latency)
	}
	return fmt.Sprintf("connect %s, queue %s, service %s, transit %s", formatMilliseconds(t.ConnectTime),
		formatMilliseconds(t.QueueTime), formatMilliseconds(t.ServiceTime), formatMilliseconds(t.GetTransitTime()))
}

// GetTransitTime returns the part of Latency that the other fields do not account for.
func (t RequestTiming) GetTransitTime() time.Duration {
	return max(t.Latency-t.ConnectTime-t.QueueTime-t.ServiceTime, 0)
}

func formatMilliseconds(duration time.Duration) string {
	return fmt.Sprintf("%.2f ms", float64(duration)/float64(time.Millisecond))
}

// WithTraceHook passes hook the context and the trace of each operation that Trace.Operation lists, when it ends.
// hook runs on the caller's goroutine, so it must be safe for concurrent use. It may retain the trace.
func WithTraceHook(hook func(ctx context.Context, trace Trace)) Option {
	return func(c *Client) { c.tracer.hook = hook }
}

// WithTraceSampling limits the trace hook, and its cost, to a random fraction of the operations. The default is 1.
func WithTraceSampling(fraction float64) Option {
	return func(c *Client) { c.tracer.sampledFraction = fraction }
}

// WithSlowRequestThreshold makes the logger of WithLogger receive the trace of an operation in which one step waited
// for the cluster for at least threshold. A long transfer or a slow source alone does not count. 0 turns the log off.
func WithSlowRequestThreshold(threshold time.Duration) Option {
	return func(c *Client) { c.tracer.slowThreshold = threshold }
}

// Stats holds a client's counters since New.
type Stats struct {
	// OperationCount counts the ended operations that WithTraceHook describes.
	OperationCount int64
	// FailureCount counts those that ended with ErrUnavailable, ErrOutcomeUnknown or ErrUnreadable,
	// unless the caller cancelled them.
	FailureCount int64
	// SlowCount counts those that qualified for the slow-request log, even beyond its rate limit.
	SlowCount int64
	// HedgeCount counts the fragment requests that were so slow that another server was asked too.
	HedgeCount int64
	// RetryCount counts the failed tries of requests to a metadata leader that were to be repeated.
	RetryCount int64
	// DialCount counts the attempts to open a connection.
	DialCount int64
}

// GetStats returns the client's counters.
func (c *Client) GetStats() Stats {
	return Stats{
		OperationCount: c.tracer.operationCount.Load(),
		FailureCount:   c.tracer.failureCount.Load(),
		SlowCount:      c.tracer.slowCount.Load(),
		HedgeCount:     c.transfer.GetHedgeCount(),
		RetryCount:     c.router.GetRetryCount(),
		DialCount:      c.router.Pool().GetDialCount(),
	}
}
