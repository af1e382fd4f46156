package rpc

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

type frameKind uint16

const (
	kindRequest frameKind = iota + 1
	kindOneWay
	kindReply
	kindError
	kindPing
	kindPong
	// kindClose carries the Error for which the server is about to close the connection.
	kindClose
	// kindProvisional precedes the answer to a call. Only a client that asked for it receives one.
	kindProvisional
)

const (
	prefixBytes = 20
	// copiedPayloadBytes is the size up to which copying a payload is cheaper than tracking it.
	copiedPayloadBytes = 2 << 10
	// frameOverheadBytes approximates the memory of a queued frame beyond its contents.
	frameOverheadBytes = 768
)

// detachedFlag, in the kind of a frame, means that its payload is outside the TLS records: see payload_cipher.go.
const detachedFlag = 0x4000

// prefix is the fixed-size start of a frame.
type prefix struct {
	kind         frameKind
	method       protocol.Method
	messageBytes int
	payloadBytes int
	callID       uint64
	// hasTiming is timingFlag. messageBytes then includes timingBytes.
	hasTiming bool
	// isDetached is detachedFlag. Only frame.detachPayload encodes it, since a frame may precede the handshake.
	isDetached bool
}

func (p *prefix) encode(encoded []byte) {
	kind := uint16(p.kind)
	if p.hasTiming {
		kind |= timingFlag
	}
	binary.BigEndian.PutUint16(encoded, kind)
	binary.BigEndian.PutUint16(encoded[2:], uint16(p.method))
	binary.BigEndian.PutUint32(encoded[4:], uint32(p.messageBytes))
	binary.BigEndian.PutUint32(encoded[8:], uint32(p.payloadBytes))
	binary.BigEndian.PutUint64(encoded[12:], p.callID)
}

func parsePrefix(encoded *[prefixBytes]byte) (prefix, error) {
	kind := binary.BigEndian.Uint16(encoded[:])
	p := prefix{
		kind:         frameKind(kind &^ (timingFlag | detachedFlag)),
		isDetached:   (kind & detachedFlag) != 0,
		hasTiming:    (kind & timingFlag) != 0,
		method:       protocol.Method(binary.BigEndian.Uint16(encoded[2:])),
		messageBytes: int(binary.BigEndian.Uint32(encoded[4:])),
		payloadBytes: int(binary.BigEndian.Uint32(encoded[8:])),
		callID:       binary.BigEndian.Uint64(encoded[12:]),
	}
	return p, p.validate()
}

func (p *prefix) validate() error {
	messageLimit := uint(MaxMessageBytes)
	if (p.kind == kindReply) || carriesClusterMap(p.method) {
		messageLimit = MaxReplyBytes
	}
	isAnswer := (p.kind == kindReply) || (p.kind == kindError)
	switch {
	case p.kind < kindRequest || p.kind > kindProvisional:
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "frame has unknown kind %d", p.kind)
	case p.hasTiming && (!isAnswer || (p.messageBytes < timingBytes)):
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"frame of kind %d with a message of %d bytes cannot carry timing", p.kind, p.messageBytes)
	case uint(p.messageBytes) > messageLimit:
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"frame has a message of %d bytes, the limit is %d", p.messageBytes, messageLimit)
	case uint(p.payloadBytes) > MaxPayloadBytes:
		return protocol.Errorf(
			protocol.Code_INVALID_ARGUMENT, "frame has a payload of %d bytes, the limit is %d", p.payloadBytes,
			MaxPayloadBytes,
		)
	case (p.kind == kindPing || p.kind == kindPong) && p.getBodyBytes() > 0:
		return protocol.Errorf(
			protocol.Code_INVALID_ARGUMENT, "ping or pong frame has a body of %d bytes, expected none",
			p.getBodyBytes(),
		)
	}
	return nil
}

// carriesClusterMap reports whether a request of method may have a complete map. Only nodes may send those, and the
// body of a refused request is not buffered.
func carriesClusterMap(method protocol.Method) bool {
	return (method == protocol.Method_INSTALL_MAP) || (method == protocol.Method_ACCEPT_BALLOT) ||
		(method == protocol.Method_DECIDE_BALLOT)
}

func (p *prefix) getBodyBytes() int { return p.messageBytes + p.payloadBytes }

// frame is an outgoing frame. Once it is queued, sender.ioMutex guards its contents.
type frame struct {
	next *frame
	// head holds the prefix, the message and a copied payload. It is nil once the frame is written or dropped.
	head *buffer.Buffer
	// pieces are the bytes that remain to be written; they refer to head, ownedPayload or the caller's memory.
	pieces       [][]byte
	pieceStorage [3][]byte
	ownedPayload *buffer.Buffer
	// file, if set, is a reply's payload. It follows pieces.
	file *FileRange
	// detachedBytes, at the end of pieces and file, remain to be written in segments.
	detachedBytes int
	// costBytes is the memory charged to the sender's queue.
	costBytes int
	isStarted bool
	// isWritten means that the last byte was handed to the connection, so the peer may act on the frame.
	isWritten atomic.Bool
}

// encode fills the frame. Unless mustCopy is set, it may keep referring to payload's memory.
func (f *frame) encode(p prefix, message Message, payload [][]byte, mustCopy bool) error {
	if message != nil {
		p.messageBytes = message.SizeVT()
	}
	protobufEnd := prefixBytes + p.messageBytes
	if p.hasTiming {
		p.messageBytes += timingBytes
	}
	for _, piece := range payload {
		p.payloadBytes += len(piece)
	}
	mustCopy = mustCopy || (p.payloadBytes <= copiedPayloadBytes && f.file == nil)
	fileBytes := f.getFileBytes()
	p.payloadBytes += fileBytes
	err := p.validate()
	if err != nil {
		return err
	}
	offset := prefixBytes + p.messageBytes
	headBytes := offset
	if mustCopy {
		headBytes += p.payloadBytes
	}
	f.head = buffer.Get(headBytes)
	p.encode(f.head.Bytes)
	if protobufEnd > prefixBytes {
		_, err := message.MarshalToSizedBufferVT(f.head.Bytes[prefixBytes:protobufEnd])
		if err != nil {
			f.release()
			return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "encode %s message: %v", p.method, err)
		}
	}
	f.costBytes = headBytes + frameOverheadBytes + fileBytes
	f.pieces = append(f.pieceStorage[:0], f.head.Bytes)
	for _, piece := range payload {
		if mustCopy {
			offset += copy(f.head.Bytes[offset:], piece)
		} else if len(piece) > 0 {
			f.pieces = append(f.pieces, piece)
		}
	}
	return nil
}

// newControlFrame returns a frame that belongs to no call.
func newControlFrame(kind frameKind, message Message) *frame {
	f := new(frame)
	err := f.encode(prefix{kind: kind}, message, nil, true)
	if err != nil {
		panic(err)
	}
	return f
}

func (f *frame) setCallID(callID uint64) { binary.BigEndian.PutUint64(f.head.Bytes[12:], callID) }

// setTiming completes a frame that was encoded with prefix.hasTiming.
func (f *frame) setTiming(timing serverTiming) {
	messageEnd := prefixBytes + binary.BigEndian.Uint32(f.head.Bytes[4:])
	timing.encode(f.head.Bytes[messageEnd-timingBytes:])
}

func (f *frame) getFileBytes() int {
	if f.file == nil {
		return 0
	}
	return int(f.file.Length)
}

func (f *frame) getRemainingBytes() int {
	byteCount := 0
	for _, piece := range f.pieces {
		byteCount += len(piece)
	}
	return byteCount
}

// detachPayload adapts a frame that has not been started to a connection with detached payloads.
func (f *frame) detachPayload() {
	if f.head == nil {
		return
	}
	payloadBytes := int(binary.BigEndian.Uint32(f.head.Bytes[8:]))
	if (payloadBytes >= minDetachedBytes) || (f.file != nil) {
		f.detachedBytes = payloadBytes
		binary.BigEndian.PutUint16(f.head.Bytes, binary.BigEndian.Uint16(f.head.Bytes)|detachedFlag)
	}
}

// getAttachedBytes returns the number of remaining bytes that precede the detached payload, if there is one.
func (f *frame) getAttachedBytes() int {
	return f.getRemainingBytes() + f.getFileBytes() - f.detachedBytes
}

// copyPieces fills target from the start of pieces.
func (f *frame) copyPieces(target []byte) {
	for _, piece := range f.pieces {
		target = target[copy(target, piece):]
	}
}

// copyRemainder ends the frame's use of the caller's memory.
func (f *frame) copyRemainder() {
	remainder := buffer.Get(f.getRemainingBytes())
	f.copyPieces(remainder.Bytes)
	detachedBytes := f.detachedBytes
	f.release()
	f.detachedBytes = detachedBytes
	f.head = remainder
	f.pieces = append(f.pieceStorage[:0], remainder.Bytes)
}

func (f *frame) release() {
	f.head.Release()
	f.ownedPayload.Release()
	if f.file != nil {
		f.file.Release()
		f.file = nil
	}
	f.head = nil
	f.ownedPayload = nil
	f.pieces = nil
	f.detachedBytes = 0
	f.pieceStorage = [3][]byte{}
}
