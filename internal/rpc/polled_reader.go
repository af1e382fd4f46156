package rpc

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
)

// timeSlice is how long one goroutine runs readers in sequence. Then the rest move to other goroutines, so that a
// backlog spreads over the processors and a busy connection delays no other.
const timeSlice = 500 * time.Microsecond

// A connection that receives denseFrameCount frames within denseInterval leaves its poller. Its own goroutine handles
// several frames for each wake-up, and is then cheaper.
const (
	denseFrameCount = 256
	denseInterval   = 500 * time.Millisecond
)

var (
	// errWouldBlock suspends the read function of a polledReader. It is a temporary net.Error, after which
	// crypto/tls keeps an incomplete record and stays usable.
	errWouldBlock error = syscall.EAGAIN
	// errMustBlock ends the polling of a socket. Its read function continues on a goroutine of its own.
	errMustBlock = errors.New("the reader of a polled socket must block")
)

// polledReader reads a socket without a goroutine of its own: a poller runs it when data arrives.
//
// The runtime wakes a thread for every goroutine whose socket becomes readable, which costs more CPU time than handling
// a small frame. A poller handles all readable sockets on one thread. See journal/shared-poller.md.
type polledReader struct {
	// read consumes the socket until an error. It must not block, and must be able to continue after errWouldBlock.
	read func() error
	// finish receives the first other error, on a new goroutine.
	finish func(error)

	// eventCount counts the events that have not been handled completely. The goroutine that raises it from 0 owns
	// the reader until it resets it. It stays positive after finish.
	eventCount atomic.Int64
	// isQueued means that a poller has raised eventCount from 0. The goroutine that clears it is the owner.
	isQueued atomic.Bool
	// hasEnded means that the stream's end or an error may follow the data, without a further event.
	hasEnded atomic.Bool

	// The remaining fields belong to the owner.

	// isDrained means that the last system call left no data, so that new data causes an event.
	isDrained bool
	// sliceEndTime is zero unless other readers wait for the owner.
	sliceEndTime time.Time
	// frameCount and receiveCount count the frames and the system calls since handleEvents was called.
	frameCount, receiveCount int
	// isPreempted means that read was suspended at sliceEndTime, and has more to do.
	isPreempted bool
	// The current sample of the frame rate has sampleFrameCount frames since sampleStartTime.
	sampleFrameCount int
	sampleStartTime  time.Time
}

// startReading calls read until it fails, and then finish, neither on the caller's goroutine. If p is not nil and can
// poll s, read must behave as polledReader.read. Whoever closes s must also end ctx.
func (s *socket) startReading(ctx context.Context, p *poller, read func() error, finish func(error)) {
	reader := &polledReader{read: read, sampleStartTime: time.Now()}
	reader.eventCount.Store(1)
	var unregister func()
	err := errors.ErrUnsupported
	if (p != nil) && (s.rawConn != nil) {
		unregister, err = p.registerReader(s.rawConn, reader)
	}
	if err != nil {
		// A new goroutine does not inherit the large stack of the TLS handshake.
		go func() { finish(read()) }()
		return
	}
	s.polledReader = reader
	reader.finish = func(err error) {
		unregister()
		s.polledReader = nil
		if errors.Is(err, errMustBlock) {
			err = read()
		}
		finish(err)
	}
	context.AfterFunc(ctx, func() {
		// Closing a descriptor causes no event.
		_ = s.Close()
		isOwner := reader.addEvent(true)
		if isOwner {
			reader.handleEvents(time.Time{})
		}
	})
	// The socket's buffer may hold data already.
	go reader.handleEvents(time.Time{})
}

// addEvent reports whether the caller has become the owner, and must call handleEvents.
func (r *polledReader) addEvent(hasEnded bool) (isOwner bool) {
	if hasEnded {
		r.hasEnded.Store(true)
	}
	return r.eventCount.Add(1) == 1
}

// runReaders runs those of queued that still have isQueued, for about timeSlice at most. It does not retain the slice.
func runReaders(queued []*polledReader) {
	sliceEndTime := time.Now().Add(timeSlice)
	for index, reader := range queued {
		if (index > 0) && (time.Until(sliceEndTime) <= 0) {
			splitReaders(queued[index:])
			return
		}
		isOwner := reader.isQueued.Swap(false)
		if isOwner {
			reader.handleEvents(sliceEndTime)
		}
	}
}

// splitReaders passes each half of a non-empty queued to a new goroutine.
func splitReaders(queued []*polledReader) {
	for half := range slices.Chunk(slices.Clone(queued), (len(queued)+1)/2) {
		go func() {
			async.GrowStack()
			runReaders(half)
		}()
	}
}

// handleEvents gives up the caller's ownership or, after a sliceEndTime other than zero, passes it to a new goroutine.
func (r *polledReader) handleEvents(sliceEndTime time.Time) {
	r.sliceEndTime = sliceEndTime
	r.frameCount = 0
	r.receiveCount = 0
	r.isPreempted = false
	for isOwner := true; isOwner; {
		eventCount := r.eventCount.Load()
		r.isDrained = false
		err := r.read()
		if !errors.Is(err, errWouldBlock) {
			go r.finish(err)
			return
		}
		if r.isPreempted {
			go r.handleEvents(time.Time{})
			return
		}
		isOwner = !r.eventCount.CompareAndSwap(eventCount, 0)
	}
}

// beginFrame follows a frame's prefix. It returns errWouldBlock or errMustBlock if another goroutine must handle the
// frame. r may be nil.
func (r *polledReader) beginFrame() error {
	if r == nil {
		return nil
	}
	r.sampleFrameCount++
	if r.sampleFrameCount == denseFrameCount {
		if time.Since(r.sampleStartTime) < denseInterval {
			return errMustBlock
		}
		r.sampleFrameCount = 0
		r.sampleStartTime = time.Now()
	}
	r.frameCount++
	return r.checkTimeSlice(r.frameCount)
}

// beginReceive is beginFrame for a system call. It also saves the one that would fail with EAGAIN.
func (r *polledReader) beginReceive() error {
	if r == nil {
		return nil
	}
	if r.isDrained && !r.hasEnded.Load() {
		return errWouldBlock
	}
	r.receiveCount++
	return r.checkTimeSlice(r.receiveCount)
}

// checkTimeSlice always admits the first step, so the usual event with one frame reads no clock.
func (r *polledReader) checkTimeSlice(stepNumber int) error {
	r.isPreempted = (stepNumber > 1) && !r.sliceEndTime.IsZero() && (time.Until(r.sliceEndTime) <= 0)
	if r.isPreempted {
		return errWouldBlock
	}
	return nil
}
