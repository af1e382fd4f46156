package segment

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A hole can cost the device as much as a large write, whatever its size. So when
// punching is slow, small dead ranges wait: adjacent fragments are deleted too, and the holes
// merge or the segment empties. See journal/space-reclamation.md.
const (
	// reclaimDelay separates the passes over the dead space.
	reclaimDelay = time.Second
	// Dead space that could still wait takes at most 1/punchDutyRatio of the time.
	punchDutyRatio = 50
	// Dead space does not wait longer than maxDeadSpaceAge,
	maxDeadSpaceAge = 45 * time.Second
	// nor if its fragments average largeDeadSpaceBytes,
	largeDeadSpaceBytes = 512 << 10
	// nor while all of it exceeds 1/freeSpaceRatio of the free space.
	freeSpaceRatio = 16
)

// deadSpace is the dead copies in one segment that have not been punched.
type deadSpace struct {
	locations []tombstone
	// hasReplayedTombstones is set if some of locations come from a delete log only, and not from the index.
	// An outdated log can name a segment whose number has been reused.
	hasReplayedTombstones bool
	// totalBytes is the size of locations. deletedBytes omits moved and torn copies, and includes punched batches.
	totalBytes, deletedBytes uint64
	createdAt                time.Time
	// logNumber is the first delete log from which recovery derives this dead space. That log
	// is kept. If it is notLogged, the dead space must be reclaimed before the next checkpoint.
	logNumber uint32
}

const notLogged = 0

func (m *maintainer) addDeadSpace(dead tombstone, logNumber uint32) *deadSpace {
	pending := m.deadSpace[dead.segmentID]
	if pending == nil {
		pending = &deadSpace{createdAt: time.Now(), logNumber: logNumber}
		m.deadSpace[dead.segmentID] = pending
		m.store.oldestDeadSpaceTime.CompareAndSwap(nil, &pending.createdAt)
	}
	pending.locations = append(pending.locations, dead)
	pending.totalBytes += uint64(dead.size)
	pending.logNumber = min(pending.logNumber, logNumber)
	return pending
}

// removeDeadSpace forgets the reclaimed dead space of a segment.
func (m *maintainer) removeDeadSpace(segmentID uint32) {
	removed := m.deadSpace[segmentID]
	delete(m.deadSpace, segmentID)
	if (removed == nil) || (m.store.oldestDeadSpaceTime.Load() != &removed.createdAt) {
		return
	}
	var oldestTime *time.Time
	for _, pending := range m.deadSpace {
		if (oldestTime == nil) || pending.createdAt.Before(*oldestTime) {
			oldestTime = &pending.createdAt
		}
	}
	m.store.oldestDeadSpaceTime.Store(oldestTime)
}

// GetDeadSpaceAge returns the time since the earliest delete whose hole is not punched yet, or 0.
func (s *Store) GetDeadSpaceAge() time.Duration {
	oldestTime := s.oldestDeadSpaceTime.Load()
	if oldestTime == nil {
		return 0
	}
	return time.Since(*oldestTime)
}

// reclaimNow unlinks the empty segments and punches the dead space that isSelected.
func (m *maintainer) reclaimNow(isSelected func(*deadSpace) bool) error {
	index := m.store.index
	// A segment whose fragments were deleted while it was active has no dead space left when it is sealed.
	for ; m.activeSegmentID < index.getFirstUnsealedID(); m.activeSegmentID++ {
		if index.isRemovable(m.activeSegmentID) {
			err := m.reclaimSegment(m.activeSegmentID)
			if err != nil {
				return err
			}
		}
	}
	for segmentID, pending := range m.deadSpace {
		if isSelected(pending) || index.isRemovable(segmentID) {
			err := m.reclaimSegment(segmentID)
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// reclaimDueDeadSpace makes one pass, oldest dead space first. After reclaimDelay it
// yields to deletes and checkpoints, and sets reclaimTimer to continue at once.
func (m *maintainer) reclaimDueDeadSpace() error {
	deadline := time.Now().Add(reclaimDelay)
	err := m.reclaimNow(func(*deadSpace) bool { return false })
	if err != nil {
		return err
	}
	var totalBytes uint64
	for _, pending := range m.deadSpace {
		totalBytes += pending.totalBytes
	}
	limitBytes := m.store.GetStats().FreeBytes / freeSpaceRatio
	oldestFirst := func(a, b uint32) int {
		return cmp.Or(m.deadSpace[a].createdAt.Compare(m.deadSpace[b].createdAt), cmp.Compare(a, b))
	}
	for _, segmentID := range slices.SortedFunc(maps.Keys(m.deadSpace), oldestFirst) {
		pending := m.deadSpace[segmentID]
		start := time.Now()
		// The credit lets a pass punch several segments before the duty limit applies.
		if m.store.isHardDisk() || m.punchDebtEnd.Sub(start) > reclaimDelay {
			isLarge := pending.totalBytes >= largeDeadSpaceBytes*uint64(len(pending.locations))
			// On a hard disk, large holes would fragment the segments that reuse their space.
			isUrgent := isLarge && !m.store.isHardDisk()
			if !isUrgent && totalBytes <= limitBytes && start.Sub(pending.createdAt) < maxDeadSpaceAge {
				continue
			}
			// A copy would cost a hard disk one seek per fragment.
			if !m.store.isHardDisk() && m.store.index.isCopyCheaper(segmentID, len(pending.locations)) {
				m.moveFragments(segmentID, m.store.enqueueMoves)
			}
		}
		totalBytes -= min(totalBytes, pending.totalBytes)
		err := m.reclaimSegmentUntil(segmentID, deadline)
		if err != nil {
			return err
		}
		debt := max(m.punchDebtEnd.Sub(start), 0) + time.Since(start)*punchDutyRatio
		m.punchDebtEnd = start.Add(min(debt, maxDeadSpaceAge))
		if time.Now().After(deadline) {
			m.reclaimTimer = time.After(0)
			break
		}
	}
	m.scheduleCompaction()
	return nil
}
