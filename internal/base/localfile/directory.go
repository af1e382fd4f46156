package localfile

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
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

// Content describes what WriteDirectory writes.
type Content struct {
	Layout Layout
	// WriteFiles calls Tree.WriteFile for each file of Layout.
	WriteFiles func(*Tree) error
	// IsTransient reports whether the staged files are kept for another call after an error.
	IsTransient func(error) bool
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
	directory, err := resolveLinks(path)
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
	staging, err := openStagingDirectory(directory, ".")
	if err != nil {
		return err
	}
	// Earlier releases chose other names.
	staging.destinationPrefix = stagingPrefix
	defer func() { staging.release(err, content) }()
	if staging.isResumed && hasInterruptedMoves(directory) {
		err := reverseMoves(directory, staging.path, content.Layout)
		if err != nil {
			return err
		}
	}
	err = checkNoUserEntries(directory, false)
	if err != nil {
		return err
	}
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
	err = os.Mkdir(parent, 0o777)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncParent(parent)
}
