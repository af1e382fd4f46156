package rpc

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/tracing"
)

const (
	// timingFlag, in the kind of an answer, means that its message ends with timingBytes of serverTiming.
	// Only a client that set Handshake.accepts_timing receives it.
	timingFlag  = 0x8000
	timingBytes = 8
)

// serverTiming divides the time from the arrival of a request's prefix to its answer.
type serverTiming struct{ queueTime, serviceTime time.Duration }

func (t serverTiming) encode(encoded []byte) {
	binary.BigEndian.PutUint32(encoded, uint32(min(t.queueTime.Microseconds(), math.MaxUint32)))
	binary.BigEndian.PutUint32(encoded[4:], uint32(min(t.serviceTime.Microseconds(), math.MaxUint32)))
}

// splitTiming separates the protobuf message of a frame with the valid prefix p from its timing, if it has any.
func splitTiming(p prefix, message []byte) ([]byte, serverTiming) {
	if !p.hasTiming {
		return message, serverTiming{}
	}
	offset := len(message) - timingBytes
	return message[:offset], serverTiming{
		queueTime:   time.Duration(binary.BigEndian.Uint32(message[offset:])) * time.Microsecond,
		serviceTime: time.Duration(binary.BigEndian.Uint32(message[offset+4:])) * time.Microsecond,
	}
}

// RecordDequeue makes the answer report all time so far as queue time. It may be called at any time.
func (c *Call) RecordDequeue() { c.queueNanoseconds.Store(int64(time.Since(c.arrivalTime))) }

func (c *Call) measureTiming() serverTiming {
	queueTime := time.Duration(c.queueNanoseconds.Load())
	return serverTiming{queueTime: queueTime, serviceTime: time.Since(c.arrivalTime) - queueTime}
}

// logCall adds the ending call to its Request.CallLog. timing is nil unless the server answered.
func (p *Pending) logCall(timing *serverTiming) {
	if p.callLog == nil {
		return
	}
	call := tracing.Call{Address: p.connection.peer.address, Latency: time.Since(p.startTime)}
	call.ConnectTime = call.Latency
	establishedAt := p.connection.establishedAt.Load()
	if establishedAt != nil {
		call.ConnectTime = min(max(establishedAt.Sub(p.startTime), 0), call.Latency)
	}
	if timing != nil {
		call.IsAnswered = true
		call.QueueTime = timing.queueTime
		call.ServiceTime = timing.serviceTime
	}
	p.callLog.AddCall(call)
}
