package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	objectBytes  = 64 << 10
	messageBytes = 200
	// discardBufferBytes is small enough for the CPU's cache.
	discardBufferBytes = 256 << 10
	// headerBytes holds the body's and the reply's length as big-endian uint32, and 1 if a quorum round is needed.
	headerBytes = 9
	// callTimeout equals the default timeout of cpstore's client.
	callTimeout = 30 * time.Second
	// noKeepAlive turns off the probes of idle connections, of which a large run has a million.
	noKeepAlive = -1
)

var (
	zeros          [protocol.MaxFragmentBytes]byte
	discardBuffers = sync.Pool{New: func() any { return new([discardBufferBytes]byte) }}
)

// request describes one exchange. The body and the reply consist of zeros, and have at most MaxFragmentBytes.
type request struct {
	bodyBytes, replyBytes uint32
	needsQuorum           bool
}

func (r request) encodeHeader() []byte {
	header := make([]byte, headerBytes)
	binary.BigEndian.PutUint32(header, r.bodyBytes)
	binary.BigEndian.PutUint32(header[4:], r.replyBytes)
	if r.needsQuorum {
		header[8] = 1
	}
	return header
}

// readRequest consumes a header and its body.
func readRequest(reader io.Reader) (request, error) {
	var header [headerBytes]byte
	_, err := io.ReadFull(reader, header[:])
	if err != nil {
		return request{}, err
	}
	received := request{
		bodyBytes:   binary.BigEndian.Uint32(header[:]),
		replyBytes:  binary.BigEndian.Uint32(header[4:]),
		needsQuorum: header[8] == 1,
	}
	if max(received.bodyBytes, received.replyBytes) > protocol.MaxFragmentBytes {
		return request{}, fmt.Errorf("request %+v exceeds the limit of %d bytes", received, protocol.MaxFragmentBytes)
	}
	return received, discardBytes(reader, received.bodyBytes)
}

// discardBytes avoids io.Discard, whose 8 KiB buffer would add system calls.
func discardBytes(reader io.Reader, byteCount uint32) error {
	buffer := discardBuffers.Get().(*[discardBufferBytes]byte)
	defer discardBuffers.Put(buffer)
	for byteCount > 0 {
		readCount, err := io.ReadFull(reader, buffer[:min(byteCount, discardBufferBytes)])
		if err != nil {
			return err
		}
		byteCount -= uint32(readCount)
	}
	return nil
}

// pool holds the connections to one server. A call uses one exclusively.
type pool struct {
	address string
	idle    chan net.Conn
	// slots has one element for each call in progress, which bounds the number of connections.
	slots chan struct{}
}

func newPool(address string, connectionLimit int) *pool {
	return &pool{
		address: address,
		idle:    make(chan net.Conn, connectionLimit),
		slots:   make(chan struct{}, connectionLimit),
	}
}

// sendRequest returns once the reply has arrived. ctx must have a deadline.
func (p *pool) sendRequest(ctx context.Context, sent request) error {
	select {
	case p.slots <- struct{}{}:
	case <-ctx.Done():
		return fmt.Errorf("wait for a connection to %s: %w", p.address, ctx.Err())
	}
	defer func() { <-p.slots }()
	connection, err := p.takeConnection(ctx)
	if err != nil {
		return err
	}
	deadline, _ := ctx.Deadline()
	_ = connection.SetDeadline(deadline) // It fails only on a closed connection, as does the write.
	message := net.Buffers{sent.encodeHeader(), zeros[:sent.bodyBytes]}
	_, err = message.WriteTo(connection)
	if err == nil {
		err = discardBytes(connection, sent.replyBytes)
	}
	if err != nil {
		connection.Close()
		return fmt.Errorf("request to %s: %w", p.address, err)
	}
	p.idle <- connection
	return nil
}

func (p *pool) takeConnection(ctx context.Context) (net.Conn, error) {
	select {
	case connection := <-p.idle:
		return connection, nil
	default:
		return (&net.Dialer{KeepAlive: noKeepAlive}).DialContext(ctx, "tcp", p.address)
	}
}
