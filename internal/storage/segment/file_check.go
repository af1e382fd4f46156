package segment

import (
	"fmt"
	"maps"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// A descriptor outlives the removal, renaming or unmounting of its file, and the index outlives the data that it
// lists. The checks in this file compare both with the files at the store's path. A mismatch fails the store, so
// that its next opening derives the index from the files that exist. See journal/disk-identity.md.

// segmentCheckCount is the number of segments that one CheckFiles covers, beside the open ones.
const segmentCheckCount = 64

// appendFile is an open segment or delete log.
type appendFile struct {
	filesystem.DataFile
	store *Store
	path  string
	// bypassesCache makes appendVector use direct I/O where that is possible.
	bypassesCache bool
}

// appendVector writes at offset, the end of the earlier writes. It refuses a shorter file,
// because the write would restore its size and so hide the truncation.
func (f *appendFile) appendVector(buffers [][]byte, offset int64) error {
	sizeBytes, err := f.GetSize()
	if err == nil {
		err = filesystem.CheckSize(f.path, sizeBytes, offset)
	}
	if err != nil {
		return err
	}
	cached, hasCache := f.DataFile.(filesystem.CachedFile)
	if hasCache && f.bypassesCache {
		return cached.WriteUncachedAt(buffers, offset)
	}
	return f.WriteVectorAt(buffers, offset)
}

// checkReachable fails the store unless a restart would find the first sizeBytes of the file.
// It must come between a sync and the acknowledgement.
func (f *appendFile) checkReachable(sizeBytes int64) error {
	err := filesystem.CheckFile(f.store.options.FS, f.path, f.GetID(), sizeBytes)
	if err != nil {
		return f.store.fail(err)
	}
	return nil
}

// inspectSegment compares a segment's file with the index, and with the cached descriptor if there is one.
func (s *Store) inspectSegment(segmentID uint32) error {
	usage := s.index.getUsage(segmentID)
	if usage.fragmentCount == 0 {
		return nil
	}
	var expectedID filesystem.FileID
	file := s.files.acquireIfOpen(segmentID)
	defer file.release()
	if file != nil {
		expectedID = file.GetID()
	}
	path := s.getFilePath(segmentsDirectory, segmentID)
	err := filesystem.CheckFile(s.options.FS, path, expectedID, getOffset(usage.endPage))
	// The maintainer may have emptied and unlinked the segment meanwhile.
	if s.index.getUsage(segmentID).fragmentCount == 0 {
		return nil
	}
	return err
}

// checkSegment fails the store if a segment lacks fragments that the index lists. It returns an error if the store
// is offline.
func (s *Store) checkSegment(segmentID uint32) error {
	err := s.inspectSegment(segmentID)
	if filesystem.IsFileLost(err) {
		s.cancel(err)
	}
	if s.Err() != nil {
		return s.newOfflineError()
	}
	return nil
}

// checkAllSegments refuses a recovered index that lists fragments in a missing or shorter segment.
func (s *Store) checkAllSegments() error {
	for _, segmentID := range s.index.listSegments() {
		err := s.inspectSegment(segmentID)
		if filesystem.IsFileLost(err) {
			return fmt.Errorf("%w: %w", ErrIndexCorrupt, err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// CheckFiles fails the store if its directory or a segment has been removed, replaced or truncated, and returns Err.
// Successive calls cover all segments, and must not overlap. It normally needs no device I/O.
func (s *Store) CheckFiles() error {
	s.checkDirectory()
	if len(s.uncheckedSegmentIDs) == 0 {
		s.uncheckedSegmentIDs = s.index.listSegments()
	}
	count := min(len(s.uncheckedSegmentIDs), segmentCheckCount)
	for _, segmentID := range append(s.index.listOpenSegments(), s.uncheckedSegmentIDs[:count]...) {
		_ = s.checkSegment(segmentID)
	}
	s.uncheckedSegmentIDs = s.uncheckedSegmentIDs[count:]
	return s.Err()
}

// checkDirectory fails the store if its path names another directory, or FORMAT is missing or another store's.
func (s *Store) checkDirectory() {
	storeID, err := ReadStoreID(s.options.FS, s.options.Directory)
	isOtherStore := (storeID != 0) && (storeID != s.ID())
	if isOtherStore || filesystem.IsMissing(err) || filesystem.IsFileLost(err) {
		s.cancel(fmt.Errorf("directory %s: %w", s.options.Directory, filesystem.ErrReplaced))
	}
}

// listSegments returns the segments that have a usage record, in order.
func (x *index) listSegments() []uint32 {
	x.mutex.RLock()
	segmentIDs := slices.Collect(maps.Keys(x.segments))
	x.mutex.RUnlock()
	slices.Sort(segmentIDs)
	return segmentIDs
}

func (x *index) listOpenSegments() []uint32 {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return slices.Clone(x.openSegmentIDs)
}
