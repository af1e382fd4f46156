package segment

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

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
func (s *Store) salvagePages(file filesystem.DataFile, data []byte, offset int64) (int, error) {
	count, err := file.ReadAt(data, offset)
	if !errors.Is(err, syscall.EIO) {
		return count, err
	}
	count = 0
	for page := range slices.Chunk(data, pageSize) {
		pageBytes, err := file.ReadAt(page, offset+int64(count))
		if s.isBadSectorError(err) {
			s.options.Logger.Warn("skipping a bad sector", "offset", offset+int64(count), "error", err)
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
	_, err = s.salvagePages(file, contents, 0)
	return contents, err
}
