package segment

import (
	"cmp"
	"fmt"
	"math"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// recoverStore brings the index from its checkpoint up to date. Without a
// checkpoint, that is a rebuild from the segments. Writing resumes in a new segment.
func (m *maintainer) recoverStore() error {
	s := m.store
	x := m.store.index
	segmentIDs, err := s.listDurableSegments()
	if err == nil {
		err = s.checkUnreadablePages()
	}
	if err != nil {
		return err
	}
	removedLogNumber := s.readRemovedLogNumber()
	if !x.state.IsRebuilding && x.state.LogNumber < removedLogNumber {
		return fmt.Errorf(
			"%w: it ends at delete log %d, but log %d has been removed", ErrIndexCorrupt, x.state.LogNumber,
			removedLogNumber,
		)
	}
	m.log.lastNumber = max(x.state.LogNumber, removedLogNumber)
	// Sealed segments are considered for removal below, not by reclaimNow.
	m.activeSegmentID = math.MaxUint32
	lastSegmentID := x.state.Position.getSegmentID()
	for doneCount, segmentID := range segmentIDs {
		if x.state.IsRebuilding && (s.options.OnRebuildProgress != nil) {
			err = s.options.OnRebuildProgress(s, doneCount, len(segmentIDs))
			if err != nil {
				return err
			}
		}
		if segmentID >= x.state.Position.getSegmentID() {
			err := m.replaySegment(max(x.state.Position, newPosition(segmentID, 0)))
			if err != nil {
				return fmt.Errorf("replay segment %d: %w", segmentID, err)
			}
			lastSegmentID = segmentID
		}
	}
	lastDeletedSegmentID, err := m.replayDeletes()
	if err != nil {
		return err
	}
	m.activeSegmentID = max(lastSegmentID, lastDeletedSegmentID) + 1
	x.state.IsRebuilding = false
	x.apply(nil, newPosition(m.activeSegmentID, 0))
	err = s.checkAllSegments()
	if err != nil {
		return err
	}
	err = m.removeEmptySegments(segmentIDs)
	if err != nil {
		return err
	}
	return s.finishUpgrade()
}

func (m *maintainer) removeEmptySegments(segmentIDs []uint32) error {
	for _, segmentID := range segmentIDs {
		if !m.store.index.isRemovable(segmentID) {
			continue
		}
		err := m.checkSegmentIsEmpty(segmentID)
		if err == nil {
			err = m.reclaimSegment(segmentID)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkSegmentIsEmpty refuses an index that lists nothing in a segment with a fragment that was never deleted.
// The segment may have been absent during a rebuild, or been written by v0.1.0, which ignores an external index.
func (m *maintainer) checkSegmentIsEmpty(segmentID uint32) error {
	contents, err := m.store.readContents(newPosition(segmentID, 0))
	if err != nil {
		return err
	}
	isDead := map[location]bool{}
	for _, dead := range cmp.Or(m.deadSpace[segmentID], &deadSpace{}).locations {
		isDead[dead.location] = true
	}
	for _, r := range contents.records {
		if isDead[r.location] {
			continue
		}
		r.check = max(r.check, checkForHole)
		isStored, err := m.store.checkRecord(r)
		if err != nil {
			return err
		}
		if isStored {
			return fmt.Errorf("%w: it lacks fragment %s in segment %d", ErrIndexCorrupt, r.id, segmentID)
		}
	}
	return nil
}

// listDurableSegments also removes the summaries that have no segment.
func (s *Store) listDurableSegments() ([]uint32, error) {
	if s.options.IsReadOnly {
		return s.listFiles(segmentsDirectory)
	}
	// After a process crash, files may exist in the page cache only.
	for _, directory := range []string{segmentsDirectory, deletesDirectory} {
		err := filesystem.SyncDirectory(s.options.FS, s.joinPath(directory))
		if err != nil {
			return nil, err
		}
	}
	segmentIDs, err := s.listFiles(segmentsDirectory)
	if err != nil {
		return nil, err
	}
	return segmentIDs, s.removeStaleSummaries(segmentIDs)
}

// finishUpgrade removes the trace of an earlier release, once the removal of its stale summaries is durable.
func (s *Store) finishUpgrade() error {
	if !s.wasOpenedByEarlierRelease || s.options.IsReadOnly {
		return nil
	}
	err := filesystem.SyncDirectory(s.options.FS, s.joinPath(summariesDirectory))
	if err != nil {
		return err
	}
	return s.options.FS.Remove(s.joinPath(legacyReserveName))
}

// syncBeforeReplay keeps recovery from finding what a power loss could still take back. A read-only store
// acknowledges no write, so it may serve that too.
func (s *Store) syncBeforeReplay(path string) error {
	if s.options.IsReadOnly {
		return nil
	}
	return filesystem.SyncAndEvict(s.options.FS, path)
}

// replayDeletes applies every delete log, and returns the highest segment ID in them.
// A tombstone names a location, so applying an old one again is harmless.
func (m *maintainer) replayDeletes() (lastSegmentID uint32, err error) {
	s := m.store
	m.log.numbers, err = s.listFiles(deletesDirectory)
	if err != nil {
		return 0, err
	}
	for _, number := range m.log.numbers {
		m.log.lastNumber = max(m.log.lastNumber, number)
		contents, err := s.salvageSyncedFile(s.getFilePath(deletesDirectory, number))
		if err != nil {
			return 0, err
		}
		for _, t := range parseTombstones(contents, s.identity.Salt) {
			current, err := s.index.get(t.id)
			if err != nil {
				return 0, err
			}
			deleted := []change{{id: t.id, previous: current}}
			if current.location == t.location {
				m.applyDeletes(deleted, number)
			} else {
				if current.isPresent() && current.getPosition() < t.getPosition() {
					m.applyDeletes(deleted, notLogged)
				}
				m.addDeadSpace(t, number).hasReplayedTombstones = true
			}
			lastSegmentID = max(lastSegmentID, t.segmentID)
		}
	}
	return lastSegmentID, nil
}
