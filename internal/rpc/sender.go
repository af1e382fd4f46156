package rpc

import (
	"io"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/buffer"
)

const (
	// A batch is one system call. Its size also bounds how long ioMutex is held.
	maxBatchVectors     = 256
	maxDirectBatchBytes = 1 << 20
	// maxInlineBytes bounds the work that a caller or a read goroutine does in place of a flush goroutine.
	maxInlineBytes = 256 << 10
)

// flushMode says who writes a frame that finds the sender idle.
type flushMode int

const (
	// flushInline tries a non-blocking write on the calling goroutine.
	flushInline flushMode = iota
	// flushAsync starts a goroutine.
	flushAsync
	// flushBatched starts a goroutine that first yields, so that other runnable goroutines can add their frames.
	flushBatched
)

// sender queues a connection's frames and writes them in batches. It has a goroutine only while it has frames.
//
// It touches a frame's memory only under ioMutex and never waits for the peer with a lock held. On plain TCP it
// writes from that memory without blocking; otherwise it encrypts or copies a batch and then writes the copy.
type sender struct {
	// onError must close the connection and call close.
	onError func(error)
	// onDrain, if set, is told of each decrease of queuedBytes.
	onDrain     func(costBytes int)
	queuedBytes atomic.Int64

	mutex      sync.Mutex
	head, tail *frame
	// isFlushing means that a goroutine owns the write side. It is also set until start.
	isFlushing bool
	// isCorked means that the read goroutine will call uncork shortly.
	isCorked bool
	isClosed bool

	ioMutex sync.Mutex // Acquired before mutex.
	// active lists the frames taken from the queue; the first may be partly written.
	active *frame

	// Owned by the flushing goroutine.
	socket *socket
	// stream is the TLS connection, or socket.
	stream io.Writer
	// payloadCipher is nil unless the connection has detached payloads.
	payloadCipher *payloadCipher
	// unsent is the copy of a batch that the connection has not accepted yet.
	unsent *buffer.Buffer
}

func newSender(onError func(error)) *sender { return &sender{onError: onError, isFlushing: true} }

// start ends the handshake and writes the frames queued so far.
func (s *sender) start(socket *socket, stream io.Writer, cipher *payloadCipher) {
	s.socket, s.stream, socket.isStaging = socket, stream, true
	s.payloadCipher = cipher
	s.flush(flushAsync)
}

// enqueue takes ownership of f. If it returns true, the caller must call flush, holding no lock.
func (s *sender) enqueue(f *frame) (mustFlush bool) {
	queuedBytes := s.queuedBytes.Add(int64(f.costBytes))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		f.release()
		s.drain(f.costBytes)
		return false
	}
	if s.tail == nil {
		s.head = f
	} else {
		s.tail.next = f
	}
	s.tail = f
	mustFlush = !s.isFlushing && (!s.isCorked || queuedBytes > maxInlineBytes)
	s.isFlushing = s.isFlushing || mustFlush
	return mustFlush
}

func (s *sender) send(f *frame, mode flushMode) {
	if s.enqueue(f) {
		s.flush(mode)
	}
}

// cork delays writes while the read goroutine handles the requests that it has buffered.
func (s *sender) cork() {
	s.mutex.Lock()
	s.isCorked = true
	s.mutex.Unlock()
}

func (s *sender) uncork() {
	s.mutex.Lock()
	mustFlush := !s.isFlushing && s.head != nil
	s.isCorked = false
	s.isFlushing = s.isFlushing || mustFlush
	s.mutex.Unlock()
	if mustFlush {
		s.flush(flushInline)
	}
}

// flush never blocks. The caller owns the write side and gives it up.
func (s *sender) flush(mode flushMode) {
	if mode == flushInline && s.socket.rawConn != nil {
		err := s.writeBatch(false)
		if err != nil {
			go s.onError(err)
			return
		}
		if s.stopIfIdle() {
			return
		}
	}
	go s.writeUntilIdle(mode)
}

func (s *sender) writeUntilIdle(mode flushMode) {
	async.GrowStack()
	if mode == flushBatched {
		runtime.Gosched()
	}
	for {
		err := s.writeBatch(true)
		if err != nil {
			s.onError(err)
			return
		}
		if s.stopIfIdle() {
			return
		}
	}
}

func (s *sender) stopIfIdle() bool {
	s.ioMutex.Lock()
	defer s.ioMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFlushing = s.unsent != nil || s.active != nil || s.head != nil
	return !s.isFlushing
}

// isDirect reports whether frames go to the kernel as they are.
func (s *sender) isDirect() bool { return s.socket.rawConn != nil && s.stream == io.Writer(s.socket) }

func (s *sender) writeBatch(mayBlock bool) error {
	if s.isDirect() {
		isBlocked, err := s.writeDirect()
		if isBlocked && mayBlock && err == nil {
			return s.socket.waitUntilWritable()
		}
		return err
	}
	if s.unsent == nil {
		err := s.stageBatch()
		if err != nil {
			return err
		}
		s.unsent = s.socket.takeStaged()
		if s.unsent == nil {
			return nil
		}
	}
	if s.socket.rawConn != nil {
		s.socket.addVector(s.unsent.Bytes)
		writeCount, err := s.socket.writeVectorsNow()
		if err != nil {
			return err
		}
		s.unsent.Bytes = s.unsent.Bytes[writeCount:]
	}
	if len(s.unsent.Bytes) > 0 {
		if !mayBlock {
			return nil
		}
		if s.socket.rawConn != nil {
			// writeTimeout then bounds a pause, and not the whole batch on a slow link.
			return s.socket.waitUntilWritable()
		}
		err := s.socket.writeBlocking(s.unsent.Bytes)
		if err != nil {
			return err
		}
	}
	s.unsent.Release()
	s.unsent = nil
	return nil
}

// visitBatchLocked calls visit for the next pieces, up to maxBytes, and returns their size. It stops at a file or a
// detached payload, and requires ioMutex.
func (s *sender) visitBatchLocked(maxBytes int, visit func(piece []byte) (hasRoom bool)) (byteCount int) {
	for f := s.active; f != nil; f = f.next {
		if f.detachedBytes > 0 {
			maxBytes = min(maxBytes, byteCount+f.getAttachedBytes())
		}
		for _, piece := range f.pieces {
			piece = piece[:min(len(piece), maxBytes-byteCount)]
			byteCount += len(piece)
			if !visit(piece) || byteCount == maxBytes {
				return byteCount
			}
		}
		if f.file != nil {
			break
		}
	}
	return byteCount
}

func (s *sender) refillLocked() {
	if s.active != nil {
		return
	}
	s.mutex.Lock()
	s.active = s.head
	s.head = nil
	s.tail = nil
	s.mutex.Unlock()
	for f := s.active; (f != nil) && (s.payloadCipher != nil); f = f.next {
		f.detachPayload()
	}
}

func (s *sender) writeDirect() (isBlocked bool, err error) {
	s.ioMutex.Lock()
	defer s.ioMutex.Unlock()
	s.refillLocked()
	byteCount := s.visitBatchLocked(maxDirectBatchBytes, func(piece []byte) bool {
		s.socket.addVector(piece)
		return len(s.socket.writeVectors) < maxBatchVectors
	})
	writeCount := 0
	if byteCount > 0 {
		writeCount, err = s.socket.writeVectorsNow()
	}
	s.advanceLocked(writeCount)
	f := s.active
	if err == nil && f != nil && f.file != nil && len(f.pieces) == 0 {
		err = s.socket.sendFileNow(f.file)
		isBlocked = f.file.Length > 0
		s.advanceLocked(0)
	}
	return isBlocked || writeCount < byteCount, err
}

// advanceLocked consumes byteCount written bytes, and the dropped frames among them. It requires ioMutex.
func (s *sender) advanceLocked(byteCount int) {
	costBytes := 0
	for f := s.active; f != nil; f = s.active {
		for byteCount > 0 && len(f.pieces) > 0 {
			consumedCount := min(byteCount, len(f.pieces[0]))
			byteCount -= consumedCount
			f.isStarted = true
			f.pieces[0] = f.pieces[0][consumedCount:]
			if len(f.pieces[0]) == 0 {
				f.pieces = f.pieces[1:]
			}
		}
		if len(f.pieces) > 0 || f.getFileBytes() > 0 {
			break
		}
		costBytes += f.costBytes
		s.active = f.next
		f.next = nil
		f.release()
		f.isWritten.Store(f.isStarted)
	}
	s.drain(costBytes)
}

func (s *sender) drain(costBytes int) {
	s.queuedBytes.Add(int64(-costBytes))
	if s.onDrain != nil {
		s.onDrain(costBytes)
	}
}

// withdraw ends the use of the caller's memory by a queued frame, and reports whether the peer may receive it.
func (s *sender) withdraw(f *frame) (mayArrive bool) {
	if f.isWritten.Load() {
		return true
	}
	s.ioMutex.Lock()
	defer s.ioMutex.Unlock()
	switch {
	case f.head == nil:
		return f.isWritten.Load()
	case f.isStarted:
		f.copyRemainder()
		return true
	}
	f.release()
	return false
}

// copyBody returns the message of a queued frame without a payload, or nil if the frame has been dropped.
func (s *sender) copyBody(f *frame) []byte {
	s.ioMutex.Lock()
	defer s.ioMutex.Unlock()
	if f.head == nil {
		return nil
	}
	return append([]byte(nil), f.head.Bytes[prefixBytes:]...)
}

// close drops the queued frames, and all later ones.
func (s *sender) close() {
	s.ioMutex.Lock()
	defer s.ioMutex.Unlock()
	s.mutex.Lock()
	lists := [...]*frame{s.active, s.head}
	s.active = nil
	s.head = nil
	s.tail = nil
	s.isClosed = true
	s.mutex.Unlock()
	costBytes := 0
	for _, f := range lists {
		for ; f != nil; f = f.next {
			costBytes += f.costBytes
			f.release()
		}
	}
	s.drain(costBytes)
}
