package segment

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/base/statefile"
)

// Names in a store's directory.
const (
	lockName           = "LOCK"
	formatName         = "FORMAT"
	formatCopyName     = "FORMAT.copy"
	checkpointName     = "CHECKPOINT"
	indexLinkName      = "INDEX_LINK"
	reserveName        = "RESERVE"
	indexDirectory     = "index"
	indexCopyDirectory = "index.new"
	discardDirectory   = "index.discarded"
	segmentsDirectory  = "segments"
	deletesDirectory   = "deletes"
	summariesDirectory = "summaries"
	// legacyReserveName is the reserve file that v0.1.0 and v0.2.0 create whenever they open the store.
	legacyReserveName = "BALLAST"
)

func (s *Store) joinPath(elements ...string) string {
	return s.options.FS.PathJoin(append([]string{s.options.Directory}, elements...)...)
}

// openDirectory pins the directory and reads its identity. A writable store also locks it, and formats a new one.
func (s *Store) openDirectory() error {
	var err error
	if !s.options.IsReadOnly {
		err = filesystem.CreateDirectory(s.options.FS, s.options.Directory)
	}
	if err == nil {
		s.directory, err = filesystem.PinDirectory(s.options.FS, s.options.Directory)
	}
	if err != nil {
		return err
	}
	s.options.FS = s.directory
	_, err = s.options.FS.Stat(s.joinPath(legacyReserveName))
	s.wasOpenedByEarlierRelease = err == nil
	if s.options.IsReadOnly {
		return s.openIdentity()
	}
	return s.prepareDirectory()
}

func (s *Store) prepareDirectory() error {
	fileSystem := s.options.FS
	lock, err := fileSystem.Lock(s.joinPath(lockName))
	if filesystem.IsLocked(err) {
		return fmt.Errorf("the directory cannot be locked; another process may be using it: %w", err)
	}
	if err != nil {
		return err
	}
	s.lock = lock
	err = s.openIdentity()
	if err != nil {
		return err
	}
	// On a full disk, a new directory needs the space of the reserve file.
	err = s.adjustReserveFile()
	if err == nil {
		err = s.removeIndexRemainders()
	}
	if err != nil {
		return err
	}
	for _, name := range []string{segmentsDirectory, deletesDirectory, summariesDirectory} {
		err := fileSystem.MkdirAll(s.joinPath(name), 0o700)
		if err != nil {
			return err
		}
	}
	return filesystem.SyncDirectory(fileSystem, s.options.Directory)
}

func (s *Store) openIdentity() error {
	contents, err := filesystem.ReadFile(s.options.FS, s.joinPath(formatName))
	if s.isBadSectorError(err) {
		return s.loadIdentity(nil)
	}
	if errors.Is(err, fs.ErrNotExist) && !s.options.IsReadOnly {
		contents, err = s.formatDirectory()
	}
	if err != nil {
		return err
	}
	return s.loadIdentity(contents)
}

func (s *Store) formatDirectory() ([]byte, error) {
	names, _ := s.options.FS.List(s.joinPath(segmentsDirectory))
	if len(names) > 0 {
		return nil, fmt.Errorf(
			"the directory has %d segment files but no %s file; empty it to use it as a new disk", len(names),
			formatName,
		)
	}
	var random [16]byte
	rand.Read(random[:])
	created := identity{
		ClusterID: s.options.ClusterID,
		StoreID:   max(binary.LittleEndian.Uint64(random[:]), 1),
		Salt:      binary.LittleEndian.Uint64(random[8:]),
	}
	contents, err := statefile.Encode(stateFileVersion, created)
	if err != nil {
		return nil, err
	}
	return contents, filesystem.ReplaceFile(s.options.FS, s.joinPath(formatName), contents)
}

// formatFileName returns the name of a segment or a delete log. The store ID
// in it keeps recovery from treating another store's file as damaged.
func (s *Store) formatFileName(number uint32) string {
	return fmt.Sprintf("%010d-%016x", number, s.identity.StoreID)
}

func (s *Store) getFilePath(directory string, number uint32) string {
	return s.joinPath(directory, s.formatFileName(number))
}

// listFiles returns the numbers of the files in the segments or the deletes directory, in order.
func (s *Store) listFiles(directory string) ([]uint32, error) {
	names, err := s.options.FS.List(s.joinPath(directory))
	if err != nil {
		return nil, err
	}
	numbers := make([]uint32, len(names))
	for i, name := range names {
		_, err := fmt.Sscanf(name, "%d-", &numbers[i])
		if err != nil || name != s.formatFileName(numbers[i]) {
			return nil, fmt.Errorf("%s does not belong to store %016x", s.joinPath(directory, name), s.identity.StoreID)
		}
	}
	slices.Sort(numbers)
	return numbers, nil
}

// createFile durably creates a segment or a delete log.
func (s *Store) createFile(directory string, number uint32) (*appendFile, error) {
	path := s.getFilePath(directory, number)
	file, err := s.options.FS.CreateDataFile(path)
	if err != nil {
		return nil, err
	}
	err = filesystem.SyncDirectory(s.options.FS, s.joinPath(directory))
	if err != nil {
		return nil, errors.Join(s.fail(err), file.Close())
	}
	s.checkDirectory()
	if s.Err() != nil {
		// The file may be in the directory of another store, which would then refuse to open.
		return nil, errors.Join(s.Err(), file.Close(), s.directory.FS.Remove(path))
	}
	return &appendFile{DataFile: file, store: s, path: path}, nil
}
