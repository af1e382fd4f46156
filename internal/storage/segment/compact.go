package segment

import (
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Compaction bounds the files, extents and header pages that a few live fragments keep,
// and replaces punching where that costs more. See journal/space-reclamation.md.
const (
	// A sealed segment is compacted when less than 1/compactionRatio of it is live,
	compactionRatio = 16
	// and it has not changed for compactionDelay: until then, its other fragments may be deleted too.
	compactionDelay = 10 * time.Minute
	// compactionInterval separates compactions, so that deletes are served in between.
	compactionInterval = time.Second

	// When punching is slow, a hole costs about as much as copying holeCostBytes.
	holeCostBytes = 96 << 10
	// At most 1/maxCopyRatio of a segment is copied to avoid holes.
	maxCopyRatio = 4
	// About moveWindowBytes are moved at a time, which bounds memory and the delay to other writes.
	moveWindowBytes = 2 << 20
)

// estimateCopyBytes returns the size of a copy of the live fragments, with a page each for padding and headers.
func (u segmentUsage) estimateCopyBytes() int64 {
	return int64(u.storedBytes + u.fragmentCount*pageSize)
}

// findSparseSegment returns the mostly dead sealed segment that has been unchanged for longest.
func (x *index) findSparseSegment() (segmentID uint32, changedAt time.Time, isFound bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for candidateID, usage := range x.segments {
		isSparse := (usage.fragmentCount > 0) && (usage.estimateCopyBytes()*compactionRatio < getOffset(usage.endPage))
		if isSparse && x.isSealedLocked(candidateID) && (!isFound || usage.changedAt.Before(changedAt)) {
			segmentID = candidateID
			changedAt = usage.changedAt
			isFound = true
		}
	}
	return segmentID, changedAt, isFound
}

// isCopyCheaper reports whether moving a segment's live fragments costs less than punching deadCopyCount holes.
func (x *index) isCopyCheaper(segmentID uint32, deadCopyCount int) bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	usage := x.segments[segmentID]
	holeCount := min(int64(deadCopyCount), int64(usage.fragmentCount)+1)
	copyBytes := usage.estimateCopyBytes()
	return x.isSealedLocked(segmentID) && (copyBytes < holeCount*holeCostBytes) &&
		(copyBytes*maxCopyRatio < getOffset(usage.endPage))
}

// postponeCompaction keeps a segment that cannot be emptied from blocking the others.
func (x *index) postponeCompaction(segmentID uint32) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	usage := x.segments[segmentID]
	usage.changedAt = time.Now()
	x.segments[segmentID] = usage
}

func (m *maintainer) scheduleCompaction() {
	if m.compactionTimer == nil {
		m.compactionTimer = time.After(compactionDelay)
	}
}

// compactSegment moves the live fragments of one sparse segment to the active one.
func (m *maintainer) compactSegment() error {
	s := m.store
	segmentID, changedAt, isFound := s.index.findSparseSegment()
	if !isFound {
		return nil
	}
	delay := compactionDelay - time.Since(changedAt)
	if delay > 0 {
		m.compactionTimer = time.After(delay)
		return nil
	}
	m.compactionTimer = time.After(compactionInterval)
	s.index.postponeCompaction(segmentID)
	m.moveFragments(segmentID, s.enqueueMoves)
	return m.reclaimSegment(segmentID)
}

// moveFragments passes a sealed segment's live fragments to write, which answers each request. The maintainer waits
// for the moves, so no delete can race them. A fragment that is corrupt, or whose write is refused, stays where it is.
func (m *maintainer) moveFragments(segmentID uint32, write func([]writeRequest)) {
	ids, err := m.store.listSegmentFragments(segmentID)
	if err != nil {
		m.store.options.Logger.Warn("cannot compact a segment", "segment", segmentID, "error", err)
	}
	moved := make(chan tombstone, moveWindowBytes/pageSize)
	for len(ids) > 0 {
		var window []writeRequest
		for windowBytes := 0; len(ids) > 0 && windowBytes < moveWindowBytes; ids = ids[1:] {
			request, err := m.store.prepareMove(ids[0], moved)
			if err == nil {
				window = append(window, request)
				windowBytes += request.getPaddedSize()
			}
		}
		write(window)
		for range window {
			previous := <-moved
			if previous.isValid() {
				m.addDeadSpace(previous, notLogged)
			}
		}
	}
}

// prepareMove reads a fragment. Its request sends the old location to moved, or a zero location on a failure.
func (s *Store) prepareMove(id protocol.FragmentID, moved chan<- tombstone) (writeRequest, error) {
	found, data, err := s.readVerified(id, true)
	if err != nil {
		return writeRequest{}, err
	}
	done := func(err error) {
		data.Release()
		if err != nil {
			moved <- tombstone{}
		} else {
			moved <- tombstone{id, found.location}
		}
	}
	return writeRequest{
		Fragment: Fragment{ID: id, ChecksumSeed: found.seed, ChecksumTable: found.table, Data: data.Bytes},
		moved:    found,
		done:     done,
	}, nil
}

// enqueueMoves writes to the active segment.
func (s *Store) enqueueMoves(requests []writeRequest) { s.commits.enqueueRequests(requests...) }
