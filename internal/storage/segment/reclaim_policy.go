package segment

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A hole can cost the device as much as a large write, whatever its size. So when
// punching is slow, small garbage waits: its neighbours die too, and the holes
// merge or the segment empties. See journal/space-reclamation.md.
const (
	// reclaimDelay separates the passes over the garbage.
	reclaimDelay = time.Second
	// Garbage that could still wait takes at most 1/punchDutyRatio of the time.
	punchDutyRatio = 50
	// Garbage does not wait longer than maxGarbageAge,
	maxGarbageAge = 45 * time.Second
	// nor if its fragments average largeGarbageBytes,
	largeGarbageBytes = 512 << 10
	// nor while all of it exceeds 1/freeSpaceRatio of the free space.
	freeSpaceRatio = 16
)

// garbage is the dead copies in one segment that have not been punched.
type garbage struct {
	locations []location
	// deletedBytes is the part of totalBytes that was deleted, as opposed to moved or torn.
	totalBytes, deletedBytes uint64
	createdAt                time.Time
	// logNumber is the first delete log from which recovery derives this garbage. That log
	// is kept. If it is notLogged, the garbage must be reclaimed before the next checkpoint.
	logNumber uint32
}

const notLogged = 0

func (m *maintainer) addGarbage(dead location, logNumber uint32) *garbage {
	pending := m.garbage[dead.segmentID]
	if pending == nil {
		pending = &garbage{createdAt: time.Now(), logNumber: logNumber}
		m.garbage[dead.segmentID] = pending
		m.store.index.oldestGarbageTime.CompareAndSwap(nil, &pending.createdAt)
	}
	pending.locations = append(pending.locations, dead)
	pending.totalBytes += uint64(dead.size)
	pending.logNumber = min(pending.logNumber, logNumber)
	return pending
}

// removeGarbage forgets the reclaimed garbage of a segment.
func (m *maintainer) removeGarbage(segmentID uint32) {
	removed := m.garbage[segmentID]
	delete(m.garbage, segmentID)
	if (removed == nil) || (m.store.index.oldestGarbageTime.Load() != &removed.createdAt) {
		return
	}
	var oldestTime *time.Time
	for _, pending := range m.garbage {
		if (oldestTime == nil) || pending.createdAt.Before(*oldestTime) {
			oldestTime = &pending.createdAt
		}
	}
	m.store.index.oldestGarbageTime.Store(oldestTime)
}

// GetGarbageAge returns the time since the earliest delete whose hole is not punched yet, or 0.
func (s *Store) GetGarbageAge() time.Duration {
	oldestTime := s.index.oldestGarbageTime.Load()
	if oldestTime == nil {
		return 0
	}
	return time.Since(*oldestTime)
}

// reclaimNow unlinks the empty segments and punches the garbage that isSelected.
func (m *maintainer) reclaimNow(isSelected func(*garbage) bool) error {
	index := m.store.index
	// A segment whose fragments died while it was active has no garbage left when it is sealed.
	for ; m.activeSegmentID < index.getFirstUnsealedID(); m.activeSegmentID++ {
		if index.isRemovable(m.activeSegmentID) {
			if err := m.reclaimSegment(m.activeSegmentID); err != nil {
				return err
			}
		}
	}
	for segmentID, pending := range m.garbage {
		if isSelected(pending) || index.isRemovable(segmentID) {
			if err := m.reclaimSegment(segmentID); err != nil {
				return err
			}
		}
	}
	return nil
}

// reclaimDueGarbage makes one pass, oldest garbage first. After reclaimDelay it
// gives way to deletes, and sets reclaimTimer to continue at once.
func (m *maintainer) reclaimDueGarbage() error {
	passStart := time.Now()
	if err := m.reclaimNow(func(*garbage) bool { return false }); err != nil {
		return err
	}
	var totalBytes uint64
	for _, pending := range m.garbage {
		totalBytes += pending.totalBytes
	}
	limitBytes := m.store.GetStats().FreeBytes / freeSpaceRatio
	oldestFirst := func(a, b uint32) int {
		return cmp.Or(m.garbage[a].createdAt.Compare(m.garbage[b].createdAt), cmp.Compare(a, b))
	}
	for _, segmentID := range slices.SortedFunc(maps.Keys(m.garbage), oldestFirst) {
		pending, start := m.garbage[segmentID], time.Now()
		if start.Sub(passStart) > reclaimDelay {
			m.reclaimTimer = time.After(0)
			break
		}
		// The credit lets a pass punch several segments before the duty limit applies.
		if m.store.isHardDisk() || m.punchDebtEnd.Sub(start) > reclaimDelay {
			isLarge := pending.totalBytes >= largeGarbageBytes*uint64(len(pending.locations))
			// On a hard disk, large holes would fragment the segments that reuse their space.
			isUrgent := isLarge && !m.store.isHardDisk()
			if !isUrgent && totalBytes <= limitBytes && start.Sub(pending.createdAt) < maxGarbageAge {
				continue
			}
			// A copy would cost a hard disk one seek per fragment.
			if !m.store.isHardDisk() && m.store.index.isCopyCheaper(segmentID, len(pending.locations)) {
				m.moveFragments(segmentID, m.store.enqueueMoves)
			}
		}
		totalBytes -= min(totalBytes, pending.totalBytes)
		if err := m.reclaimSegment(segmentID); err != nil {
			return err
		}
		debt := max(m.punchDebtEnd.Sub(start), 0) + time.Since(start)*punchDutyRatio
		m.punchDebtEnd = start.Add(min(debt, maxGarbageAge))
	}
	m.scheduleCompaction()
	return nil
}
