package segment

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// ReadStoreID returns the ID of the store in a directory, without opening it. It returns 0 and no error if FORMAT
// and its copy are corrupt, and an error that matches fs.ErrNotExist if the directory is not formatted.
func ReadStoreID(fileSystem filesystem.FS, directory string) (uint64, error) {
	contents, err := filesystem.ReadFile(fileSystem, fileSystem.PathJoin(directory, formatName))
	if !isIdentityIntact(contents) && !errors.Is(err, fs.ErrNotExist) {
		contents, _ = filesystem.ReadFile(fileSystem, fileSystem.PathJoin(directory, formatCopyName))
	}
	if !isIdentityIntact(contents) {
		return 0, err
	}
	var parsed identity
	err = json.Unmarshal(contents, &parsed)
	return parsed.StoreID, err
}

// ProbeDevice overwrites and syncs one page, so that an idle disk meets the faults of a busy one.
// An I/O error fails the store.
func (s *Store) ProbeDevice() {
	s.activeSyncCount.Add(1)
	defer s.activeSyncCount.Add(-1)
	file, err := s.options.FS.OpenDataFile(s.joinPath(reserveName))
	if err == nil {
		err = errors.Join(file.WriteVectorAt([][]byte{zeroPage[:]}, 0), file.SyncData(), file.Close())
	}
	if err != nil {
		_ = s.classifyWriteError(fmt.Errorf("probe the device: %w", err))
	}
}
