package segment

import (
	"fmt"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// A sync of overwritten blocks needs no commit of the file system's journal. So no hole is punched, a rewrite empties
// each segment with dead space, and its file becomes a later segment. The checksum of a header covers its segment ID,
// so recovery ignores the file's earlier contents.

const maxRecycledFileCount = 16

// recycleSegment keeps the file of an empty segment for openRecycledFile, or removes it.
func (s *Store) recycleSegment(segmentID uint32) error {
	path := s.getFilePath(segmentsDirectory, segmentID)
	info, err := s.options.FS.Stat(path)
	if err != nil {
		return err
	}
	if (len(s.recycledPaths) == maxRecycledFileCount) || (info.Size() < s.options.SegmentBytes) {
		return s.options.FS.Remove(path)
	}
	recycledPath := s.joinPath(fmt.Sprintf("recycled-%d", segmentID))
	err = s.options.FS.Rename(path, recycledPath)
	if err == nil {
		s.recycledPaths <- recycledPath
	}
	return err
}

// openRecycledFile moves a recycled file to path. Without one it creates an empty file.
func (s *Store) openRecycledFile(path string) (filesystem.DataFile, error) {
	select {
	case recycledPath := <-s.recycledPaths:
		err := s.options.FS.Rename(recycledPath, path)
		if err != nil {
			return nil, err
		}
		return s.options.FS.OpenDataFile(path)
	default:
		return s.options.FS.CreateDataFile(path)
	}
}
