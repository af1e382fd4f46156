package segment

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// openIndex opens the existing index, or an empty one if there is none or mustRebuild is set.
func (s *Store) openIndex(mustRebuild bool) error {
	var opened *database
	var link *indexLink
	var err error
	if !mustRebuild {
		opened, link, err = s.openExistingDatabase()
	}
	isNew := (opened == nil) && (err == nil)
	if isNew {
		opened, err = s.createDatabase()
	}
	if err != nil {
		return err
	}
	s.index = newIndex(s, opened)
	err = s.index.loadState(link)
	if (err == nil) && s.index.state.IsRebuilding && (opened.getWriteError() != nil) {
		return fmt.Errorf("%w: it is incomplete: %w", ErrIndexCorrupt, opened.getWriteError())
	}
	return err
}

// openExistingDatabase returns a nil database if the store has no index. link is nil unless the index is external.
func (s *Store) openExistingDatabase() (opened *database, link *indexLink, err error) {
	parent := s.getLocalParent()
	_, err = s.options.FS.Stat(s.joinPath(indexDirectory))
	if errors.Is(err, fs.ErrNotExist) {
		link, parent, err = s.readIndexLink()
		if link == nil {
			return nil, nil, err
		}
	} else if (err == nil) && !s.options.IsReadOnly {
		err = s.removeIndexLink()
	}
	if err != nil {
		return nil, nil, err
	}
	location, err := s.openLocation(parent)
	if err != nil {
		return nil, nil, fmt.Errorf("%w, or %w: %w", ErrIndexCorrupt, ErrIndexDeviceFailed, err)
	}
	opened, err = s.openDatabaseAt(location)
	if err != nil {
		location.close()
	}
	return opened, link, err
}

// openDatabaseAt opens an index that cannot be written for reading, so that the first checkpoint can move it.
func (s *Store) openDatabaseAt(location *indexLocation) (*database, error) {
	if s.options.IsReadOnly {
		return openDatabase(s, location, indexDirectory, modeReadOnly)
	}
	err := location.lock()
	if filesystem.IsLocked(err) {
		return nil, fmt.Errorf("%w: a copy of the store uses %s", ErrIndexCorrupt, location.directory)
	}
	var opened *database
	if err == nil {
		opened, err = openDatabase(s, location, indexDirectory, modeReadWrite)
	}
	if (err == nil) || errors.Is(err, ErrIndexCorrupt) || (s.Err() != nil) {
		return opened, err
	}
	s.options.Logger.Warn("cannot write the index", "directory", location.directory, "error", err)
	return openDatabase(s, location, indexDirectory, modeReadOnly)
}

// createDatabase creates an empty index in the best parent. That parent counts as failed until Open has succeeded,
// so each try of Open uses another.
func (s *Store) createDatabase() (*database, error) {
	err := s.discardIndex()
	if err != nil {
		return nil, err
	}
	parent, isFound := s.selectParent(s.listAllowedParents(), 0)
	if !isFound {
		return nil, fmt.Errorf("the index cannot be rebuilt on flash, on its disk, or in %d MiB of memory",
			maxMemoryIndexBytes>>20)
	}
	s.parentFailures.addFailure(parent.Directory)
	location, err := s.createLocation(parent)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrIndexCorrupt, err)
	}
	var created *database
	err = location.createEmptyDirectory(indexDirectory)
	if err == nil {
		created, err = openDatabase(s, location, indexDirectory, modeReadWrite)
	}
	if err == nil {
		return created, nil
	}
	location.close()
	if (parent.kind == kindLocal) && !filesystem.IsFull(err) {
		return nil, err
	}
	return nil, fmt.Errorf("%w: %w", ErrIndexCorrupt, err)
}

// discardIndex makes the next opening rebuild the index. An external one remains for RemoveAbandonedIndexes.
func (s *Store) discardIndex() error {
	if s.options.IsReadOnly {
		return nil
	}
	err := s.removeIndexLink()
	if err != nil {
		return err
	}
	return s.removeLocalIndex()
}

// removeLocalIndex renames the index first, which makes its removal atomic in a crash.
func (s *Store) removeLocalIndex() error {
	fileSystem := s.options.FS
	err := s.removeIndexRemainders()
	if err != nil {
		return err
	}
	err = fileSystem.Rename(s.joinPath(indexDirectory), s.joinPath(discardDirectory))
	if err != nil {
		return ignoreNotExist(err)
	}
	err = filesystem.SyncDirectory(fileSystem, s.options.Directory)
	if err != nil {
		return err
	}
	return fileSystem.RemoveAll(s.joinPath(discardDirectory))
}

// removeIndexRemainders removes what an interrupted move or removal has left in the store's directory.
func (s *Store) removeIndexRemainders() error {
	return errors.Join(
		s.options.FS.RemoveAll(s.joinPath(discardDirectory)), s.options.FS.RemoveAll(s.joinPath(indexCopyDirectory)))
}
