package localfile

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

const (
	// markerName exists in a destination while entries are moved into it. Its exclusive
	// creation admits one writer, and after a crash it shows that the directory is partial.
	markerName = "CPSTORE-DOWNLOAD-INCOMPLETE"
	// RecoveryDirectoryName is in the root of an empty ext4 file system.
	RecoveryDirectoryName = "lost+found"
)

// ErrNotEmpty means that a destination directory has entries.
var ErrNotEmpty = errors.New("is not empty")

// CheckEmpty fails if WriteDirectory is certain to refuse path.
func CheckEmpty(path string) error {
	err := checkNoUserEntries(path, false)
	if path != "" && (errors.Is(err, fs.ErrNotExist) || hasInterruptedMoves(path)) {
		return nil
	}
	return err
}

// listUserNames returns the entries of directory, without those of writers and of the file system.
func listUserNames(directory string, ignoresMarker bool) ([]string, error) {
	entries, err := os.ReadDir(directory)
	var names []string
	for _, entry := range entries {
		name := entry.Name()
		switch {
		case strings.HasPrefix(name, stagingPrefix):
		case name == RecoveryDirectoryName && entry.IsDir():
		case name == markerName && ignoresMarker:
		default:
			names = append(names, name)
		}
	}
	return names, err
}

func checkNoUserEntries(directory string, ignoresMarker bool) error {
	names, err := listUserNames(directory, ignoresMarker)
	if slices.Contains(names, markerName) {
		return fmt.Errorf("directory %s %w: it holds %q of another download; if that has ended, empty the directory",
			directory, ErrNotEmpty, markerName)
	}
	if len(names) > 0 {
		return fmt.Errorf("directory %s %w: it holds %q", directory, ErrNotEmpty, names[0])
	}
	return err
}

// IsReservedPath reports whether a layout must not contain entryPath, because WriteDirectory uses its first element.
func IsReservedPath(entryPath string) bool {
	name, _, _ := strings.Cut(entryPath, "/")
	return name == markerName || strings.HasPrefix(name, stagingPrefix)
}

// IsTemporaryName reports whether name is that of an entry that an unfinished WriteDirectory or WriteFile leaves.
func IsTemporaryName(name string) bool {
	return IsReservedPath(name) || strings.HasPrefix(name, temporaryFilePrefix)
}

// Content describes what WriteDirectory writes.
type Content struct {
	Layout Layout
	// WriteFiles calls Tree.WriteFile for each file of Layout.
	WriteFiles func(*Tree) error
	// IsTransient reports whether the staged files are kept for another call after an error.
	IsTransient func(error) bool
	// DescriptorLimit is that of the process. It bounds the directories that are open at a time.
	DescriptorLimit int
}

// WriteDirectory builds content in a staging directory, and then makes that the durable content of
// path, which must be absent or empty. After an error it holds no content, unless a final sync failed.
//
// An absent directory appears by one rename. An existing one is filled and never replaced, since its
// permissions, ACL, encryption policy and mounts, and the processes that work in it, refer to its inode.
func WriteDirectory(ctx context.Context, path string, content Content) error {
	err := createParents(path)
	if err != nil {
		return err
	}
	err = CheckEmpty(path)
	if err != nil {
		return err
	}
	directory, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		return writeAbsentDirectory(ctx, path, content)
	}
	if err != nil {
		return err
	}
	return writeExistingDirectory(ctx, directory, content)
}

func writeAbsentDirectory(ctx context.Context, path string, content Content) (err error) {
	directory, err := ResolveLinks(path)
	if err != nil {
		return err
	}
	parent := filepath.Dir(directory)
	staging, err := openStagingDirectory(parent, filepath.Base(directory))
	if err != nil {
		return err
	}
	defer func() { staging.release(err, content) }()
	err = staging.buildTree(ctx, content, false)
	if err != nil {
		return err
	}
	// os.Rename refuses a directory that was created meanwhile.
	err = os.Rename(staging.path, directory)
	if err != nil {
		return err
	}
	return syncDirectory(parent)
}

func writeExistingDirectory(ctx context.Context, directory string, content Content) (err error) {
	err = recoverInterruptedMoves(directory, content.Layout)
	if err != nil {
		return err
	}
	// A refused call must neither add nor remove a staging directory, since the recovery of a marker depends on them.
	err = checkNoUserEntries(directory, false)
	if err != nil {
		return err
	}
	staging, err := openStagingDirectory(directory, ".")
	if err != nil {
		return err
	}
	defer func() { staging.release(err, content) }()
	err = vacateRecoveryDirectory(directory, content.Layout)
	if err != nil {
		return err
	}
	err = staging.buildTree(ctx, content, true)
	if err != nil {
		return err
	}
	return fillDirectory(directory, staging.path, content.Layout)
}

// vacateRecoveryDirectory removes the empty lost+found of directory, if layout has its own.
func vacateRecoveryDirectory(directory string, layout Layout) error {
	if !layout.hasTopLevelName(RecoveryDirectoryName) {
		return nil
	}
	err := syscall.Rmdir(filepath.Join(directory, RecoveryDirectoryName))
	if (err == nil) || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return fmt.Errorf("directory %s %w: the run has its own %q, and the existing one cannot be removed: %w",
		directory, ErrNotEmpty, RecoveryDirectoryName, err)
}

// createParents durably creates the missing ancestors of path.
func createParents(path string) error {
	parent, _ := splitPath(path)
	_, err := os.Stat(parent)
	if !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	err = createParents(parent)
	if err != nil {
		return err
	}
	err = createWritableDirectory(parent)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncParent(parent)
}

// createWritableDirectory creates a directory with all of the owner's permissions, whatever the umask.
func createWritableDirectory(path string) error {
	err := os.Mkdir(path, 0o777)
	if err != nil {
		return err
	}
	info, err := os.Lstat(path)
	if (err != nil) || (info.Mode()&ownerPermissions == ownerPermissions) {
		return err
	}
	return ignoreFixedAttributes(os.Chmod(path, info.Mode()|ownerPermissions))
}
