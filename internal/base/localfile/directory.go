package localfile

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

const (
	temporaryDirectoryPrefix = ".cpstore-download-"
	// markerName exists in a destination while entries are moved into it. Its exclusive
	// creation admits one writer, and after a crash it shows that the directory is partial.
	markerName = "CPSTORE-DOWNLOAD-INCOMPLETE"
	// recoveryDirectoryName is in the root of an empty ext4 file system.
	recoveryDirectoryName = "lost+found"
)

// ErrNotEmpty means that a destination directory has entries.
var ErrNotEmpty = errors.New("is not empty")

// CheckEmpty fails unless path is absent or a directory that WriteDirectory accepts.
func CheckEmpty(path string) error {
	_, err := listTemporaryDirectories(path, false)
	if errors.Is(err, fs.ErrNotExist) && path != "" {
		return nil
	}
	return err
}

// listTemporaryDirectories returns the names of the temporary directories of running and
// killed writers. It fails with ErrNotEmpty if directory holds any of the user's entries.
func listTemporaryDirectories(directory string, ownsMarker bool) ([]string, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		switch name := entry.Name(); {
		case strings.HasPrefix(name, temporaryDirectoryPrefix):
			names = append(names, name)
		case name == recoveryDirectoryName && entry.IsDir():
		case name == markerName && ownsMarker:
		default:
			return nil, fmt.Errorf("directory %s %w: it holds %q", directory, ErrNotEmpty, name)
		}
	}
	return names, nil
}

// WriteDirectory has write fill a temporary directory, and then makes that the durable content of
// path, which must be absent or empty. After an error it holds no content, unless a final sync failed.
//
// An absent directory appears by one rename. An existing one is filled and never replaced, since its
// permissions, ACL, encryption policy and mounts, and the processes that work in it, refer to its inode.
func WriteDirectory(path string, write func(*Tree) error) error {
	if err := createParents(path); err != nil {
		return err
	}
	if err := CheckEmpty(path); err != nil {
		return err
	}
	directory, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		return createDirectory(path, write)
	}
	if err != nil {
		return err
	}
	temporary := filepath.Join(directory, temporaryDirectoryPrefix+rand.Text())
	defer os.RemoveAll(temporary)
	if err := buildTree(temporary, write); err != nil {
		return err
	}
	return fillDirectory(directory, temporary)
}

func createDirectory(path string, write func(*Tree) error) error {
	directory, err := resolveLinks(path)
	if err != nil {
		return err
	}
	parent := filepath.Dir(directory)
	temporary := filepath.Join(parent, temporaryDirectoryPrefix+rand.Text())
	defer os.RemoveAll(temporary)
	if err := buildTree(temporary, write); err != nil {
		return err
	}
	// os.Rename refuses a directory that was created meanwhile.
	if err := os.Rename(temporary, directory); err != nil {
		return err
	}
	return syncDirectory(parent)
}

// createParents durably creates the missing ancestors of path.
func createParents(path string) error {
	parent, _ := splitPath(path)
	_, err := os.Stat(parent)
	if !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := createParents(parent); err != nil {
		return err
	}
	err = os.Mkdir(parent, 0o777)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncParent(parent)
}

// fillDirectory moves the entries of temporary into directory. The marker is durable
// before the first move, and is removed only once all moves, or their reversal, are durable.
func fillDirectory(directory, temporary string) error {
	markerPath := filepath.Join(directory, markerName)
	err := os.Mkdir(markerPath, 0o777)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("directory %s %w: another download is filling it", directory, ErrNotEmpty)
	}
	if err != nil {
		return err
	}
	temporaryNames, err := listTemporaryDirectories(directory, true)
	if err == nil {
		err = syncDirectory(directory)
	}
	if err != nil {
		return errors.Join(err, os.Remove(markerPath))
	}
	movedNames, moveErr := moveEntries(temporary, directory)
	if moveErr != nil {
		for _, name := range movedNames {
			if err := os.RemoveAll(filepath.Join(directory, name)); err != nil {
				return errors.Join(moveErr, err)
			}
		}
	}
	err = errors.Join(moveErr, removeMarker(directory))
	if err != nil || len(movedNames) == 0 {
		return err
	}
	// The directory is no longer empty, so no other writer can succeed.
	for _, name := range temporaryNames {
		_ = os.RemoveAll(filepath.Join(directory, name))
	}
	return nil
}

// moveEntries returns the names that it moved, also after an error.
func moveEntries(source, destination string) (movedNames []string, err error) {
	entries, err := os.ReadDir(source)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		name := entry.Name()
		if err := os.Rename(filepath.Join(source, name), filepath.Join(destination, name)); err != nil {
			return movedNames, err
		}
		movedNames = append(movedNames, name)
	}
	return movedNames, nil
}

func removeMarker(directory string) error {
	if err := syncDirectory(directory); err != nil {
		return err
	}
	if err := os.Remove(filepath.Join(directory, markerName)); err != nil {
		return err
	}
	return syncDirectory(directory)
}
