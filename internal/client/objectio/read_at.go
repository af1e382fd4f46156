package objectio

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxSequenceCount bounds the idle sequences of one Reader.
	maxSequenceCount = 32
	// sequenceIdleTimeout returns the memory of an abandoned sequence to the other transfers.
	sequenceIdleTimeout = 30 * time.Second
)

// sequenceTable assigns the calls of ReadAt to sequences.
//
// Invariant: each extent of a sequence without a user has a reservation, or is charged to allowance.
type sequenceTable struct {
	mutex sync.Mutex
	// sequences is ordered from the least to the most recently used.
	sequences []*sequence
	// newest is nil, or the sequence that was added last.
	newest    *sequence
	allowance idleAllowance
	// idleTimer is nil unless it is pending.
	idleTimer *time.Timer
}

// idleAllowance counts what the idle sequences of one Reader hold without a reservation.
type idleAllowance struct {
	// slots is memoryBudget.idleReaders.
	slots     *semaphore.Weighted
	hasSlot   bool
	usedBytes int
}

func (a *idleAllowance) tryCharge(byteCount int) bool {
	totalBytes := a.usedBytes + byteCount
	if totalBytes > largeIdleBytes {
		return false
	}
	if (totalBytes > smallReadBytes) && !a.hasSlot {
		a.hasSlot = a.slots.TryAcquire(1)
		if !a.hasSlot {
			return false
		}
	}
	a.usedBytes = totalBytes
	return true
}

func (a *idleAllowance) releaseUnusedSlot() {
	if a.hasSlot && (a.usedBytes <= smallReadBytes) {
		a.hasSlot = false
		a.slots.Release(1)
	}
}

// sequence is a series of nearly consecutive reads.
type sequence struct {
	extentReader
	// The following fields are guarded by sequenceTable.mutex.
	// nextOffset is the highest end of a read, and byteCount is the sum of their sizes.
	nextOffset, byteCount int64
	userCount             int
	// activeAt is when a call has ended, or a fetch was found in flight.
	activeAt time.Time
}

// continuesWith tolerates a distance that is small beside the bytes read, so random reads start no read-ahead.
func (s *sequence) continuesWith(offset int64) bool {
	distance := max(offset-s.nextOffset, s.nextOffset-offset)
	return distance <= min(max(s.byteCount/2, minReorderBytes), maxReorderBytes)
}

// readSequence fills destination, which must be within the object.
func (r *Reader) readSequence(destination []byte, offset int64) error {
	end := offset + int64(len(destination))
	s := r.sequences.acquireSequence(r, newReadAheadWindow(offset, r.info.Size, false), end)
	defer r.sequences.releaseSequence(s)
	for offset < end {
		acquired, err := s.acquireExtent(offset, end)
		if err != nil {
			return err
		}
		copiedCount := copy(destination, acquired.getBytes(offset))
		s.releaseExtent(acquired, int64(copiedCount))
		destination = destination[copiedCount:]
		offset += int64(copiedCount)
	}
	return nil
}

// StartReadAhead makes reader fetch its first byteCount bytes, for calls of ReadAt that will read the whole object.
// It fetches less if the memory budget is short.
func StartReadAhead(reader *Reader, byteCount int64) {
	if reader.isInline {
		return
	}
	window := newReadAheadWindow(0, reader.info.Size, true)
	window.predictedBytes = byteCount
	s := reader.sequences.acquireSequence(reader, window, 0)
	defer reader.sequences.releaseSequence(s)
	s.readAhead(0, 0)
}

// acquireSequence returns the sequence of a read from window.start to end. It uses window if it must add one.
func (t *sequenceTable) acquireSequence(reader *Reader, window readAheadWindow, end int64) *sequence {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var found *sequence
	for index, candidate := range slices.Backward(t.sequences) {
		if candidate.continuesWith(window.start) {
			found = candidate
			t.sequences = slices.Delete(t.sequences, index, index+1)
			break
		}
	}
	if found == nil {
		if (t.newest != nil) && (t.newest.byteCount >= minReadAheadBytes) {
			// A program that reads regions of a file reads one like another.
			window.predictedBytes = min(t.newest.byteCount, maxPredictedBytes)
		}
		found = &sequence{extentReader: extentReader{reader: reader, window: window}}
		t.newest = found
		t.allowance.slots = reader.client.memory.idleReaders
	}
	t.sequences = append(t.sequences, found)
	found.nextOffset = max(found.nextOffset, end)
	found.byteCount += end - window.start
	found.userCount++
	return found
}

// releaseSequence discards the least recently used idle sequence beyond maxSequenceCount.
func (t *sequenceTable) releaseSequence(released *sequence) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	released.userCount--
	released.activeAt = time.Now()
	index := slices.IndexFunc(t.sequences, func(s *sequence) bool { return s.userCount == 0 })
	if (len(t.sequences) > maxSequenceCount) && (index >= 0) {
		t.sequences[index].discardExtents()
		t.sequences = slices.Delete(t.sequences, index, index+1)
	}
	t.chargeIdleSequences()
}

// chargeIdleSequences requires the mutex, and restores the invariant. The allowance goes to the latest sequences.
func (t *sequenceTable) chargeIdleSequences() {
	t.allowance.usedBytes = 0
	for _, s := range slices.Backward(t.sequences) {
		if s.userCount > 0 {
			continue
		}
		s.chargeExtents(s.nextOffset, &t.allowance)
		if t.idleTimer != nil {
			continue
		}
		hasExtent, _ := s.inspectExtents()
		if hasExtent {
			t.idleTimer = time.AfterFunc(sequenceIdleTimeout, t.removeExpiredSequences)
		}
	}
	t.allowance.releaseUnusedSlot()
}

// removeExpiredSequences lets a slow caller start again with a small read-ahead.
func (t *sequenceTable) removeExpiredSequences() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.idleTimer = nil
	t.sequences = slices.DeleteFunc(t.sequences, func(s *sequence) bool {
		_, isFetching := s.inspectExtents()
		if isFetching {
			s.activeAt = time.Now()
		}
		if (s.userCount > 0) || (time.Since(s.activeAt) < sequenceIdleTimeout) {
			return false
		}
		s.discardExtents()
		return true
	})
	t.chargeIdleSequences()
}

// discardAll requires that the Reader's context has ended.
func (t *sequenceTable) discardAll() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, s := range t.sequences {
		s.discardExtents()
	}
	if t.idleTimer != nil {
		t.idleTimer.Stop()
	}
	t.chargeIdleSequences()
}
