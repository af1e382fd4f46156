package rpc

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
)

const (
	readBufferBytes = 80 << 10
	// portableReadBufferBytes is small because a connection without a file descriptor keeps its buffer while it waits.
	portableReadBufferBytes = 4 << 10
	// writeTimeout closes a connection whose peer has stopped reading.
	writeTimeout = 30 * time.Second
	// maxStagedBytes stops a TLS peer from requesting key updates without reading the answers.
	maxStagedBytes = 1 << 20
)

// socket is the layer below TLS. It buffers reads in memory that it holds only while
// there is unread data, and offers non-blocking writes if the connection has a file descriptor.
type socket struct {
	net.Conn
	rawConn syscall.RawConn // Nil without a file descriptor.

	// beforeReceive, if set, is called when the buffered data is used up.
	beforeReceive func()
	// receiveCount grows whenever data arrives.
	receiveCount *atomic.Uint64
	// polledReader, if set, makes reads fail with errWouldBlock instead of waiting.
	polledReader *polledReader

	// Owned by the reading goroutine.
	readBuffer   *buffer.Buffer
	unread       []byte
	readCallback func(fd uintptr) bool
	pollCallback func(fd uintptr)
	readTarget   []byte
	readCount    int
	readErrno    syscall.Errno

	// Owned by the flushing goroutine.
	writeCallback func(fd uintptr)
	writeVectors  []writeVector
	writeCount    int
	writeErrno    syscall.Errno

	// With isStaging, Write only appends to staged, so TLS never blocks and a batch of records takes one system call.
	isStaging   bool
	stagedMutex sync.Mutex
	staged      *buffer.Buffer
}

func newSocket(conn net.Conn, receiveCount *atomic.Uint64) *socket {
	s := &socket{Conn: conn, receiveCount: receiveCount}
	// A wrapper that embeds a TCPConn may rely on seeing every Read and Write, so only the concrete type qualifies.
	tcpConn, isTCP := conn.(*net.TCPConn)
	if isTCP {
		s.useDescriptor(tcpConn)
	}
	return s
}

// Read returns buffered data, or waits for more. A large target receives it directly.
func (s *socket) Read(target []byte) (int, error) {
	if len(s.unread) == 0 {
		if len(target) >= readBufferBytes/2 {
			return s.receive(target)
		}
		_, err := s.receive(nil)
		if err != nil {
			return 0, err
		}
	}
	readCount := copy(target, s.unread)
	s.unread = s.unread[readCount:]
	return readCount, nil
}

func (s *socket) peekByte() (byte, error) {
	if len(s.unread) == 0 {
		_, err := s.receive(nil)
		if err != nil {
			return 0, err
		}
	}
	return s.unread[0], nil
}

// receive waits for at least one byte and reads into target or, if that is nil, into unread.
func (s *socket) receive(target []byte) (readCount int, err error) {
	s.releaseReadBuffer()
	if s.beforeReceive != nil {
		s.beforeReceive()
	}
	err = s.polledReader.beginReceive()
	switch {
	case err != nil:
	case s.rawConn != nil:
		readCount, err = s.receiveFromDescriptor(target)
	case target != nil:
		readCount, err = io.ReadAtLeast(s.Conn, target, 1)
	default:
		s.readBuffer = buffer.Get(portableReadBufferBytes)
		readCount, err = io.ReadAtLeast(s.Conn, s.readBuffer.Bytes, 1)
	}
	if err != nil {
		s.releaseReadBuffer()
		return 0, err
	}
	if target == nil {
		s.unread = s.readBuffer.Bytes[:readCount]
	}
	if s.receiveCount != nil {
		s.receiveCount.Add(1)
	}
	return readCount, nil
}

func (s *socket) receiveFromDescriptor(target []byte) (readCount int, err error) {
	s.readTarget = target
	if s.polledReader != nil {
		// Control skips the state of the runtime's poller, which a read that never waits does not need.
		err = s.rawConn.Control(s.pollCallback)
	} else {
		err = s.rawConn.Read(s.readCallback)
	}
	s.readTarget = nil
	switch {
	case err != nil:
		return 0, err
	case s.readErrno != 0:
		return 0, s.readErrno
	case s.readCount == 0:
		return 0, io.EOF
	}
	return s.readCount, nil
}

func (s *socket) releaseReadBuffer() {
	s.readBuffer.Release()
	s.readBuffer = nil
	s.unread = nil
}

func (s *socket) writeBlocking(data []byte) error { return s.writeWithTimeout(data, writeTimeout) }

func (s *socket) writeWithTimeout(data []byte, timeout time.Duration) error {
	_ = s.SetWriteDeadline(time.Now().Add(timeout))
	defer s.SetWriteDeadline(time.Time{}) //nolint:errcheck // See waitUntilWritable.
	_, err := s.Conn.Write(data)
	return err
}

// flushStaged writes the staged bytes. It must not be used once a sender has started.
func (s *socket) flushStaged() {
	staged := s.takeStaged()
	if staged != nil {
		_, _ = s.Conn.Write(staged.Bytes) // The next read reports a failed connection.
		staged.Release()
	}
}

// Write blocks or, with isStaging, appends to the staged bytes.
func (s *socket) Write(data []byte) (int, error) {
	if !s.isStaging {
		return s.Conn.Write(data)
	}
	s.stagedMutex.Lock()
	defer s.stagedMutex.Unlock()
	if len(s.staged.GetBytes()) > maxStagedBytes {
		return 0, errors.New("peer does not read TLS control messages")
	}
	s.reserveStagedLocked(len(data))
	s.staged.Bytes = append(s.staged.Bytes, data...)
	return len(data), nil
}

// fillStaged appends byteCount staged bytes, which fill writes. It appends none if fill fails.
func (s *socket) fillStaged(byteCount int, fill func(target []byte) error) error {
	s.stagedMutex.Lock()
	defer s.stagedMutex.Unlock()
	s.reserveStagedLocked(byteCount)
	offset := len(s.staged.Bytes)
	err := fill(s.staged.Bytes[offset : offset+byteCount])
	if err == nil {
		s.staged.Bytes = s.staged.Bytes[:offset+byteCount]
	}
	return err
}

// reserveStaged makes room for byteCount more staged bytes.
func (s *socket) reserveStaged(byteCount int) {
	s.stagedMutex.Lock()
	defer s.stagedMutex.Unlock()
	s.reserveStagedLocked(byteCount)
}

func (s *socket) reserveStagedLocked(byteCount int) {
	data := s.staged.GetBytes()
	if s.staged == nil || cap(data)-len(data) < byteCount {
		grown := buffer.Get(len(data) + byteCount)
		grown.Bytes = append(grown.Bytes[:0], data...)
		s.staged.Release()
		s.staged = grown
	}
}

func (s *socket) takeStaged() *buffer.Buffer {
	s.stagedMutex.Lock()
	defer s.stagedMutex.Unlock()
	staged := s.staged
	s.staged = nil
	return staged
}
