package segment

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/checksum"
	"github.com/curlew-genomics/cpstore/internal/filesystem"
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
	for segmentID, usage := range x.segments {
		if _, exists := slices.BinarySearch(segmentIDs, segmentID); !exists && usage.fragmentCount > 0 {
			return fmt.Errorf("%w: it has %d fragments in segment %d, which is missing", ErrIndexCorrupt, usage.fragmentCount, segmentID)
		}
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

// replaySegment adds the groups from start on to the index.
func (m *maintainer) replaySegment(start Position) error {
	s, segmentID := m.store, start.getSegmentID()
	// The last commit may be in the page cache only, and a repeated write would be acknowledged from it.
	if err := filesystem.SyncAndEvict(s.options.FS, s.getFilePath(segmentsDirectory, segmentID)); err != nil {
		return err
	}
	var groups []group
	var gaps []pageRange
	page := start.getPage()
	addGap := func(end uint32) {
		if page < end {
			gaps = append(gaps, pageRange{page, end})
		}
	}
	err := s.scanGroups(start, math.MaxUint32, func(g group) (bool, error) {
		addGap(g.getHeaderPage())
		groups, page = append(groups, g), g.getEndPage()
		return true, nil
	})
	if err != nil {
		return err
	}
	info, err := s.options.FS.Stat(s.getFilePath(segmentsDirectory, segmentID))
	if err != nil {
		return err
	}
	addGap(countPages(info.Size()))
	for _, g := range groups {
		// A later commit proves that this one was synced.
		if err := m.replayGroup(g, g.commitPage == groups[len(groups)-1].commitPage); err != nil {
			return err
		}
	}
	// No header describes these pages: they are holes, or what is left of a torn commit.
	if err := m.punchHoles(segmentID, gaps); err != nil && !filesystem.IsFull(err) {
		return err
	}
	s.index.apply(nil, newPosition(segmentID+1, 0))
	if _, isUrgent, _ := s.index.getBacklog(); !isUrgent || !s.index.state.IsRebuilding {
		return nil
	}
	write, err := m.prepareCheckpoint()
	if err != nil {
		return err
	}
	return write()
}

func (m *maintainer) replayGroup(g group, mayBeTorn bool) error {
	x := m.store.index
	for _, r := range g.records {
		isIntact, err := m.checkRecord(r, mayBeTorn)
		if err != nil {
			return err
		}
		if !isIntact {
			m.addGarbage(r.location, notLogged)
			continue
		}
		previous, err := x.get(r.id)
		if err != nil {
			return err
		}
		if previous.isPresent() {
			m.addGarbage(previous.location, notLogged)
		}
		// A second copy may be a write that followed the delete of the first, so it is unconfirmed too.
		x.apply([]change{{id: r.id, previous: previous, next: r.entry, isNew: true}}, 0)
	}
	return nil
}

// checkRecord reports whether a record is neither torn nor, in a rebuild, punched.
// It does not look for other corruption, which is the scrubber's job.
func (m *maintainer) checkRecord(r record, mayBeTorn bool) (bool, error) {
	s := m.store
	if !mayBeTorn {
		if !s.index.state.IsRebuilding {
			return true, nil
		}
		// The tombstones of old deletes are gone, so a hole is what marks them.
		firstPage, err := s.readExtent(r.segmentID, getOffset(r.dataPage), pageSize)
		if err != nil {
			return false, ignoreEOF(err)
		}
		defer firstPage.Release()
		if !bytes.Equal(firstPage.Bytes, zeroPage[:]) {
			return true, nil
		}
	}
	data, err := s.readExtent(r.segmentID, getOffset(r.dataPage), getOffset(countPages(int64(r.size))))
	if err != nil {
		return false, ignoreEOF(err)
	}
	defer data.Release()
	return checksum.VerifyBlocks(r.table, r.seed, 0, data.Bytes[:r.size]) == nil, nil
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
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
		contents, err := readSyncedFile(s.options.FS, s.getFilePath(deletesDirectory, number))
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

// readSyncedFile returns contents that a power loss can no longer take back.
func readSyncedFile(fileSystem filesystem.FS, path string) ([]byte, error) {
	if err := filesystem.SyncAndEvict(fileSystem, path); err != nil {
		return nil, err
	}
	return filesystem.ReadFile(fileSystem, path)
}
