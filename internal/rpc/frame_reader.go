package rpc

import (
	"errors"
	"io"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// frameReader reads frames from a buffered stream. Each body, even an empty one, must be read or discarded.
// Each method continues where errWouldBlock suspended it. readPrefix may be repeated until readBody has succeeded.
type frameReader struct {
	stream io.Reader
	// payloadCipher is nil unless the connection has detached payloads. They are read from socket, below stream.
	payloadCipher *payloadCipher
	socket        *socket
	// onProgress, if set, is called whenever part of a frame's body has arrived and more is due.
	onProgress func()

	// The parts of the current frame, each with the number of bytes that have arrived.
	encodedPrefix    [prefixBytes]byte
	prefixReadCount  int
	message, payload partialBuffer
	discardedBytes   int
	// segmentReadCount bytes of a segment follow the valid bytes of payload.
	segmentReadCount int
}

// partialBuffer is a buffer, possibly nil, whose first readCount bytes are valid.
type partialBuffer struct {
	buffer    *buffer.Buffer
	readCount int
}

func (r *frameReader) readPrefix() (prefix, error) {
	readCount, err := io.ReadFull(r.stream, r.encodedPrefix[r.prefixReadCount:])
	r.prefixReadCount += readCount
	if err != nil {
		return prefix{}, err
	}
	p, err := parsePrefix(&r.encodedPrefix)
	if (err == nil) && p.isDetached && (r.payloadCipher == nil) {
		return p, protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"frame has a detached payload, which the handshake has not selected")
	}
	return p, err
}

// readBody returns a frame's message and payload, each nil if it is empty.
func (r *frameReader) readBody(p prefix) (message, payload *buffer.Buffer, err error) {
	err = r.fillBuffer(&r.message, p.messageBytes)
	if (err == nil) && p.isDetached {
		err = r.readSegments(p)
	} else if err == nil {
		err = r.fillBuffer(&r.payload, p.payloadBytes)
	}
	if errors.Is(err, errWouldBlock) {
		return nil, nil, err
	}
	message = r.message.buffer
	payload = r.payload.buffer
	r.prefixReadCount = 0
	r.message = partialBuffer{}
	r.payload = partialBuffer{}
	if err != nil {
		message.Release()
		payload.Release()
		return nil, nil, err
	}
	return message, payload, nil
}

// fillBuffer reads until target has byteCount bytes.
func (r *frameReader) fillBuffer(target *partialBuffer, byteCount int) error {
	if target.readCount == byteCount {
		return nil
	}
	if target.buffer == nil {
		target.buffer = buffer.Get(byteCount)
	}
	return r.readFully(r.stream, target.buffer.Bytes, &target.readCount)
}

// readFully reads from source into target[*readCount:], which is not empty, and advances readCount.
func (r *frameReader) readFully(source io.Reader, target []byte, readCount *int) error {
	for {
		addedCount, err := source.Read(target[*readCount:])
		*readCount += addedCount
		if *readCount == len(target) {
			return nil
		}
		if err != nil {
			return err
		}
		r.reportProgress()
	}
}

func (r *frameReader) reportProgress() {
	if r.onProgress != nil {
		r.onProgress()
	}
}

// readSegments is fillBuffer for a detached payload. Each segment is opened in place, and the next one overwrites
// its tag.
func (r *frameReader) readSegments(p prefix) error {
	target := &r.payload
	for target.readCount < p.payloadBytes {
		if target.buffer == nil {
			target.buffer = buffer.Get(p.payloadBytes + segmentTagBytes)
			target.buffer.Bytes = target.buffer.Bytes[:p.payloadBytes]
		} else {
			r.reportProgress()
		}
		byteCount := min(p.payloadBytes-target.readCount, segmentBytes)
		segment := target.buffer.Bytes[target.readCount : target.readCount+byteCount+segmentTagBytes]
		err := r.readFully(r.socket, segment, &r.segmentReadCount)
		if err == nil {
			err = r.payloadCipher.openSegment(segment)
		}
		if err != nil {
			return err
		}
		r.segmentReadCount = 0
		target.readCount += byteCount
	}
	return nil
}

// discardBody holds one buffer of readBufferBytes at a time. So it does not verify a detached payload.
func (r *frameReader) discardBody(p prefix) error {
	streamBytes, totalBytes := p.getBodyBytes(), p.getBodyBytes()
	if p.isDetached {
		streamBytes = p.messageBytes
		totalBytes += countSegments(p.payloadBytes) * segmentTagBytes
	}
	for r.discardedBytes < totalBytes {
		source, endBytes := r.stream, streamBytes
		if r.discardedBytes >= streamBytes {
			source, endBytes = r.socket, totalBytes
		}
		chunk := buffer.Get(min(endBytes-r.discardedBytes, readBufferBytes))
		readCount := 0
		err := r.readFully(source, chunk.Bytes, &readCount)
		chunk.Release()
		r.discardedBytes += readCount
		if err != nil {
			return err
		}
	}
	if p.isDetached {
		r.payloadCipher.skipPayload(p.payloadBytes)
	}
	r.discardedBytes = 0
	r.prefixReadCount = 0
	return nil
}
