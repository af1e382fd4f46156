package segment

import (
	"time"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A sync costs a hard disk three seeks, or the time in which it transfers 4 MiB. See journal/disk-classes.md.
const (
	maxHardDiskCommitBytes = 32 << 20
	// Deletes wait for hardDiskDeleteDelay to share a sync, unless there are minPromptDeleteCount of them.
	hardDiskDeleteDelay  = 2 * time.Second
	minPromptDeleteCount = 1024
	// Dead space of this age is reclaimed beyond the share of background time, so that a disk that is saturated by
	// reads still returns the space of aborted writes within 15 minutes.
	overdueDeadSpaceAge = 4 * time.Minute
)

// SetBackground replaces Options.Background, and with it the schedule of the store's I/O. Calls must not overlap.
func (s *Store) SetBackground(limiter *admission.TimeLimiter) {
	s.background.Store(limiter)
	s.commits.updateCommitLimit()
}

func (s *Store) isHardDisk() bool { return s.background.Load() != nil }

// IsSyncing reports whether a read would queue behind a commit, a batch of deletes or a checkpoint.
func (s *Store) IsSyncing() bool { return s.activeSyncCount.Load() > 0 }

// runInBackground runs and charges a step of the maintainer. If the disk's share of background time is
// used up and no dead space is overdue, it sets the step's timer instead.
func (m *maintainer) runInBackground(timer *<-chan time.Time, step func() error) {
	limiter := m.store.background.Load()
	if limiter.IsExhausted() && (m.store.GetDeadSpaceAge() < overdueDeadSpaceAge) {
		*timer = time.After(reclaimDelay)
		return
	}
	*timer = nil
	defer limiter.ChargeSince(time.Now())
	m.check(step())
}

// ReadAhead reads a whole fragment into the page cache with one seek. The read that follows reports any error.
func (s *Store) ReadAhead(id protocol.FragmentID) {
	found, err := s.findFragment(id, true)
	if err != nil {
		return
	}
	offset, size := allBlocks.locate(found.location)
	_ = s.files.use(found.segmentID, func(file filesystem.DataFile) error {
		cached, hasCache := file.(filesystem.CachedFile)
		if !hasCache {
			return nil
		}
		s.readAheadMutex.Lock()
		cached.StartReadAhead(offset, size)
		s.readAheadMutex.Unlock()
		var lastByte [1]byte
		_, err := file.ReadAt(lastByte[:], offset+size-1)
		return err
	})
}
