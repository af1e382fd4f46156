package objectio

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/stripe/stripeio"
)

const (
	// maxExtentCount bounds the read-ahead when the spans are small.
	maxExtentCount = 64
	// maxRequiredBytes is the part of one ReadAt that is fetched in parallel without a reservation.
	maxRequiredBytes = 8 * BaseTransferBytes
	// throttledBytes are read in small steps after a lack of memory has discarded a read-ahead, which bounds the waste.
	throttledBytes = 8 * largeIdleBytes
)

// extentReader serves one sequence of reads of a version, and reads ahead of it. A Reader has one for Read and WriteTo,
// and one for each sequence of ReadAt calls. Those calls may be concurrent, and slightly out of order.
//
// Invariant: the extents hold verified bytes of the Reader's version, and each of them knows its own offset.
// So the read-ahead, the order of the calls and a discard affect only the speed.
type extentReader struct {
	reader *Reader
	window readAheadWindow

	mutex sync.Mutex
	// extents is sorted by offset.
	extents []*extent
	// plannedOffset is the end of the bytes that have been requested.
	plannedOffset int64
	// isLargeReader is set while e holds a slot of memoryBudget.largeReaders.
	isLargeReader bool
	// hasPlanFailed suspends the read-ahead until a caller's own plan succeeds, since each try takes a timeout.
	hasPlanFailed bool
	// e makes no large reads while plannedOffset is below throttleEndOffset.
	throttleEndOffset int64
}

// extent is the fetch of the bytes [offset, end) of the object.
type extent struct {
	read        plannedRead
	offset, end int64
	// done is closed once pieces and err are set.
	done   chan struct{}
	pieces []*buffer.Buffer
	err    error
	// cancel is nil unless the fetch runs on its own goroutine.
	cancel context.CancelFunc

	// The following fields are guarded by extentReader.mutex.
	reservedBytes int
	consumedBytes int64
	// userCount counts the calls that have acquired the extent, and the goroutine of an unfinished fetch.
	// The pieces are released once it is 0 and the extent is no longer queued in extentReader.extents.
	userCount int
	isQueued  bool
}

// getBytes returns the rest of the piece that holds offset. It is valid until releaseExtent.
func (x *extent) getBytes(offset int64) []byte {
	skippedBytes := int(offset - x.offset)
	index := 0
	for skippedBytes >= len(x.pieces[index].Bytes) {
		skippedBytes -= len(x.pieces[index].Bytes)
		index++
	}
	return x.pieces[index].Bytes[skippedBytes:]
}

func (x *extent) isDone() bool {
	select {
	case <-x.done:
		return true
	default:
		return false
	}
}

// acquireExtent returns the fetched extent that holds offset, for one call of releaseExtent.
// The caller will also read the bytes up to requiredEnd, if that is above offset.
func (e *extentReader) acquireExtent(offset, requiredEnd int64) (*extent, error) {
	r := e.reader
	acquired := e.findExtent(offset)
	mustFetch := false
	if acquired == nil {
		read, err := e.planRead(offset, offset, requiredEnd)
		if err != nil {
			return nil, err
		}
		acquired, mustFetch = e.addOwnExtent(read, offset)
		e.preconnectAfter(read)
	}
	e.readAhead(offset, requiredEnd)
	if mustFetch {
		// A small object takes only this path, which needs no goroutine.
		acquired.fetchPieces(r.ctx, r)
	}
	<-acquired.done
	if acquired.err != nil {
		e.releaseExtent(acquired, acquired.end-acquired.offset)
		return nil, acquired.err
	}
	return acquired, nil
}

// preconnectAfter dials the servers of the rest of read's span, which a growing read-ahead would reach one by one.
func (e *extentReader) preconnectAfter(read plannedRead) {
	end := min(int64(read.Located.Span.Size), e.window.end-int64(read.Located.ObjectOffset))
	if !e.window.isSpeculative && (int64(read.End) < end) {
		remainder := stripeio.SpanRange{Located: read.Located, Offset: read.End, End: int(end)}
		e.reader.client.transfer.PreconnectForReads(slices.Values([]stripeio.SpanRange{remainder}))
	}
}

// findExtent acquires the extent that holds offset, if there is one. It first drops the extents that the sequence has
// left behind, and those whose failure may be outdated.
func (e *extentReader) findExtent(offset int64) *extent {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.removeExtents(func(x *extent) bool {
		return (x.end <= offset-maxReorderBytes) || (x.isDone() && (x.err != nil))
	})
	return e.acquireQueuedExtent(offset)
}

// acquireQueuedExtent requires the mutex.
func (e *extentReader) acquireQueuedExtent(offset int64) *extent {
	for _, x := range e.extents {
		if (x.offset <= offset) && (offset < x.end) {
			x.userCount++
			e.reader.client.memory.release(x.reservedBytes)
			x.reservedBytes = 0
			return x
		}
	}
	return nil
}

// planRead returns the read of the extent that holds offset, for a caller that has reached position.
func (e *extentReader) planRead(offset, position, requiredEnd int64) (plannedRead, error) {
	located, err := e.reader.locations.locateSpan(e.reader.ctx, offset)
	if err != nil {
		return plannedRead{}, err
	}
	spanOffset := int64(located.ObjectOffset)
	start, end := e.window.selectExtentBounds(spanOffset, offset, position, requiredEnd)
	maxBytes := BaseTransferBytes
	isOptional := end-max(offset, requiredEnd) > smallReadBytes
	if isOptional && !e.tryAcquireLargeReads() {
		maxBytes = smallReadBytes
	}
	read := planSpanRead(located, start, end, maxBytes)
	if read.getObjectOffset()+int64(read.CountBytes()) <= offset {
		// A fragment of an unencrypted span ends between start and offset.
		read = planSpanRead(located, offset, end, maxBytes)
	}
	return read, nil
}

// tryAcquireLargeReads reports whether e may hold more than smallReadBytes that no caller requires.
func (e *extentReader) tryAcquireLargeReads() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.plannedOffset < e.throttleEndOffset {
		return false
	}
	if !e.isLargeReader && (e.reader.ctx.Err() == nil) {
		e.isLargeReader = e.reader.client.memory.largeReaders.TryAcquire(1)
	}
	return e.isLargeReader
}

// addOwnExtent acquires an extent for offset. The caller must fetch it, unless a concurrent call has added one.
func (e *extentReader) addOwnExtent(read plannedRead, offset int64) (_ *extent, mustFetch bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.hasPlanFailed = false
	found := e.acquireQueuedExtent(offset)
	if found != nil {
		return found, false
	}
	return e.addExtent(read), true
}

// addExtent requires the mutex. The result has one user.
func (e *extentReader) addExtent(read plannedRead) *extent {
	offset := read.getObjectOffset()
	added := &extent{
		read: read, offset: offset, end: offset + int64(read.CountBytes()), done: make(chan struct{}), userCount: 1,
	}
	e.plannedOffset = max(e.plannedOffset, added.end)
	// Close ends the context before it discards the extents, so none is queued afterwards.
	added.isQueued = e.reader.ctx.Err() == nil
	if added.isQueued {
		index := len(e.extents)
		for (index > 0) && (e.extents[index-1].offset > offset) {
			index--
		}
		e.extents = slices.Insert(e.extents, index, added)
	}
	return added
}

// readAhead fills the window of a caller at position, as far as the memory budget allows.
func (e *extentReader) readAhead(position, requiredEnd int64) {
	requiredEnd = min(requiredEnd, position+maxRequiredBytes)
	windowEnd := e.window.computeEnd(position, requiredEnd)
	for {
		e.mutex.Lock()
		offset := max(e.plannedOffset, position)
		isFinished := (offset >= windowEnd) || e.hasPlanFailed
		e.mutex.Unlock()
		isRequired := offset < requiredEnd
		if isFinished || (!isRequired && !e.tryAcquireLargeReads()) {
			return
		}
		read, err := e.planRead(offset, position, requiredEnd)
		if err != nil {
			// The read that needs these bytes repeats the plan, and reports its error.
			e.mutex.Lock()
			e.hasPlanFailed = true
			e.mutex.Unlock()
			return
		}
		mayContinue := e.startFetch(read, offset, position, isRequired)
		if !mayContinue {
			return
		}
	}
}

// startFetch fetches read, which holds offset, on its own goroutine. It reports false if a limit prevents that.
func (e *extentReader) startFetch(read plannedRead, offset, position int64, isRequired bool) bool {
	r := e.reader
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if (r.ctx.Err() != nil) || (len(e.extents) >= max(maxExtentCount, int(e.window.maxBytes/BaseTransferBytes))) {
		return false
	}
	if e.plannedOffset > offset {
		// A concurrent call has requested it.
		return true
	}
	reservedBytes := 0
	// One extent ahead of the caller needs no reservation.
	if !isRequired && (len(e.extents) > 0) && (e.extents[len(e.extents)-1].offset > position) {
		reservedBytes = read.CountBytes()
		isReserved := r.client.memory.tryReserve(reservedBytes, false)
		if !isReserved {
			return false
		}
	}
	started := e.addExtent(read)
	started.reservedBytes = reservedBytes
	ctx, cancel := context.WithCancel(r.ctx)
	started.cancel = cancel
	if !started.isQueued {
		r.client.memory.release(reservedBytes)
	}
	go func() {
		defer cancel()
		started.fetchPieces(ctx, r)
		e.releaseExtent(started, 0)
	}()
	return true
}

func (x *extent) fetchPieces(ctx context.Context, r *Reader) {
	defer close(x.done)
	startTime := time.Now()
	x.pieces = r.provisionalFetch.takePieces(ctx, x.read)
	if x.pieces == nil {
		x.pieces, x.err = r.locations.executeRead(ctx, x.read)
		return
	}
	hasRead := r.locations.hasRead.Swap(true)
	r.locations.recordRead(x.read.CountBytes(), time.Since(startTime), !hasRead)
}

// releaseExtent ends one use of x, which has consumed byteCount of its bytes.
func (e *extentReader) releaseExtent(x *extent, byteCount int64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	x.userCount--
	x.consumedBytes += byteCount
	if !x.isQueued {
		x.freeIfUnused()
	} else if x.consumedBytes >= x.end-x.offset {
		e.removeExtents(func(other *extent) bool { return other == x })
	}
}

// removeExtents requires the mutex. An empty queue needs no slot.
func (e *extentReader) removeExtents(mustRemove func(*extent) bool) {
	e.extents = slices.DeleteFunc(e.extents, func(x *extent) bool {
		if !mustRemove(x) {
			return false
		}
		x.isQueued = false
		e.reader.client.memory.release(x.reservedBytes)
		x.reservedBytes = 0
		x.freeIfUnused()
		return true
	})
	if (len(e.extents) == 0) && e.isLargeReader {
		e.isLargeReader = false
		e.reader.client.memory.largeReaders.Release(1)
	}
}

// freeIfUnused requires the mutex, and that x is no longer queued.
func (x *extent) freeIfUnused() {
	switch {
	case x.userCount == 0:
		stripeio.ReleaseAll(x.pieces)
		x.pieces = nil
	case (x.userCount == 1) && (x.cancel != nil):
		// The user is the fetch itself, or else that has ended.
		x.cancel()
	}
}

// chargeExtents charges each unreserved extent to allowance or else to the budget, and discards those that neither
// covers. The extents that end after nextOffset have precedence. No call may be in progress.
func (e *extentReader) chargeExtents(nextOffset int64, allowance *idleAllowance) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	tryCharge := func(x *extent) bool {
		byteCount := int(x.end - x.offset)
		if (x.reservedBytes > 0) || allowance.tryCharge(byteCount) {
			return true
		}
		isReserved := e.reader.client.memory.tryReserve(byteCount, false)
		if isReserved {
			x.reservedBytes = byteCount
		}
		return isReserved
	}
	isRefused := false
	e.removeExtents(func(x *extent) bool {
		if (x.end > nextOffset) && !isRefused && !tryCharge(x) {
			isRefused = true
			e.plannedOffset = max(x.offset, nextOffset)
			e.throttleEndOffset = nextOffset + throttledBytes
		}
		return (x.end > nextOffset) && isRefused
	})
	e.removeExtents(func(x *extent) bool { return (x.end <= nextOffset) && !tryCharge(x) })
}

// inspectExtents reports whether e holds an extent, and whether one of them has yet to arrive.
func (e *extentReader) inspectExtents() (hasExtent, isFetching bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return len(e.extents) > 0, slices.ContainsFunc(e.extents, func(x *extent) bool { return !x.isDone() })
}

// discardExtents cancels the read-ahead. The calls in progress keep the extents that they have acquired.
func (e *extentReader) discardExtents() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.removeExtents(func(*extent) bool { return true })
	e.plannedOffset = 0
}
