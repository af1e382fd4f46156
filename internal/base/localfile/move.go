package localfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// fillDirectory moves the entries of stagingPath into directory. The marker is durable
// before the first move, and is removed only once all moves, or their reversal, are durable.
// The moves, their reversal and that removal are renames through stagingPath, so they fail after a takeover.
func fillDirectory(directory, stagingPath string, layout Layout) error {
	markerPath := filepath.Join(directory, markerName)
	err := createWritableDirectory(markerPath)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("directory %s %w: another download is filling it", directory, ErrNotEmpty)
	}
	if err != nil {
		return err
	}
	err = checkNoUserEntries(directory, true)
	if err == nil {
		err = syncDirectory(directory)
	}
	if err != nil {
		return errors.Join(err, moveMarkerAway(directory, stagingPath))
	}
	movedNames, moveErr := moveEntries(stagingPath, directory, layout)
	if moveErr != nil {
		return errors.Join(moveErr, returnEntries(directory, stagingPath, movedNames))
	}
	return removeMarker(directory, stagingPath)
}

// moveEntries returns the names that it moved, also after an error.
func moveEntries(source, destination string, layout Layout) (movedNames []string, err error) {
	entries, err := os.ReadDir(source)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		name := entry.Name()
		movedPath := filepath.Join(destination, name)
		err := os.Rename(filepath.Join(source, name), movedPath)
		if err != nil {
			return movedNames, err
		}
		movedNames = append(movedNames, name)
		attributes := layout.Directories[name]
		if attributes.HasPermissions && (attributes.Permissions&0o200 == 0) {
			err := setDirectoryWritable(movedPath, false)
			if err != nil {
				return movedNames, err
			}
		}
	}
	return movedNames, nil
}

// setDirectoryWritable durably changes the owner's write permission. It ignores anything but a directory.
func setDirectoryWritable(path string, isWritable bool) error {
	info, err := os.Lstat(path)
	if err != nil || !info.IsDir() || (info.Mode()&0o200 != 0) == isWritable {
		return err
	}
	err = ignoreFixedAttributes(os.Chmod(path, info.Mode()^0o200))
	if err != nil {
		return err
	}
	return syncDirectory(path)
}

func removeMarker(directory, stagingPath string) error {
	err := syncDirectory(directory)
	if err != nil {
		return err
	}
	err = moveMarkerAway(directory, stagingPath)
	if err != nil {
		return err
	}
	return syncDirectory(directory)
}

// moveMarkerAway fails if another writer has taken over stagingPath, and with it the marker.
func moveMarkerAway(directory, stagingPath string) error {
	movedPath := filepath.Join(stagingPath, markerName)
	err := os.Rename(filepath.Join(directory, markerName), movedPath)
	if err == nil {
		_ = os.Remove(movedPath) // The staging directory is removed or pruned later in any case.
	}
	return err
}

// readMoveState reports whether directory has the marker, and returns the sorted paths of its staging directories.
func readMoveState(directory string) (hasMarker bool, stagingPaths []string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		hasMarker = hasMarker || (entry.Name() == markerName)
		if strings.HasPrefix(entry.Name(), stagingPrefix) {
			stagingPaths = append(stagingPaths, filepath.Join(directory, entry.Name()))
		}
	}
	return hasMarker, stagingPaths
}

// hasInterruptedMoves reports whether directory has the marker, and a staging directory that may be its writer's.
func hasInterruptedMoves(directory string) bool {
	hasMarker, stagingPaths := readMoveState(directory)
	return hasMarker && (len(stagingPaths) > 0)
}

// recoverInterruptedMoves takes over all staging directories, of any host, reverses the moves, and leaves the files
// for openStagingDirectory. If a writer is seen to run, the marker remains, for which the caller refuses the directory.
func recoverInterruptedMoves(directory string, layout Layout) error {
	hasMarker, stagingPaths := readMoveState(directory)
	ownPaths := listOwnDirectories(directory, getDestinationPrefix("."))
	if !hasMarker || (len(stagingPaths) == 0) || !slices.Equal(stagingPaths, ownPaths) {
		return nil
	}
	prefix, err := getHostPrefix(".")
	if err != nil {
		return err
	}
	// Only the marker's writer has finished its files. Among several it is unknown, so none may be continued.
	isWriterKnown := len(stagingPaths) == 1
	if !isWriterKnown {
		prefix = getDestinationPrefix(".") + removedInfix
	}
	takenPaths, unlock, err := takeOverStagingDirectories(stagingPaths, prefix)
	if errors.Is(err, errLocked) || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer unlock()
	hasMarker, stagingPaths = readMoveState(directory)
	switch {
	case !hasMarker:
		// The writer was running on another host, and may still write to its directory.
		return removeTrees(takenPaths)
	case !slices.Equal(stagingPaths, takenPaths):
		// The marker may be that of a new writer.
		return nil
	case isWriterKnown:
		return reverseMoves(directory, takenPaths[0], layout)
	}
	staging, err := openStagingDirectory(directory, ".")
	if err != nil {
		return err
	}
	defer staging.lock.Close()
	err = reverseMoves(directory, staging.path, layout)
	if err != nil {
		_ = os.Remove(staging.path) // It fails unless the directory is empty.
		return err
	}
	return removeTrees(takenPaths)
}

func removeTrees(paths []string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, removeTree(path))
	}
	return err
}

// reverseMoves undoes an interrupted fillDirectory. It moves nothing if directory holds a file that layout lacks.
func reverseMoves(directory, stagingPath string, layout Layout) error {
	names, err := listUserNames(directory, true)
	if err != nil {
		return err
	}
	// vacateRecoveryDirectory preceded the moves, so this one is the layout's.
	recoveryInfo, err := os.Lstat(filepath.Join(directory, RecoveryDirectoryName))
	if (err == nil) && recoveryInfo.IsDir() && layout.hasTopLevelName(RecoveryDirectoryName) {
		names = append(names, RecoveryDirectoryName)
	}
	for _, name := range names {
		err := checkWithinLayout(directory, name, layout)
		if err != nil {
			return err
		}
	}
	return returnEntries(directory, stagingPath, names)
}

// returnEntries moves the named entries of directory back to stagingPath, and then removes the marker.
func returnEntries(directory, stagingPath string, names []string) error {
	for _, name := range names {
		movedPath := filepath.Join(directory, name)
		err := setDirectoryWritable(movedPath, true)
		if err != nil {
			return err
		}
		err = os.Rename(movedPath, filepath.Join(stagingPath, name))
		if err != nil {
			return err
		}
	}
	return removeMarker(directory, stagingPath)
}

// checkWithinLayout fails with ErrNotEmpty if the entry name of directory is or holds a file that layout lacks.
func checkWithinLayout(directory, name string, layout Layout) error {
	return filepath.WalkDir(filepath.Join(directory, name), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		relativePath, err := filepath.Rel(directory, path)
		if err != nil {
			return err
		}
		_, isFile := layout.Files.FindFile(filepath.ToSlash(relativePath))
		_, isLink := layout.LinkTargets[filepath.ToSlash(relativePath)]
		if !isFile && !isLink {
			return fmt.Errorf("directory %s %w: it holds %q", directory, ErrNotEmpty, relativePath)
		}
		return nil
	})
}
