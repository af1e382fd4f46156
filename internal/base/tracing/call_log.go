package tracing

import (
	"context"
	"sync"
	"time"
)

// Call is the timing of one request to a server.
type Call struct {
	Address string
	// Latency ends with the answer, the cancellation or the loss of the connection.
	Latency time.Duration
	// ConnectTime is the part of Latency before the connection was established.
	ConnectTime time.Duration
	// QueueTime and ServiceTime are the parts of Latency that the server reported, if any.
	QueueTime, ServiceTime time.Duration
	IsAnswered             bool
}

// CallLog keeps the slowest of the calls of one step. It is safe for concurrent use. A nil log discards calls.
type CallLog struct {
	mutex   sync.Mutex
	slowest Call
}

// NewCallLog returns nil if ctx has no recorder.
func NewCallLog(ctx context.Context) *CallLog {
	if ctx.Value(recorderKey{}) == nil {
		return nil
	}
	return &CallLog{}
}

// AddCall records an ended call.
func (l *CallLog) AddCall(call Call) {
	if l == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if call.Latency >= l.slowest.Latency {
		l.slowest = call
	}
}

// GetSlowestCall returns the zero Call if none was added.
func (l *CallLog) GetSlowestCall() Call {
	if l == nil {
		return Call{}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.slowest
}
