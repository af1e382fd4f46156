package segment

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"syscall"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// summaryPage stands for a segment's summary in UnreadablePages. No segment has that page.
const summaryPage = math.MaxUint32

// isDeviceReadable tells a bad sector from a device that fails every read.
func (s *Store) isDeviceReadable() bool {
	return slices.ContainsFunc([]string{formatName, formatCopyName}, func(name string) bool {
		return s.options.FS.ReadUncachedAt(s.joinPath(name), make([]byte, 1), 0) == nil
	})
}

// isBadSectorError reports whether err is a failed read from a device that serves other reads.
func (s *Store) isBadSectorError(err error) bool {
	pathError, hasPath := errors.AsType[*fs.PathError](err)
	return hasPath && (pathError.Op == "read") && errors.Is(err, syscall.EIO) && s.isDeviceReadable()
}

// salvagePages is ReadAt from a page boundary, with zeros in place of each page that has a bad sector.
// It calls onBadSector with the offset of each such page.
func (s *Store) salvagePages(
	file filesystem.DataFile, data []byte, offset int64, onBadSector func(offset int64),
) (int, error) {
	count, err := file.ReadAt(data, offset)
	if !errors.Is(err, syscall.EIO) {
		return count, err
	}
	count = 0
	for page := range slices.Chunk(data, pageSize) {
		pageBytes, err := file.ReadAt(page, offset+int64(count))
		if s.isBadSectorError(err) {
			s.options.Logger.Warn("skipping a bad sector", "offset", offset+int64(count), "error", err)
			onBadSector(offset + int64(count))
			clear(page)
		} else if err != nil {
			return count + pageBytes, err
		}
		count += len(page)
	}
	return count, nil
}

// salvageSyncedFile returns contents that a power loss can no longer take back, with zeros for each bad sector.
func (s *Store) salvageSyncedFile(path string) ([]byte, error) {
	err := s.syncBeforeReplay(path)
	if err != nil {
		return nil, err
	}
	file, err := s.options.FS.OpenReadOnlyDataFile(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	contents := make([]byte, size)
	_, err = s.salvagePages(file, contents, 0, func(int64) {})
	return contents, err
}

// salvageSegmentPages is salvagePages for a segment. During recovery, it adds the bad sectors to UnreadablePages.
func (s *Store) salvageSegmentPages(
	segmentID uint32, file filesystem.DataFile, data []byte, offset int64,
) (int, error) {
	return s.salvagePages(file, data, offset, func(pageOffset int64) {
		if !s.isRecovered.Load() {
			s.index.addUnreadablePage(newPosition(segmentID, uint32(pageOffset/pageSize)))
		}
	})
}

func (x *index) addUnreadablePage(position Position) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if !slices.Contains(x.state.UnreadablePages, position) {
		x.state.UnreadablePages = append(x.state.UnreadablePages, position)
		x.markChangedLocked()
	}
}

// removeUnreadablePages removes the pages of a segment that lie in used, since their fragments are indexed.
func (x *index) removeUnreadablePages(segmentID uint32, used []pageRange) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.state.UnreadablePages = slices.DeleteFunc(x.state.UnreadablePages, func(position Position) bool {
		return (position.getSegmentID() == segmentID) && slices.ContainsFunc(used, func(pages pageRange) bool {
			return (pages.start <= position.getPage()) && (position.getPage() < pages.end)
		})
	})
}

// hasUnreadablePage reports whether a segment may hold a fragment that the index lacks. The read error may have been
// transient, so such a segment is neither summarized nor unlinked, and only its deleted fragments are punched.
func (x *index) hasUnreadablePage(segmentID uint32) bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.hasUnreadablePageLocked(segmentID)
}

func (x *index) hasUnreadablePageLocked(segmentID uint32) bool {
	return slices.ContainsFunc(x.state.UnreadablePages, func(position Position) bool {
		return position.getSegmentID() == segmentID
	})
}

// checkUnreadablePages returns ErrIndexCorrupt if a page that an earlier recovery has skipped can now be read.
// It reads through the page cache, as a rebuild does. There a bad sector fails every page of its file system block,
// including those that direct I/O can read.
func (s *Store) checkUnreadablePages() error {
	if s.options.IsReadOnly {
		return nil
	}
	for _, position := range s.index.state.UnreadablePages {
		if position.getPage() == summaryPage {
			_, err := s.readSummary(position.getSegmentID())
			if err == nil {
				return fmt.Errorf("%w: it was built without the summary of segment %d, which is readable again",
					ErrIndexCorrupt, position.getSegmentID())
			}
			continue
		}
		err := s.files.use(position.getSegmentID(), func(file filesystem.DataFile) error {
			_, err := file.ReadAt(make([]byte, pageSize), getOffset(position.getPage()))
			return err
		})
		if err == nil {
			return fmt.Errorf("%w: it was built without page %d of segment %d, which is readable again",
				ErrIndexCorrupt, position.getPage(), position.getSegmentID())
		}
	}
	return nil
}
