package localfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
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

// hasInterruptedMoves reports whether directory has the marker and
// one staging directory, whose writer must then have created the marker.
func hasInterruptedMoves(directory string) bool {
	entries, _ := os.ReadDir(directory)
	hasMarker := false
	stagingCount := 0
	for _, entry := range entries {
		hasMarker = hasMarker || (entry.Name() == markerName)
		if strings.HasPrefix(entry.Name(), stagingPrefix) {
			stagingCount++
		}
	}
	return hasMarker && (stagingCount == 1)
}

// recoverInterruptedMoves reverses the moves of an abandoned staging directory of any host, and leaves that directory
// for openStagingDirectory. Otherwise any marker remains, for which the caller refuses the directory.
func recoverInterruptedMoves(directory string, layout Layout) error {
	stagingPaths := listOwnDirectories(directory, getDestinationPrefix("."))
	if (len(stagingPaths) != 1) || !hasInterruptedMoves(directory) {
		return nil
	}
	hostPrefix, err := getHostPrefix(".")
	if err != nil {
		return err
	}
	stagingPath, lock, err := takeOverStagingDirectory(stagingPaths[0], hostPrefix)
	if errors.Is(err, errLocked) || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer lock.Close()
	if !hasInterruptedMoves(directory) {
		// The writer was running on another host, and may still write to its directory.
		return removeTree(stagingPath)
	}
	return reverseMoves(directory, stagingPath, layout)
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
		_, isFile := layout.Files[filepath.ToSlash(relativePath)]
		_, isLink := layout.LinkTargets[filepath.ToSlash(relativePath)]
		if !isFile && !isLink {
			return fmt.Errorf("directory %s %w: it holds %q", directory, ErrNotEmpty, relativePath)
		}
		return nil
	})
}
