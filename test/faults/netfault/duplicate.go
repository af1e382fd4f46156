package netfault

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

// The layout of docs/internals/formats/wire.md.
const (
	handshakeMagic        = "CPST"
	handshakeHeaderBytes  = 8
	handshakeMessageCount = 2
	frameHeaderBytes      = 20
	methodOffset          = 2
	messageLengthOffset   = 4
	payloadLengthOffset   = 8
	callIDOffset          = 12
	kindRequest           = 1
	kindOneWay            = 2
	kindReply             = 3
	kindError             = 4
	timingFlag            = 1 << 15
)

const maxHeldDuplicateCount = 256

// getBodyBytes returns the length of the message and the payload that follow a frame's header.
func getBodyBytes(header []byte) int {
	messageBytes := binary.BigEndian.Uint32(header[messageLengthOffset:])
	return int(messageBytes) + int(binary.BigEndian.Uint32(header[payloadLengthOffset:]))
}

// frameScanner finds the frames in one direction of a connection.
type frameScanner struct {
	handshakeCount int
	isForeign      bool
	header         []byte
	remainingBytes int
}

func (s *frameScanner) isAtBoundary() bool {
	return s.handshakeCount == handshakeMessageCount && len(s.header) == 0 && s.remainingBytes == 0
}

// scan passes on each frame's header, and then the pieces of its body.
func (s *frameScanner) scan(data []byte, onHeader, onBody func([]byte)) {
	for len(data) > 0 && !s.isForeign {
		count := min(s.remainingBytes, len(data))
		if count > 0 {
			onBody(data[:count])
			data = data[count:]
			s.remainingBytes -= count
			continue
		}
		headerBytes := frameHeaderBytes
		if s.handshakeCount < handshakeMessageCount {
			headerBytes = handshakeHeaderBytes
		}
		count = min(headerBytes-len(s.header), len(data))
		s.header, data = append(s.header, data[:count]...), data[count:]
		if len(s.header) < headerBytes {
			return
		}
		if headerBytes == handshakeHeaderBytes {
			s.handshakeCount++
			s.isForeign, s.remainingBytes = string(s.header[:4]) != handshakeMagic, int(
				binary.BigEndian.Uint16(s.header[6:]),
			)
		} else {
			s.remainingBytes = getBodyBytes(s.header)
			onHeader(s.header)
		}
		s.header = s.header[:0]
	}
}

type duplicate struct {
	frame   []byte
	dueTime time.Time
	// awaitedCallID is 0 once the duplicate may be sent.
	awaitedCallID uint64
}

// duplicator repeats one-way frames and answered requests. It never repeats a refused request:
// a refusal promises that the request has no effect, and neither TCP nor a client would send it again.
type duplicator struct {
	mutex          sync.Mutex
	sent, received frameScanner
	held           []*duplicate
	// copying receives the body of the frame that is being sent.
	copying *duplicate
}

// observeSent returns the duplicates to send after data.
func (d *duplicator) observeSent(data []byte, rule Rule, random simnet.Random) (frames []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.sent.scan(data, func(header []byte) {
		d.copying = nil
		kind := binary.BigEndian.Uint16(header)
		if rule.DuplicateProbability == 0 || kind > kindOneWay || len(d.held) == maxHeldDuplicateCount ||
			random.Float64() >= rule.DuplicateProbability {
			return
		}
		d.copying = &duplicate{
			frame:   slices.Clone(header),
			dueTime: time.Now().Add(time.Duration(math.Pow(random.Float64(), 4) * float64(rule.MaxDuplicateDelay))),
		}
		if kind == kindRequest {
			d.copying.awaitedCallID = binary.BigEndian.Uint64(header[callIDOffset:])
		}
		// The caller ignores the answer to a call that it never made.
		binary.BigEndian.PutUint64(d.copying.frame[callIDOffset:], math.MaxUint64)
		d.held = append(d.held, d.copying)
	}, func(body []byte) {
		if d.copying != nil {
			d.copying.frame = append(d.copying.frame, body...)
		}
	})
	if len(d.held) > 0 && d.sent.isAtBoundary() {
		now := time.Now()
		d.held = slices.DeleteFunc(d.held, func(held *duplicate) bool {
			isDue := held.awaitedCallID == 0 && !now.Before(held.dueTime)
			if isDue {
				frames = append(frames, held.frame...)
			}
			return isDue
		})
	}
	return frames
}

func (d *duplicator) observeReceived(data []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.received.scan(data, func(header []byte) {
		kind := binary.BigEndian.Uint16(header) &^ timingFlag
		callID := binary.BigEndian.Uint64(header[callIDOffset:])
		index := slices.IndexFunc(d.held, func(held *duplicate) bool { return held.awaitedCallID == callID })
		switch {
		case index >= 0 && kind == kindReply:
			d.held[index].awaitedCallID = 0
		case index >= 0 && kind == kindError:
			d.held = slices.Delete(d.held, index, index+1)
		}
	}, func([]byte) {})
}
