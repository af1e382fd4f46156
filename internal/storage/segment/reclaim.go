package segment

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/base/invariants"
)

// punchBatchCount dead copies are punched between two checks of a deadline.
const punchBatchCount = 256

// pageRange is the pages [start, end) of a segment.
type pageRange struct{ start, end uint32 }

// countPrefix returns the number of leading locations that match.
func countPrefix(locations []tombstone, isMatch func(tombstone) bool) int {
	count := slices.IndexFunc(locations, func(l tombstone) bool { return !isMatch(l) })
	if count >= 0 {
		return count
	}
	return len(locations)
}

// reclaimSegment returns a segment's dead space to the file system. It can be repeated, also after a crash.
func (m *maintainer) reclaimSegment(segmentID uint32) error {
	s := m.store
	pending := cmp.Or(m.deadSpace[segmentID], &deadSpace{})
	err := m.unlinkOrPunch(segmentID, pending.locations, pending.hasReplayedTombstones)
	if err != nil {
		return err
	}
	if !s.index.state.RetainsHoles {
		s.reclaimedBytes.Add(pending.deletedBytes)
	}
	m.removeDeadSpace(segmentID)
	return nil
}

// reclaimSegmentUntil is reclaimSegment, but leaves the rest of the dead space pending once deadline has passed.
// A segment can need tens of thousands of holes, and no checkpoint starts meanwhile, which eventually stops all writes.
func (m *maintainer) reclaimSegmentUntil(segmentID uint32, deadline time.Time) error {
	pending := m.deadSpace[segmentID]
	sortByDataPage(pending.locations)
	for (len(pending.locations) > punchBatchCount) && !m.store.index.isRemovable(segmentID) {
		batch := pending.locations[:punchBatchCount]
		err := m.unlinkOrPunch(segmentID, batch, pending.hasReplayedTombstones)
		if err != nil {
			return err
		}
		pending.locations = pending.locations[punchBatchCount:]
		for _, punched := range batch {
			pending.totalBytes -= uint64(punched.size)
		}
		if time.Now().After(deadline) {
			return nil
		}
	}
	return m.reclaimSegment(segmentID)
}

func sortByDataPage(locations []tombstone) {
	slices.SortFunc(locations, func(a, b tombstone) int { return cmp.Compare(a.dataPage, b.dataPage) })
}

func (m *maintainer) unlinkOrPunch(segmentID uint32, deadCopies []tombstone, hasReplayedTombstones bool) error {
	s := m.store
	if (s.Err() != nil) || s.options.IsReadOnly {
		return s.Err()
	}
	if s.index.isRemovable(segmentID) {
		err := s.checkSegmentIsDead(segmentID)
		if err != nil {
			return err
		}
		m.hasUnsyncedUnlinks = true
		err = ignoreNotExist(s.options.FS.Remove(s.getFilePath(segmentsDirectory, segmentID)))
		s.files.drop(segmentID)
		delete(m.punchedSegments, segmentID)
		if err == nil {
			s.reclaimedBytes.Add(s.index.releaseRetainedSpace(segmentID))
			err = s.removeSummary(segmentID)
		}
		return err
	}
	err := s.checkCopiesAreDead(deadCopies)
	if err != nil {
		return err
	}
	sortByDataPage(deadCopies)
	holes, err := m.planHoles(deadCopies)
	if (err == nil) && hasReplayedTombstones {
		holes, err = s.excludeLivePages(segmentID, holes)
	}
	if err != nil {
		return ignoreNotExist(err)
	}
	if invariants.Enabled {
		s.assertHolesAreDead(deadCopies, holes)
	}
	return m.punchHoles(segmentID, holes)
}

// planHoles returns the coalesced pages of sorted deadCopies, with the header of each group without a live record.
func (m *maintainer) planHoles(deadCopies []tombstone) ([]pageRange, error) {
	var holes []pageRange
	addHole := func(start, end uint32) {
		last := len(holes) - 1
		if last >= 0 && start <= holes[last].end {
			holes[last].end = max(holes[last].end, end)
		} else {
			holes = append(holes, pageRange{start, end})
		}
	}
	for len(deadCopies) > 0 {
		first := deadCopies[0]
		count := countPrefix(deadCopies, func(l tombstone) bool { return l.headerPage == first.headerPage })
		var err error
		// Reading a header costs a hard disk a seek, so there a header that outlives its first record stays.
		readsHeader := !m.store.isHardDisk() || (first.dataPage == first.headerPage+1)
		if readsHeader && !m.store.index.hasUnreadablePage(first.segmentID) {
			start := newPosition(first.segmentID, first.headerPage)
			err = m.store.scanGroups(start, first.headerPage+1, func(g group) (bool, error) {
				live, err := m.store.findLiveRecords(g, 1)
				if err == nil && len(live) == 0 {
					addHole(first.headerPage, g.getEndPage())
				}
				return false, err
			})
		}
		// An unreadable header stays until its segment is unlinked.
		if errors.Is(err, fs.ErrNotExist) || isOutOfDescriptors(err) {
			return nil, err
		}
		for _, l := range deadCopies[:count] {
			addHole(l.dataPage, l.getEndPage())
		}
		deadCopies = deadCopies[count:]
	}
	return holes, m.store.Err()
}

func (m *maintainer) punchHoles(segmentID uint32, holes []pageRange) error {
	if (len(holes) == 0) || m.store.options.IsReadOnly {
		return nil
	}
	m.punchedSegments[segmentID] = struct{}{}
	m.store.index.retainSpace(segmentID, 0)
	return m.store.files.useWritable(segmentID, func(file filesystem.DataFile) error {
		for _, hole := range holes {
			err := file.PunchHole(getOffset(hole.start), getOffset(hole.end-hole.start))
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// syncReclamation makes every hole and unlink durable. A rebuild would otherwise find deleted fragments.
func (m *maintainer) syncReclamation() error {
	m.store.activeSyncCount.Add(1)
	defer m.store.activeSyncCount.Add(-1)
	if m.hasUnsyncedUnlinks {
		err := filesystem.SyncDirectory(m.store.options.FS, m.store.joinPath(segmentsDirectory))
		if err != nil {
			return err
		}
		m.hasUnsyncedUnlinks = false
	}
	for segmentID := range m.punchedSegments {
		err := m.store.syncSegment(segmentID)
		if ignoreNotExist(err) != nil {
			return err
		}
		delete(m.punchedSegments, segmentID)
	}
	return nil
}

func (s *Store) syncSegment(segmentID uint32) error {
	return s.files.use(segmentID, func(file filesystem.DataFile) error {
		err := file.SyncData()
		if err != nil {
			return s.fail(err)
		}
		return nil
	})
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
