package objectio

import (
	"context"
	"io"
	"slices"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/stripe/stripeio"
)

// The read-ahead is BaseTransferBytes plus readAheadGrowth times the bytes
// delivered, up to maxReadAheadBytes, so an abandoned read wastes little.
const (
	readAheadGrowth   = 2
	maxReadAheadBytes = 32 << 20
	// maxReadAheadCount bounds the reads in flight when the stripes are small.
	maxReadAheadCount = 64
)

// stream delivers a Reader's range in order, with read-ahead.
type stream struct {
	reader     *Reader
	start, end int64
	// Bytes before loadedOffset have entered pieces. Reads have been started up to plannedOffset.
	loadedOffset, plannedOffset int64
	verifier                    *objectVerifier
	// err is the first failure. It lasts until restart.
	err error

	// mutex guards the buffers, which Close may discard at any time.
	mutex sync.Mutex
	// pieces holds the verified bytes that are next in line.
	pieces     []*buffer.Buffer
	prefetches []*prefetch
	// isLargeReader is set while the stream holds a slot of memoryBudget.largeReaders.
	isLargeReader bool
}

// prefetch is a read that runs on its own goroutine.
type prefetch struct {
	done          chan struct{}
	cancel        context.CancelFunc
	reservedBytes int

	// Guarded by stream.mutex.
	pieces      []*buffer.Buffer
	err         error
	isDiscarded bool
}

func (s *stream) restart(start, end int64) {
	s.discardBuffers()
	s.start, s.end, s.loadedOffset, s.plannedOffset, s.verifier, s.err = start, end, start, start, nil, nil
	if start == 0 && end == s.reader.info.Size && !s.reader.isInline {
		s.verifier = newObjectVerifier(s.reader.info)
	}
}

func (s *stream) discardBuffers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stripeio.ReleaseAll(s.pieces)
	for _, discarded := range s.prefetches {
		discarded.cancel()
		stripeio.ReleaseAll(discarded.pieces)
		discarded.pieces = nil
		discarded.isDiscarded = true
		s.reader.client.memory.release(discarded.reservedBytes)
	}
	s.pieces = nil
	s.prefetches = nil
	if s.isLargeReader {
		s.isLargeReader = false
		s.reader.client.memory.largeReaders.Release(1)
	}
}

// tryAcquireLargeReads reports whether the stream may hold more than smallReadBytes until discardBuffers.
func (s *stream) tryAcquireLargeReads() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isLargeReader && (s.reader.ctx.Err() == nil) {
		s.isLargeReader = s.reader.client.memory.largeReaders.TryAcquire(1)
	}
	return s.isLargeReader
}

func (s *stream) read(destination []byte) (int, error) {
	readCount := 0
	for readCount < len(destination) && (readCount == 0 || s.hasPieces()) {
		piece, err := s.takePiece()
		if err != nil {
			return readCount, err
		}
		copiedCount := copy(destination[readCount:], piece.Bytes)
		readCount += copiedCount
		s.returnPiece(piece, copiedCount)
	}
	return readCount, nil
}

func (s *stream) hasPieces() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.pieces) > 0
}

// takePiece lends the next bytes to the caller until returnPiece. It returns io.EOF after the last.
func (s *stream) takePiece() (*buffer.Buffer, error) {
	for s.err == nil {
		s.mutex.Lock()
		if len(s.pieces) > 0 {
			piece := s.pieces[0]
			s.pieces[0] = nil
			s.mutex.Unlock()
			return piece, nil
		}
		s.mutex.Unlock()
		// Close ends the context before it discards the pieces, so a discard is never mistaken for the end.
		s.err = s.reader.ctx.Err()
		if s.err == nil && s.loadedOffset == s.end {
			s.discardBuffers()
			return nil, io.EOF
		} else if s.err == nil {
			s.err = s.loadPieces()
		}
	}
	s.discardBuffers()
	return nil, s.err
}

// returnPiece puts back what remains of a piece after consumedCount bytes.
func (s *stream) returnPiece(piece *buffer.Buffer, consumedCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	piece.Bytes = piece.Bytes[consumedCount:]
	switch {
	case len(s.pieces) == 0:
		piece.Release()
	case len(piece.Bytes) == 0:
		piece.Release()
		s.pieces = s.pieces[1:]
	default:
		s.pieces[0] = piece
	}
}

// loadPieces makes the next extent available.
func (s *stream) loadPieces() error {
	pieces, err := s.fetchNextExtent()
	for _, piece := range pieces {
		s.loadedOffset += int64(len(piece.Bytes))
		if s.verifier != nil && err == nil {
			err = s.verifier.verifyNext(piece.Bytes)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		err = s.reader.ctx.Err()
	}
	if err != nil {
		stripeio.ReleaseAll(pieces)
		return err
	}
	s.pieces = pieces
	return nil
}

func (s *stream) fetchNextExtent() ([]*buffer.Buffer, error) {
	r := s.reader
	if r.isInline {
		return []*buffer.Buffer{buffer.Wrap(r.inlineData[s.start:s.end])}, nil
	}
	if s.plannedOffset > s.loadedOffset {
		err := s.startPrefetches(1)
		if err != nil {
			return nil, err
		}
		return s.awaitPrefetch()
	}
	// Nothing is in flight, so this goroutine reads. A small object takes only this path.
	read, err := r.locations.planRead(r.ctx, s.plannedOffset, s.end)
	if err != nil {
		return nil, err
	}
	isLimited := (s.end-s.plannedOffset > smallReadBytes) && !s.tryAcquireLargeReads()
	if isLimited {
		read = planSpanRead(read.Located, s.plannedOffset, s.end, smallReadBytes)
	}
	s.plannedOffset += int64(read.CountBytes())
	if !isLimited {
		err = s.startPrefetches(0)
	}
	if err != nil {
		return nil, err
	}
	pieces := r.provisionalFetch.takePieces(r.ctx, read)
	if pieces != nil {
		return pieces, nil
	}
	return r.locations.executeRead(r.ctx, read)
}

// startPrefetches fills the read-ahead window, as far as the memory budget allows.
// The first awaitedCount prefetches are about to be consumed.
func (s *stream) startPrefetches(awaitedCount int) error {
	r := s.reader
	windowEnd := min(
		s.end, s.loadedOffset+min(BaseTransferBytes+readAheadGrowth*(s.loadedOffset-s.start), maxReadAheadBytes),
	)
	for s.plannedOffset < windowEnd {
		read, err := r.locations.planRead(r.ctx, s.plannedOffset, s.end)
		if err != nil || !s.startPrefetch(read, awaitedCount) {
			return err
		}
		s.plannedOffset += int64(read.CountBytes())
	}
	return nil
}

func (s *stream) startPrefetch(read plannedRead, awaitedCount int) bool {
	r := s.reader
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if r.ctx.Err() != nil || len(s.prefetches) >= maxReadAheadCount {
		return false
	}
	started := &prefetch{done: make(chan struct{})}
	// One read ahead of the consumer needs no reservation.
	if len(s.prefetches) > awaitedCount {
		started.reservedBytes = read.CountBytes()
		isReserved := r.client.memory.tryReserve(started.reservedBytes, false)
		if !isReserved {
			return false
		}
	}
	var ctx context.Context
	ctx, started.cancel = context.WithCancel(r.ctx)
	s.prefetches = append(s.prefetches, started)
	go func() {
		defer close(started.done)
		defer started.cancel()
		pieces, err := r.locations.executeRead(ctx, read)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if started.isDiscarded {
			stripeio.ReleaseAll(pieces)
		} else {
			started.pieces = pieces
			started.err = err
		}
	}()
	return true
}

func (s *stream) awaitPrefetch() ([]*buffer.Buffer, error) {
	s.mutex.Lock()
	if len(s.prefetches) == 0 {
		s.mutex.Unlock()
		return nil, ErrClosed
	}
	awaited := s.prefetches[0]
	s.mutex.Unlock()
	<-awaited.done
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if awaited.isDiscarded {
		return nil, ErrClosed
	}
	s.prefetches = slices.Delete(s.prefetches, 0, 1)
	s.reader.client.memory.release(awaited.reservedBytes)
	return awaited.pieces, awaited.err
}
