package runs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// With followsLinks, a link stays a link only if it is dangling, or if the run holds its target directory anyway.

var errLinkCycle = errors.New("its target is a directory that contains the link; remove or exclude it")

// followedDirectory is the entry of a link that the run holds as the directory at its target.
type followedDirectory struct{ fs.DirEntry }

func (followedDirectory) IsDir() bool       { return true }
func (followedDirectory) Type() fs.FileMode { return fs.ModeDir }

// followDirectoryLinks replaces each of entries whose followLink is a directory. addLinkTarget handles the other links.
func (r localRun) followDirectoryLinks(prefix string, entries []fs.DirEntry) {
	for index, entry := range entries {
		// The target of an excluded link may be on a file system that does not answer.
		if (entry.Type() != fs.ModeSymlink) || r.exclude.matchesPath(prefix+entry.Name(), false) {
			continue
		}
		fileType, err := r.followLink(prefix + entry.Name())
		if (err == nil) && fileType.IsDir() {
			entries[index] = followedDirectory{entry}
		}
	}
}

// followLink returns the type with which the run holds the link at localPath. It fails if it cannot tell.
func (r localRun) followLink(localPath string) (fs.FileMode, error) {
	target, err := os.Stat(r.getFullPath(localPath))
	switch {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ELOOP):
		return fs.ModeSymlink, nil
	case err != nil:
		return 0, err
	case target.Mode().IsRegular():
		return 0, nil
	case !target.IsDir():
		return fs.ModeSymlink, nil
	}
	targetPath, err := r.resolvePath(localPath)
	if err != nil {
		return 0, err
	}
	rootPath, err := r.resolvePath("")
	if err != nil {
		return 0, err
	}
	pathInRun, isBelowRoot := getRelativePath(rootPath, targetPath)
	if isBelowRoot && !r.exclude.coversPath(pathInRun, true) {
		return fs.ModeSymlink, nil
	}
	return fs.ModeDir, r.checkLinkCycle(localPath, targetPath)
}

// checkLinkCycle fails if targetPath is or contains one of the directories on the path to the link at localPath.
func (r localRun) checkLinkCycle(localPath, targetPath string) error {
	for ancestor := localPath; ancestor != ""; {
		ancestor = ancestor[:max(strings.LastIndexByte(ancestor, '/'), 0)]
		ancestorPath, err := r.resolvePath(ancestor)
		if err != nil {
			return err
		}
		_, isContained := getRelativePath(targetPath, ancestorPath)
		if isContained {
			return errLinkCycle
		}
	}
	return nil
}

// resolvePath returns an absolute path without links.
func (r localRun) resolvePath(localPath string) (string, error) {
	resolved, err := filepath.EvalSymlinks(r.getFullPath(localPath))
	if (err != nil) || filepath.IsAbs(resolved) {
		return resolved, err
	}
	// The working directory may be named through a link, and resolved may begin with "..".
	workingDirectory, err := os.Getwd()
	if err == nil {
		workingDirectory, err = filepath.EvalSymlinks(workingDirectory)
	}
	return filepath.Join(workingDirectory, resolved), err
}

// getRelativePath takes results of resolvePath. It returns "" for equal ones, and otherwise a path with slashes.
func getRelativePath(directory, fullPath string) (_ string, isContained bool) {
	relativePath, err := filepath.Rel(directory, fullPath)
	if relativePath == "." {
		return "", true
	}
	return filepath.ToSlash(relativePath), (err == nil) && filepath.IsLocal(relativePath)
}

// addLinkTarget adds a link that followDirectoryLinks has left.
func (w *directoryWalk) addLinkTarget(localPath string) error {
	fileType, err := w.followLink(localPath)
	switch {
	case err != nil:
		return fmt.Errorf("follow the link: %w", err)
	case fileType.IsDir():
		return fmt.Errorf("its earlier target has been replaced: %w", fs.ErrNotExist)
	case fileType.IsRegular():
		w.addFile(localPath)
		return nil
	}
	return w.addLink(localPath)
}
