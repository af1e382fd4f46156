package rpc

import (
	"errors"
	"io"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
)

// frameReader reads frames from a buffered stream. Each body, even an empty one, must be read or discarded.
// Each method continues where errWouldBlock suspended it. readPrefix may be repeated until readBody has succeeded.
type frameReader struct {
	stream io.Reader
	// onProgress, if set, is called whenever part of a frame's body has arrived and more is due.
	onProgress func()

	// The parts of the current frame, each with the number of bytes that have arrived.
	encodedPrefix    [prefixBytes]byte
	prefixReadCount  int
	message, payload partialBuffer
	discardedBytes   int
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
	return parsePrefix(&r.encodedPrefix)
}

// readBody returns a frame's message and payload, each nil if it is empty.
func (r *frameReader) readBody(p prefix) (message, payload *buffer.Buffer, err error) {
	err = r.fillBuffer(&r.message, p.messageBytes)
	if err == nil {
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
	for {
		readCount, err := r.stream.Read(target.buffer.Bytes[target.readCount:])
		target.readCount += readCount
		if target.readCount == byteCount {
			return nil
		}
		if err != nil {
			return err
		}
		if r.onProgress != nil {
			r.onProgress()
		}
	}
}

func (r *frameReader) discardBody(p prefix) error {
	for {
		chunkBytes := min(p.getBodyBytes()-r.discardedBytes, readBufferBytes)
		_, chunk, err := r.readBody(prefix{payloadBytes: chunkBytes})
		if err != nil {
			return err
		}
		chunk.Release()
		r.discardedBytes += chunkBytes
		if r.discardedBytes == p.getBodyBytes() {
			r.discardedBytes = 0
			return nil
		}
	}
}
