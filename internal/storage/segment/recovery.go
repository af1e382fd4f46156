package segment

import (
	"fmt"
	"math"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// recoverStore brings the index from its checkpoint up to date. Without a
// checkpoint, that is a rebuild from the segments. Writing resumes in a new segment.
func (m *maintainer) recoverStore() error {
	s, x := m.store, m.store.index
	// After a process crash, files may exist in the page cache only.
	for _, directory := range []string{segmentsDirectory, deletesDirectory} {
		if err := filesystem.SyncDirectory(s.options.FS, s.joinPath(directory)); err != nil {
			return err
		}
	}
	segmentIDs, err := s.listFiles(segmentsDirectory)
	if err != nil {
		return err
	}
	err = s.removeStaleSummaries(segmentIDs)
	if err != nil {
		return err
	}
	err = s.checkSkippedSegments(segmentIDs)
	if err != nil {
		return err
	}
	removedLogNumber := s.readRemovedLogNumber()
	if !x.state.IsRebuilding && x.state.LogNumber < removedLogNumber {
		return fmt.Errorf("%w: it ends at delete log %d, but log %d has been removed", ErrIndexCorrupt, x.state.LogNumber, removedLogNumber)
	}
	m.log.lastNumber = max(x.state.LogNumber, removedLogNumber)
	// Sealed segments are considered for removal below, not by reclaimNow.
	m.activeSegmentID = math.MaxUint32
	lastSegmentID := x.state.Position.getSegmentID()
	for doneCount, segmentID := range segmentIDs {
		if x.state.IsRebuilding && (s.options.OnRebuildProgress != nil) {
			err = s.options.OnRebuildProgress(doneCount, len(segmentIDs))
			if err != nil {
				return err
			}
		}
		if segmentID >= x.state.Position.getSegmentID() {
			if err := m.replaySegment(max(x.state.Position, newPosition(segmentID, 0))); err != nil {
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
	for _, segmentID := range segmentIDs {
		if x.isRemovable(segmentID) {
			if err := m.reclaimSegment(segmentID); err != nil {
				return err
			}
		}
	}
	return nil
}

// replayDeletes applies every delete log, and returns the highest segment ID in them.
// A tombstone names a location, so applying an old one again is harmless.
func (m *maintainer) replayDeletes() (lastSegmentID uint32, err error) {
	s := m.store
	if m.log.numbers, err = s.listFiles(deletesDirectory); err != nil {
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
				m.addGarbage(t.location, number)
			}
			lastSegmentID = max(lastSegmentID, t.segmentID)
		}
	}
	return lastSegmentID, nil
}
