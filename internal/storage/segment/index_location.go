package segment

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// An index is local, in the store's directory, or external, on another device. Either device may be lost, or be
// replaced by an old copy, without the other. So a store accepts an external index only at a checkpoint that its
// link file names. A local index takes precedence over the link, which makes each move atomic.

const indexLinkVersion = 1

// indexLink is the contents of the link file.
type indexLink struct {
	Version   int    `json:"version"`
	Directory string `json:"directory"`
	// CheckpointIDs holds the latest checkpoint that was begun, and the one before it.
	CheckpointIDs []uint64 `json:"checkpoint_ids"`
}

// formatIndexName returns the name of a store's directory in Options.IndexParent.
func formatIndexName(storeID uint64) string { return fmt.Sprintf("%016x", storeID) }

// RemoveExternalIndex removes a store's index from indexParent, if it is there. It fails if the store is open.
func RemoveExternalIndex(fileSystem vfs.FS, indexParent string, storeID uint64) error {
	directory := fileSystem.PathJoin(indexParent, formatIndexName(storeID))
	lock, err := fileSystem.Lock(fileSystem.PathJoin(directory, lockName))
	if err != nil {
		return ignoreNotExist(err)
	}
	return errors.Join(fileSystem.RemoveAll(directory), lock.Close())
}

func (s *Store) isIndexExternal() bool { return s.indexPath != s.joinPath(indexDirectory) }

// openIndexAtTarget opens the index, after moving it to where the options ask for it.
func (s *Store) openIndexAtTarget() error {
	targetPath := s.lockIndexTarget()
	link, err := s.findIndex(targetPath)
	if err == nil {
		s.index, err = openIndex(s, link)
	}
	if err != nil || s.indexPath == targetPath {
		return err
	}
	s.index.database.close()
	err = s.copyIndex(targetPath)
	if err == nil {
		err = s.switchToIndexCopy(targetPath)
	} else {
		s.options.Logger.Warn("cannot move the index", "source", s.indexPath, "target", targetPath, "error", err)
		err = nil
	}
	if err == nil {
		s.index, err = openIndex(s, nil)
	}
	return err
}

// lockIndexTarget returns the path at which the index belongs: the local one unless Options.IndexParent is usable.
func (s *Store) lockIndexTarget() string {
	if s.options.IndexParent == "" {
		return s.joinPath(indexDirectory)
	}
	fileSystem := s.options.FS
	directory := fileSystem.PathJoin(s.options.IndexParent, formatIndexName(s.ID()))
	err := filesystem.CreateDirectory(fileSystem, directory)
	if err == nil {
		s.indexLock, err = fileSystem.Lock(fileSystem.PathJoin(directory, lockName))
	}
	if err != nil {
		s.options.Logger.Warn("the index is kept on its own disk", "error", err)
		return s.joinPath(indexDirectory)
	}
	return fileSystem.PathJoin(directory, indexDirectory)
}

// findIndex sets indexPath to the existing index, or to an empty directory at targetPath.
// It returns the link that an existing external index must match, and otherwise nil.
func (s *Store) findIndex(targetPath string) (*indexLink, error) {
	fileSystem := s.options.FS
	s.indexPath = s.joinPath(indexDirectory)
	_, err := fileSystem.Stat(s.indexPath)
	if err == nil {
		return nil, s.removeIndexLink()
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	link, err := s.readIndexLink()
	if err != nil {
		return nil, err
	}
	if link != nil {
		s.indexPath = link.Directory
		return link, nil
	}
	err = s.removeIndexLink()
	if err != nil {
		return nil, err
	}
	s.indexPath = targetPath
	return nil, s.classifyIndexError(createEmptyDirectory(fileSystem, targetPath))
}

func createEmptyDirectory(fileSystem vfs.FS, path string) error {
	err := fileSystem.RemoveAll(path)
	if err != nil {
		return err
	}
	return filesystem.CreateDirectory(fileSystem, path)
}

// readIndexLink returns nil if the link is missing or damaged, or its directory is not accessible.
func (s *Store) readIndexLink() (*indexLink, error) {
	var link indexLink
	contents, _ := filesystem.ReadFile(s.options.FS, s.joinPath(indexLinkName))
	isIntact := json.Unmarshal(contents, &link) == nil
	if isIntact && link.Version > indexLinkVersion {
		return nil, fmt.Errorf("%s has version %d, and this program supports versions up to %d",
			indexLinkName, link.Version, indexLinkVersion)
	}
	parent := s.options.FS.PathDir(s.options.FS.PathDir(link.Directory))
	if slices.Contains(s.options.OfflineIndexParents, parent) {
		return nil, nil
	}
	_, err := s.options.FS.Stat(link.Directory)
	if isIntact && link.Directory != "" && err == nil {
		return &link, nil
	}
	return nil, nil
}

// checkCheckpoint accepts any checkpoint if l is nil.
func (l *indexLink) checkCheckpoint(checkpointID uint64) error {
	if l != nil && !slices.Contains(l.CheckpointIDs, checkpointID) {
		return fmt.Errorf("%w: %s is at checkpoint %x, expected one of %x",
			ErrIndexCorrupt, l.Directory, checkpointID, l.CheckpointIDs)
	}
	return nil
}

// checkSkippedSegments refuses an external index if one of segmentIDs lies between its last fragment and its position.
// v0.1.0 ignores the link, so it may have written that segment, which recovery would unlink as an empty one.
func (s *Store) checkSkippedSegments(segmentIDs []uint32) error {
	state := &s.index.state
	if !s.isIndexExternal() || state.IsRebuilding {
		return nil
	}
	coveredCount, hasCurrentSegment := slices.BinarySearch(segmentIDs, state.Position.getSegmentID())
	if (coveredCount == 0) || (hasCurrentSegment && (s.index.getUsage(segmentIDs[coveredCount]).fragmentCount > 0)) {
		return nil
	}
	lastID := segmentIDs[coveredCount-1]
	if s.index.getUsage(lastID).fragmentCount > 0 {
		return nil
	}
	return fmt.Errorf("%w: %s is at segment %d, but has no fragment of segment %d",
		ErrIndexCorrupt, s.indexPath, state.Position.getSegmentID(), lastID)
}

func (s *Store) writeIndexLink(directory string, checkpointIDs ...uint64) error {
	contents, err := json.Marshal(indexLink{Version: indexLinkVersion, Directory: directory, CheckpointIDs: checkpointIDs})
	if err != nil {
		return err
	}
	return filesystem.ReplaceFile(s.options.FS, s.joinPath(indexLinkName), contents)
}

func (s *Store) removeIndexLink() error {
	_, err := s.options.FS.Stat(s.joinPath(indexLinkName))
	if err == nil {
		err = s.options.FS.Remove(s.joinPath(indexLinkName))
	}
	if err != nil {
		return ignoreNotExist(err)
	}
	return filesystem.SyncDirectory(s.options.FS, s.options.Directory)
}

func getIndexCopyPath(targetPath string) string { return targetPath + ".new" }

// copyIndex durably copies the closed index to a directory beside targetPath.
func (s *Store) copyIndex(targetPath string) error {
	fileSystem := s.options.FS
	copyPath := getIndexCopyPath(targetPath)
	names, err := fileSystem.List(s.indexPath)
	if err == nil {
		err = createEmptyDirectory(fileSystem, copyPath)
	}
	for _, name := range names {
		if err == nil {
			err = vfs.Copy(fileSystem, fileSystem.PathJoin(s.indexPath, name), fileSystem.PathJoin(copyPath, name))
		}
	}
	if err == nil {
		err = errors.Join(filesystem.SyncDirectory(fileSystem, copyPath), fileSystem.RemoveAll(targetPath))
	}
	if err != nil {
		return errors.Join(err, fileSystem.RemoveAll(copyPath))
	}
	return nil
}

// switchToIndexCopy makes the result of copyIndex the store's index, and removes the original.
func (s *Store) switchToIndexCopy(targetPath string) error {
	fileSystem := s.options.FS
	err := fileSystem.Rename(getIndexCopyPath(targetPath), targetPath)
	if err == nil {
		err = filesystem.SyncDirectory(fileSystem, fileSystem.PathDir(targetPath))
	}
	if err != nil {
		return err
	}
	if targetPath == s.joinPath(indexDirectory) {
		err = s.removeIndexLink()
	} else {
		err = s.writeIndexLink(targetPath, s.index.state.CheckpointID)
	}
	if err != nil {
		return err
	}
	if s.isIndexExternal() {
		_ = fileSystem.RemoveAll(s.indexPath) // No link names it, so a remainder only wastes space.
	} else {
		err = s.discardIndex()
	}
	s.indexPath = targetPath
	return err
}

// classifyIndexError makes any failure of an external index cause a rebuild, since the store's own device is intact.
func (s *Store) classifyIndexError(err error) error {
	if err != nil && s.isIndexExternal() {
		return fmt.Errorf("%w, or its device has failed: %w", ErrIndexCorrupt, err)
	}
	return err
}
