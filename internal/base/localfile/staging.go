package localfile

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// A staging directory is named stagingPrefix + DESTINATION-HOST-RANDOM, with hashes of the first two.
const stagingPrefix = ".cpstore-download-"

// removedInfix replaces HOST in the name of a staging directory that no writer may continue.
const removedInfix = "removed-"

// minSyncfsFileCount keeps a small tree from waiting for the dirty pages of other programs.
const minSyncfsFileCount = 2000

// errLocked means that a running process holds the lock of a staging directory.
var errLocked = errors.New("another download is using it")

// stagingDirectory holds a tree until it is complete. It outlives an interrupted writer, and the next writer of
// the same destination continues it. That writer must be on the same host, because a network
// file system need not show the lock of a running writer to other hosts.
type stagingDirectory struct {
	path string
	// destinationPrefix begins the names of all staging directories of the destination.
	destinationPrefix string
	// lock is nil if the file system has no locks.
	lock *os.File
}

// getDestinationPrefix returns the start of the names of all staging directories of a destination.
func getDestinationPrefix(destinationName string) string {
	return fmt.Sprintf("%s%016x-", stagingPrefix, xxh3.HashString(destinationName))
}

// getHostPrefix returns the start of the names of those that this host may continue.
func getHostPrefix(destinationName string) (string, error) {
	hostName, err := os.Hostname()
	return fmt.Sprintf("%s%016x-", getDestinationPrefix(destinationName), xxh3.HashString(hostName)), err
}

// openStagingDirectory locks an abandoned staging directory of destinationName in parent, or creates one.
func openStagingDirectory(parent, destinationName string) (*stagingDirectory, error) {
	hostPrefix, err := getHostPrefix(destinationName)
	if err != nil {
		return nil, err
	}
	s := &stagingDirectory{destinationPrefix: getDestinationPrefix(destinationName)}
	for _, s.path = range listOwnDirectories(parent, hostPrefix) {
		s.lock, err = lockDirectory(s.path)
		if err == nil {
			return s, nil
		}
	}
	s.path = filepath.Join(parent, hostPrefix+rand.Text())
	err = createWritableDirectory(s.path)
	if err != nil {
		return nil, err
	}
	s.lock, err = lockDirectory(s.path)
	if errors.Is(err, errLocked) {
		return nil, fmt.Errorf("lock %s: %w", s.path, err)
	}
	return s, nil
}

// takeOverStagingDirectories locks the staging directories at paths, and then renames each within its parent to a name
// that begins with prefix. It fails with errLocked, before any rename, if a writer is seen to run. A writer whose lock
// is not visible fails later, since each of its moves is a rename through its path. newPaths is sorted.
func takeOverStagingDirectories(paths []string, prefix string) (newPaths []string, unlock func(), err error) {
	var locks []*os.File
	unlock = func() {
		for _, lock := range locks {
			_ = lock.Close()
		}
	}
	for _, path := range paths {
		// lock is nil if the file system has no locks.
		lock, err := lockDirectory(path)
		if errors.Is(err, errLocked) {
			unlock()
			return nil, nil, err
		}
		locks = append(locks, lock)
	}
	for _, path := range paths {
		newPath := filepath.Join(filepath.Dir(path), prefix+rand.Text())
		err := os.Rename(path, newPath)
		if err != nil {
			unlock()
			return nil, nil, err
		}
		newPaths = append(newPaths, newPath)
	}
	slices.Sort(newPaths)
	return newPaths, unlock, nil
}

// listOwnDirectories returns the paths of this user's directories in parent whose names begin with prefix.
// It returns none for a parent that may be written but not read.
func listOwnDirectories(parent, prefix string) (paths []string) {
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		if !entry.IsDir() || !strings.HasPrefix(entry.Name(), prefix) {
			continue
		}
		info, err := entry.Info()
		if err == nil && isOwnedByUser(info) {
			paths = append(paths, filepath.Join(parent, entry.Name()))
		}
	}
	return paths
}

// buildTree fills the directory with content, and makes it durable. See finishDirectories for keepsMovable.
func (s *stagingDirectory) buildTree(ctx context.Context, content Content, keepsMovable bool) error {
	root, err := os.OpenRoot(s.path)
	if err != nil {
		return err
	}
	defer root.Close()
	// A sync of the file system reports the writeback errors since this open, also those of evicted inodes.
	directory, err := root.Open(".")
	if err != nil {
		return err
	}
	defer directory.Close()
	fileCount := content.Layout.Files.CountFiles()
	tree := &Tree{
		root: root, directory: directory, layout: content.Layout, hasDefaultACL: hasDefaultACL(s.path),
		isPartial:          make([]bool, fileCount),
		directoryCreations: map[string]func() error{".": func() error { return nil }},
		isLocal:            isOnLocalFileSystem(directory),
		defersSyncs:        fileCount >= minSyncfsFileCount && hasReliableSyncfs(directory),
	}
	tree.earlySyncs.SetLimit(1)
	defer func() { _ = tree.earlySyncs.Wait() }() // Only a call that has failed has not waited yet.
	err = tree.pruneDirectory(".")
	if err != nil {
		return err
	}
	tree.creationPermissions, err = probeCreationPermissions(root)
	if err != nil {
		return err
	}
	err = content.WriteFiles(tree)
	if err != nil {
		return err
	}
	err = tree.createRemainingEntries(ctx)
	if err != nil {
		return err
	}
	err = tree.finishDirectories(keepsMovable, content.DescriptorLimit)
	if err == nil && tree.defersSyncs {
		// A descriptor reports each writeback error once, so an early sync may have the only report.
		err = cmp.Or(syncFileSystem(directory), tree.earlySyncs.Wait())
	}
	if err != nil {
		return err
	}
	return tree.checkEntriesExist()
}

// probeCreationPermissions returns the permission bits that the umask, or a default ACL, leaves to a new entry of root.
// A process cannot read its umask portably without changing it. No layout contains markerName.
func probeCreationPermissions(root *os.Root) (fs.FileMode, error) {
	err := root.Mkdir(markerName, 0o777)
	if err != nil {
		return 0, err
	}
	info, err := root.Lstat(markerName)
	if err != nil {
		return 0, err
	}
	return info.Mode().Perm(), root.Remove(markerName)
}

// pruneDirectory removes all entries below directoryPath except
// the layout's files, which it makes writable and marks as partial.
func (t *Tree) pruneDirectory(directoryPath string) error {
	directory, err := t.root.Open(directoryPath)
	if err != nil {
		return err
	}
	entries, err := directory.Readdir(0)
	err = errors.Join(err, directory.Close())
	if err != nil {
		return err
	}
	for _, entry := range entries {
		err := t.pruneEntry(path.Join(directoryPath, entry.Name()), entry.Mode())
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *Tree) pruneEntry(entryPath string, mode fs.FileMode) error {
	index, isListed := t.layout.Files.FindFile(entryPath)
	if isListed && mode.IsRegular() {
		t.isPartial[index] = true
		t.partialCount++
		return ignoreFixedAttributes(t.root.Chmod(entryPath, mode|0o600))
	}
	if mode.IsDir() {
		err := ignoreFixedAttributes(t.root.Chmod(entryPath, mode|0o700))
		if err != nil {
			return err
		}
		earlierCount := t.partialCount
		err = t.pruneDirectory(entryPath)
		if err != nil || t.partialCount > earlierCount {
			return err
		}
	}
	return t.root.Remove(entryPath)
}

// removeTree is os.RemoveAll that also removes read-only directories.
func removeTree(treePath string) error {
	err := os.RemoveAll(treePath)
	if !errors.Is(err, fs.ErrPermission) {
		return err
	}
	info, err := os.Lstat(treePath)
	if err != nil {
		return err
	}
	parent, err := os.OpenRoot(filepath.Dir(treePath))
	if err != nil {
		return err
	}
	defer parent.Close()
	emptyTree := &Tree{root: parent}
	return emptyTree.pruneEntry(filepath.Base(treePath), info.Mode())
}

// release unlocks the directory. After success it removes the destination's abandoned staging directories.
// After an error it removes this one, unless a later call can use its content.
func (s *stagingDirectory) release(writeErr error, content Content) {
	defer s.lock.Close()
	switch {
	case writeErr == nil:
		_ = removeTree(s.path)
		s.removeAbandonedDirectories()
	case content.IsTransient(writeErr):
		_ = os.Remove(s.path) // It fails unless the directory is empty.
	default:
		_ = removeTree(s.path)
	}
}

// removeAbandonedDirectories renames each directory before it removes an entry, so that no writer commits the rest.
func (s *stagingDirectory) removeAbandonedDirectories() {
	for _, stagingPath := range listOwnDirectories(filepath.Dir(s.path), s.destinationPrefix) {
		removedPaths, unlock, err := takeOverStagingDirectories([]string{stagingPath}, s.destinationPrefix+removedInfix)
		if err == nil {
			_ = removeTrees(removedPaths)
			unlock()
		}
	}
}
