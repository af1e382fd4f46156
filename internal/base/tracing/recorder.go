// Package tracing divides the elapsed time of one client operation among its stages and servers.
//
// The operation's context carries a Recorder. Each step, such as the write of one stripe, is a Span. Spans that
// overlap share the elapsed time equally, so the stages add up to the time during which any span was open.
// Spans must therefore not nest. A recorder keeps one Stage per name and server, whatever the number of spans.
//
// Without a recorder in the context, nothing in this package reads the clock or allocates.
package tracing

import (
	"context"
	"sync"
	"time"
)

// A span is attributed wholly to its slowest call if that leaves less than 1/remainderDivisor of the span.
const remainderDivisor = 10

// Stage is the sum of the spans with one name that waited for one server.
type Stage struct {
	Name string
	// Duration is the stage's share of the elapsed time.
	Duration  time.Duration
	SpanCount int
	// SlowestCall is zero for time that was not spent waiting for a server.
	SlowestCall Call
}

// Recorder accumulates the stages of one operation. The zero value is ready for concurrent use.
type Recorder struct {
	mutex  sync.Mutex
	stages []Stage
	// virtualTime advances at 1/openCount of real time. It was last advanced at updateTime.
	virtualTime time.Duration
	updateTime  time.Time
	openCount   int
	longestWait time.Duration
	// stageStorage backs stages for a small put or get.
	stageStorage [6]Stage
}

type recorderKey struct{}

// WithRecorder returns a context whose spans go to recorder.
func WithRecorder(ctx context.Context, recorder *Recorder) context.Context {
	return context.WithValue(ctx, recorderKey{}, recorder)
}

// AppendStages appends the stages to target, in the order in which they first ended.
func (r *Recorder) AppendStages(target []Stage) []Stage {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return append(target, r.stages...)
}

// GetLongestWait returns the elapsed time of the longest span that ended with EndWait.
func (r *Recorder) GetLongestWait() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.longestWait
}

func (r *Recorder) advanceTimeLocked() {
	now := time.Now()
	if r.openCount > 0 {
		r.virtualTime += now.Sub(r.updateTime) / time.Duration(r.openCount)
	}
	r.updateTime = now
}

func (r *Recorder) findStageLocked(name, address string) *Stage {
	for index := range r.stages {
		stage := &r.stages[index]
		if (stage.Name == name) && (stage.SlowestCall.Address == address) {
			return stage
		}
	}
	return nil
}

func (r *Recorder) addToStageLocked(name string, duration time.Duration, call Call) {
	stage := r.findStageLocked(name, call.Address)
	if stage == nil {
		if r.stages == nil {
			r.stages = r.stageStorage[:0]
		}
		r.stages = append(r.stages, Stage{Name: name, Duration: duration, SpanCount: 1, SlowestCall: call})
		return
	}
	stage.Duration += duration
	stage.SpanCount++
	if call.Latency > stage.SlowestCall.Latency {
		stage.SlowestCall = call
	}
}

// Span is one step of an operation. It ends with exactly one call of End or EndWait.
type Span struct {
	// recorder is nil if the operation is not traced.
	recorder         *Recorder
	name             string
	startTime        time.Time
	startVirtualTime time.Duration
}

// StartSpan begins a step of the stage with the given name.
func StartSpan(ctx context.Context, name string) Span {
	r, isTraced := ctx.Value(recorderKey{}).(*Recorder)
	if !isTraced {
		return Span{}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.advanceTimeLocked()
	r.openCount++
	return Span{recorder: r, name: name, startTime: r.updateTime, startVirtualTime: r.virtualTime}
}

// End ends a step whose duration does not depend on the cluster.
func (s Span) End() { s.record(Call{}, false) }

// EndWait ends a step that waited for the cluster. The latency of the slowest of calls, which may be nil, is
// attributed to its server. The remainder, such as a backoff between retries, is attributed to no server.
func (s Span) EndWait(calls *CallLog) { s.record(calls.GetSlowestCall(), true) }

func (s Span) record(slowest Call, isWait bool) {
	r := s.recorder
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.advanceTimeLocked()
	r.openCount--
	elapsed := r.updateTime.Sub(s.startTime)
	if isWait {
		r.longestWait = max(r.longestWait, elapsed)
	}
	share := r.virtualTime - s.startVirtualTime
	if (slowest.Address == "") || (elapsed-slowest.Latency <= elapsed/remainderDivisor) {
		r.addToStageLocked(s.name, share, slowest)
		return
	}
	serverShare := time.Duration(float64(share) * float64(slowest.Latency) / float64(elapsed))
	r.addToStageLocked(s.name, serverShare, slowest)
	r.addToStageLocked(s.name, share-serverShare, Call{})
}
