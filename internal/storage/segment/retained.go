package segment

import (
	"fmt"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// Some file systems keep the space of small holes allocated. There a store still punches, because a hole marks a
// delete, but it counts the space as retained until the segment has been rewritten and unlinked.

// retainedSpace is the dead space of one segment on such a file system.
type retainedSpace struct {
	// DeletedBytes is the data of deleted fragments. It excludes what a torn commit left.
	DeletedBytes uint64
	// Since is when the segment got its first dead space.
	Since Uptime
}

// probeFileSystem sets RetainsHoles. It runs before anything else uses the index.
func (s *Store) probeFileSystem() error {
	state := &s.index.state
	canFreePages, err := s.options.FS.CanFreePages(s.options.Directory)
	switch {
	case filesystem.IsFull(err): // The previous result remains.
	case err != nil:
		return fmt.Errorf("measure the space that a hole frees: %w", err)
	case canFreePages:
		state.RetainsHoles = false
		state.Retained = nil
	case !state.RetainsHoles:
		state.RetainsHoles = true
		s.index.retainEarlierHoles()
	}
	if !state.RetainsHoles {
		return nil
	}
	s.options.Logger.Warn("small holes free no space on this file system, so each segment with a deleted fragment " +
		"is copied; ext4 without bigalloc and XFS with 4 KiB blocks avoid that")
	for _, retained := range state.Retained {
		s.deletedBytes.Add(retained.DeletedBytes)
	}
	// On a full disk, the reserve must hold the copy of a segment.
	usage, err := s.options.FS.GetDiskUsage(s.options.Directory)
	s.options.SegmentBytes = min(s.options.SegmentBytes, int64(computeReserveBytes(usage.TotalBytes)/2))
	return err
}

// retainEarlierHoles records the segments that are longer than their live fragments can explain.
func (x *index) retainEarlierHoles() {
	for segmentID, usage := range x.segments {
		deadBytes := getOffset(usage.endPage) - usage.computeMaxLiveBytes()
		if deadBytes > 0 {
			x.retainSpace(segmentID, uint64(deadBytes))
		}
	}
}

// computeMaxLiveBytes allows each fragment a header page and a page of padding.
func (u segmentUsage) computeMaxLiveBytes() int64 {
	return min(int64(u.storedBytes+2*pageSize*u.fragmentCount), getOffset(u.endPage))
}

// retainSpace records dead space in a segment, unless the file system frees holes.
func (x *index) retainSpace(segmentID uint32, deletedBytes uint64) {
	if !x.state.RetainsHoles {
		return
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.state.Retained == nil {
		x.state.Retained = map[uint32]retainedSpace{}
	}
	retained, exists := x.state.Retained[segmentID]
	if !exists {
		retained.Since = x.getUptime()
	}
	retained.DeletedBytes += deletedBytes
	x.state.Retained[segmentID] = retained
	x.markChangedLocked()
}

// releaseRetainedSpace forgets an unlinked segment, and returns its DeletedBytes.
func (x *index) releaseRetainedSpace(segmentID uint32) uint64 {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	retained, exists := x.state.Retained[segmentID]
	if exists {
		delete(x.state.Retained, segmentID)
		x.markChangedLocked()
	}
	return retained.DeletedBytes
}

// GetRetainedAge returns the age of the oldest dead space that waits for the rewrite of its segment, or 0.
func (s *Store) GetRetainedAge() time.Duration {
	s.index.mutex.RLock()
	defer s.index.mutex.RUnlock()
	now := s.GetUptime()
	oldestSince := now
	for _, retained := range s.index.state.Retained {
		oldestSince = min(oldestSince, retained.Since)
	}
	return now.Sub(oldestSince)
}
