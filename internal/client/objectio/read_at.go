package objectio

import (
	"slices"
	"sync"
)

// maxSequenceCount bounds the idle sequences of one Reader.
const maxSequenceCount = 32

// sequenceTable assigns the calls of ReadAt to sequences.
type sequenceTable struct {
	mutex sync.Mutex
	// sequences is ordered from the least to the most recently used.
	sequences []*sequence
	// newest is nil, or the sequence that was added last.
	newest *sequence
}

// sequence is a series of nearly consecutive reads.
type sequence struct {
	extentReader
	// The following fields are guarded by sequenceTable.mutex.
	// nextOffset is the highest end of a read, and byteCount is the sum of their sizes.
	nextOffset, byteCount int64
	userCount             int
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
// The caller bounds the memory that this takes.
func StartReadAhead(reader *Reader, byteCount int64) {
	if reader.isInline {
		return
	}
	s := reader.sequences.acquireSequence(reader, newReadAheadWindow(0, reader.info.Size, true), 0)
	defer reader.sequences.releaseSequence(s)
	s.readAhead(0, byteCount)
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
	index := slices.IndexFunc(t.sequences, func(s *sequence) bool { return s.userCount == 0 })
	if (len(t.sequences) > maxSequenceCount) && (index >= 0) {
		t.sequences[index].discardExtents()
		t.sequences = slices.Delete(t.sequences, index, index+1)
	}
}

func (t *sequenceTable) discardAll() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, s := range t.sequences {
		s.discardExtents()
	}
}
