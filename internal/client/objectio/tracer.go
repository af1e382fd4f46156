package objectio

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/base/tracing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Limits of the slow-request log, since an outage makes every request slow.
const (
	slowLogLinesPerSecond = 1
	slowLogBurst          = 10
)

// tracer holds a client's tracing options and operation counters.
type tracer struct {
	// hook may be nil.
	hook            func(context.Context, Trace)
	sampledFraction float64
	// slowThreshold is not positive if the slow-request log is off.
	slowThreshold  time.Duration
	slowLogLimiter *rate.Limiter
	nodeNames      atomic.Pointer[nodeNames]

	operationCount, failureCount, slowCount atomic.Int64
}

// initialize follows the client's options.
func (t *tracer) initialize(logger *slog.Logger) {
	t.slowLogLimiter = rate.NewLimiter(slowLogLinesPerSecond, slowLogBurst)
	if logger.Handler() == slog.DiscardHandler {
		t.slowThreshold = 0
	}
}

// tracedOperation is an operation in progress. It ends with exactly one call of endOperation.
type tracedOperation struct {
	ctx               context.Context
	name, bucket, key string
	startTime         time.Time
	recorder          tracing.Recorder
	// isSampled means that the hook receives the trace.
	isSampled bool
}

// startOperation returns the context for the operation's steps. The operation is nil if nothing consumes traces.
func (c *Client) startOperation(ctx context.Context, name, bucket, key string) (context.Context, *tracedOperation) {
	isSampled := (c.tracer.hook != nil) && (rand.Float64() < c.tracer.sampledFraction)
	if !isSampled && (c.tracer.slowThreshold <= 0) {
		return ctx, nil
	}
	operation := &tracedOperation{ctx: ctx, name: name, bucket: bucket, key: key, startTime: time.Now()}
	operation.isSampled = isSampled
	return tracing.WithRecorder(ctx, &operation.recorder), operation
}

// endOperation counts an operation, which may be nil, and delivers its trace.
func (c *Client) endOperation(operation *tracedOperation, err error) {
	t := &c.tracer
	t.operationCount.Add(1)
	if isClusterFailure(err) {
		t.failureCount.Add(1)
	}
	c.scheduleActivityReport()
	if operation == nil {
		return
	}
	if (t.slowThreshold > 0) && (operation.recorder.GetLongestWait() >= t.slowThreshold) {
		t.slowCount.Add(1)
		c.logSlowOperation(operation, err)
	}
	if operation.isSampled {
		t.hook(operation.ctx, c.buildTrace(operation, err))
	}
}

func isClusterFailure(err error) bool {
	if (err == nil) || errors.Is(err, context.Canceled) {
		return false
	}
	return errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOutcomeUnknown) || errors.Is(err, ErrUnreadable)
}

func (c *Client) logSlowOperation(operation *tracedOperation, err error) {
	isAllowed := c.tracer.slowLogLimiter.Allow()
	if !isAllowed {
		return
	}
	trace := c.buildTrace(operation, err)
	descriptions := make([]string, len(trace.Stages))
	for index, stage := range trace.Stages {
		descriptions[index] = stage.String()
	}
	c.logger.WarnContext(operation.ctx, "slow request", "operation", trace.Operation, "bucket", trace.Bucket,
		"key", trace.Key, "duration", trace.Duration, "error", err, "stages", strings.Join(descriptions, "; "))
}

func (c *Client) buildTrace(operation *tracedOperation, err error) Trace {
	var stackStorage [8]tracing.Stage
	stages := operation.recorder.AppendStages(stackStorage[:0])
	trace := Trace{
		Operation: operation.name, Bucket: operation.bucket, Key: operation.key, Err: err,
		Duration: time.Since(operation.startTime), Stages: make([]TraceStage, 0, len(stages)+1),
	}
	remainder := trace.Duration
	for _, stage := range stages {
		call := stage.SlowestCall
		trace.Stages = append(trace.Stages, TraceStage{
			Name: stage.Name, Server: c.getNodeName(call.Address), Duration: stage.Duration, StepCount: stage.SpanCount,
			SlowestRequest: RequestTiming{
				Latency: call.Latency, ConnectTime: call.ConnectTime,
				QueueTime: call.QueueTime, ServiceTime: call.ServiceTime, IsAnswered: call.IsAnswered,
			},
		})
		remainder -= stage.Duration
	}
	trace.Stages = append(trace.Stages, TraceStage{Name: "other", Duration: remainder, StepCount: 1})
	return trace
}

// nodeNames indexes one version of the cluster map. It is immutable.
type nodeNames struct {
	epoch          uint64
	namesByAddress map[string]string
}

// getNodeName returns address itself if the cluster map has no node with it.
func (c *Client) getNodeName(address string) string {
	view := c.router.View()
	if (address == "") || (view == nil) {
		return address
	}
	names := c.tracer.nodeNames.Load()
	if (names == nil) || (names.epoch != view.Epoch()) {
		names = &nodeNames{epoch: view.Epoch(), namesByAddress: map[string]string{}}
		for _, node := range view.Nodes() {
			if node.State != protocol.State_STATE_REMOVED {
				names.namesByAddress[node.Address] = node.Name
			}
		}
		c.tracer.nodeNames.Store(names)
	}
	return cmp.Or(names.namesByAddress[address], address)
}
