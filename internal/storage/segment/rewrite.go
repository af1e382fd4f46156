package segment

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A rewrite returns retained space by copying the live fragments of some segments to a new one. That is not the
// active segment: among new writes, some of which abort, they would be copied again and again.
// See journal/space-reclamation.md.
const (
	// rewriteDelay lets a segment's other aborted writes expire too. It does not
	// apply while the retained space exceeds 1/freeSpaceRatio of the free space.
	rewriteDelay = 3 * time.Minute
	// rewriteCheckInterval separates the searches that find nothing to rewrite.
	rewriteCheckInterval = 5 * time.Second

	// Each rewrite seals the active segment early. Segments below 1/mergeCount of
	// the full size are merged when mergeCount of them are unchanged for compactionDelay.
	mergeCount = 16
)

// rewriteSegments runs one rewrite, if any is due. It pauses for as long as it took, so rewrites use half of the time.
func (m *maintainer) rewriteSegments() error {
	startTime := time.Now()
	maps.DeleteFunc(m.rewriteFailedAt, func(_ uint32, failedAt time.Time) bool {
		return startTime.Sub(failedAt) >= rewriteDelay
	})
	sourceIDs := m.listRewriteSources()
	if len(sourceIDs) == 0 {
		return nil
	}
	target := m.store.commits.reserveSegment()
	defer target.sealSegment()
	remainingBytes := m.store.options.SegmentBytes
	for i, sourceID := range sourceIDs {
		remainingBytes -= m.store.index.getUsage(sourceID).computeMaxLiveBytes()
		if i > 0 && remainingBytes < 0 {
			break
		}
		err := m.rewriteSegment(sourceID, target)
		if err != nil {
			return err
		}
	}
	m.rewriteTimer = time.After(time.Since(startTime))
	return nil
}

// listRewriteSources returns the segments to merge, or else the due ones, most space per copied byte first.
func (m *maintainer) listRewriteSources() []uint32 {
	x := m.store.index
	stats := m.store.GetStats()
	isSpaceLow := stats.UnreclaimedBytes > stats.FreeBytes/freeSpaceRatio
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	smallIDs := m.listSmallSegmentsLocked()
	if len(smallIDs) >= mergeCount {
		return smallIDs
	}
	now := x.getUptime()
	yields := map[uint32]float64{}
	for segmentID, retained := range x.state.Retained {
		isDue := isSpaceLow || now.Sub(retained.Since) >= rewriteDelay
		if isDue && m.canRewriteLocked(segmentID) {
			yields[segmentID] = float64(retained.DeletedBytes) / float64(x.segments[segmentID].storedBytes+1)
		}
	}
	return slices.SortedFunc(maps.Keys(yields), func(a, b uint32) int {
		return cmp.Or(cmp.Compare(yields[b], yields[a]), cmp.Compare(a, b))
	})
}

// canRewriteLocked excludes a segment that a rewrite would fail to unlink.
func (m *maintainer) canRewriteLocked(segmentID uint32) bool {
	return m.rewriteFailedAt[segmentID].IsZero() && !m.store.index.hasUnreadablePageLocked(segmentID)
}

func (m *maintainer) listSmallSegmentsLocked() []uint32 {
	x := m.store.index
	var smallIDs []uint32
	for segmentID, usage := range x.segments {
		isSmall := usage.fragmentCount > 0 && getOffset(usage.endPage)*mergeCount < m.store.options.SegmentBytes
		isSealed := x.isSealedLocked(segmentID)
		isIdle := time.Since(usage.changedAt) >= compactionDelay
		if isSmall && isSealed && isIdle && m.canRewriteLocked(segmentID) {
			smallIDs = append(smallIDs, segmentID)
		}
	}
	slices.Sort(smallIDs)
	return smallIDs
}

// rewriteSegment empties and unlinks a segment. One that keeps a fragment is tried again after rewriteDelay.
func (m *maintainer) rewriteSegment(sourceID uint32, target *committer) error {
	s := m.store
	space, err := s.options.FS.GetDiskUsage(s.options.Directory)
	if err != nil {
		return err
	}
	// A partial copy would free nothing, and use up the reserve.
	if int64(space.AvailBytes) >= s.index.getUsage(sourceID).computeMaxLiveBytes() {
		m.moveFragments(sourceID, target.commit)
	}
	if !s.index.isRemovable(sourceID) {
		m.rewriteFailedAt[sourceID] = time.Now()
		s.options.Logger.Warn("cannot rewrite a segment: a fragment is corrupt, or the disk is full",
			"segment", sourceID)
	}
	return m.reclaimSegment(sourceID)
}
