package localfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// maxSyncConcurrency lets the file system commit many directories with one journal write.
	maxSyncConcurrency = 64
	// descriptorLimitPerSync leaves most descriptors to the connections: each sync needs up to two.
	descriptorLimitPerSync             = 32
	ownerPermissions       fs.FileMode = 0o700
	// O_EXCL also detects two paths that the file system takes for one, such as "a" and "A".
	creationFlags = os.O_WRONLY | os.O_CREATE | os.O_EXCL
)

// Attributes are what a file or a directory receives besides its content. The zero value keeps the defaults.
type Attributes struct {
	Permissions    fs.FileMode
	HasPermissions bool
	ModifiedAt     time.Time
}

// getInitialPermissions returns the permissions with which to create an entry, so that its owner can fill it.
func (a Attributes) getInitialPermissions(defaults fs.FileMode) fs.FileMode {
	if !a.HasPermissions {
		return defaults
	}
	return a.Permissions | (defaults & 0o700)
}

// FileList holds the files of a Layout, so that a caller with millions of them needs no copy.
type FileList interface {
	CountFiles() int
	FindFile(filePath string) (index int, isFound bool)
	GetPath(index int) string
	GetAttributes(index int) Attributes
}

// Layout lists the entries of a tree by path. Paths are separated by slashes, and none is below a file or a link.
type Layout struct {
	Files FileList
	// Directories may omit the parents of other entries.
	Directories map[string]Attributes
	LinkTargets map[string]string
}

func (l Layout) listFilePaths(yield func(string) bool) {
	for index := range l.Files.CountFiles() {
		if !yield(l.Files.GetPath(index)) {
			return
		}
	}
}

// hasTopLevelName reports whether name is an entry of the layout, or the first element of one.
func (l Layout) hasTopLevelName(name string) bool {
	for _, paths := range []iter.Seq[string]{maps.Keys(l.Directories), maps.Keys(l.LinkTargets), l.listFilePaths} {
		for entryPath := range paths {
			firstElement, _, _ := strings.Cut(entryPath, "/")
			if firstElement == name {
				return true
			}
		}
	}
	return false
}

// Tree is the staging directory of one WriteDirectory call. It is safe for concurrent use.
//
// Nothing is written outside it: every path is resolved beneath root, and symbolic links are created last.
type Tree struct {
	root *os.Root
	// directory is the open directory of root.
	directory *os.File
	layout    Layout
	// isPartial corresponds to layout.Files, and is set for the partialCount files that an interrupted call has left.
	isPartial    []bool
	partialCount int
	// hasDefaultACL means that the destination dictates access rights, which Attributes may only narrow.
	hasDefaultACL bool
	// creationPermissions are the bits that the umask or the default ACL leaves to a new entry.
	creationPermissions fs.FileMode
	// isLocal means that the file system supports all attributes, and that no signal interrupts its system calls.
	isLocal bool
	// defersSyncs means that one sync of the file system follows, instead of one for each entry.
	defersSyncs bool
	// earlySyncs runs while files are written, with defersSyncs. unsyncedFileCount counts those since its last start.
	earlySyncs        errgroup.Group
	unsyncedFileCount atomic.Int64

	mutex sync.Mutex
	// directoryCreations maps each requested directory to the function that creates it once.
	directoryCreations map[string]func() error
}

// IsPartial reports whether an interrupted call has left a file of the layout.
func (t *Tree) IsPartial(filePath string) bool {
	if t.partialCount == 0 {
		return false
	}
	index, isListed := t.layout.Files.FindFile(filePath)
	return isListed && t.isPartial[index]
}

// WriteFile opens a file of the layout, has write fill it, and makes it durable. With isPartial, the file
// was left by an interrupted call and has arbitrary content, which write must verify or truncate.
func (t *Tree) WriteFile(filePath string, write func(file *os.File, isPartial bool) error) error {
	index, isListed := t.layout.Files.FindFile(filePath)
	if !isListed {
		return fmt.Errorf("the layout has no file %q", filePath)
	}
	attributes := t.layout.Files.GetAttributes(index)
	isPartial := t.isPartial[index]
	file, err := t.openFile(filePath, attributes, isPartial)
	if err != nil {
		return err
	}
	defer file.Close()
	if isPartial {
		// After a failed writeback, the page cache may hold content that the device lacks.
		err := syncFile(file)
		if err != nil {
			return err
		}
		regularFile{file}.evictCleanPages()
	}
	err = write(file, isPartial)
	if err != nil {
		return err
	}
	err = t.setAttributes(filePath, file, attributes)
	if err != nil {
		return err
	}
	if t.defersSyncs {
		t.startEarlySync()
		return file.Close()
	}
	// Once the file is closed, the kernel may evict its inode, and with it the record of a failed writeback.
	err = syncAndClose(file, nil)
	if err == nil && runtime.GOOS == "windows" {
		// Windows may update the modification time when the writing handle is closed.
		return t.setModificationTime(filePath, nil, attributes)
	}
	return err
}

// WriteContent is WriteFile with the whole content of a file that is not partial.
func (t *Tree) WriteContent(filePath string, content []byte) error {
	index, isListed := t.layout.Files.FindFile(filePath)
	if isListed && t.isPartial[index] {
		return fmt.Errorf("file %q is partial, expected an absent one", filePath)
	}
	if isListed && t.isLocal {
		isCreated, err := t.createSmallFile(filePath, t.layout.Files.GetAttributes(index), content)
		if isCreated {
			return err
		}
	}
	return t.WriteFile(filePath, func(file *os.File, _ bool) error {
		_, err := file.Write(content)
		return err
	})
}

// startEarlySync follows the write of a file. It lets the device work during the transfer, and replaces no sync.
func (t *Tree) startEarlySync() {
	if t.unsyncedFileCount.Add(1) <= minSyncfsFileCount {
		return
	}
	isStarted := t.earlySyncs.TryGo(func() error { return syncFileSystem(t.directory) })
	if isStarted {
		t.unsyncedFileCount.Store(0)
	}
}

func (t *Tree) openFile(filePath string, attributes Attributes, isPartial bool) (*os.File, error) {
	err := t.createDirectory(path.Dir(filePath))
	if err != nil {
		return nil, err
	}
	if isPartial {
		return t.root.OpenFile(filePath, os.O_RDWR, 0)
	}
	return openBeneath(t.root, t.directory, filePath, creationFlags, attributes.getInitialPermissions(0o666))
}

// createDirectory creates directoryPath and its parents, unless they exist.
func (t *Tree) createDirectory(directoryPath string) error {
	t.mutex.Lock()
	create := t.directoryCreations[directoryPath]
	if create == nil {
		create = sync.OnceValue(func() error { return t.addDirectory(directoryPath) })
		t.directoryCreations[directoryPath] = create
	}
	t.mutex.Unlock()
	return create()
}

func (t *Tree) addDirectory(directoryPath string) error {
	err := t.createDirectory(path.Dir(directoryPath))
	if err != nil {
		return err
	}
	permissions := t.layout.Directories[directoryPath].getInitialPermissions(0o777)
	err = t.root.Mkdir(directoryPath, permissions)
	if (err == nil) && (t.creationPermissions&ownerPermissions != ownerPermissions) {
		err = t.addOwnerPermissions(directoryPath)
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

func (t *Tree) addOwnerPermissions(entryPath string) error {
	info, err := t.root.Lstat(entryPath)
	if err != nil {
		return err
	}
	return ignoreFixedAttributes(t.root.Chmod(entryPath, info.Mode()|ownerPermissions))
}

// setAttributes changes the entry at entryPath, which is open as file.
func (t *Tree) setAttributes(entryPath string, file *os.File, attributes Attributes) error {
	err := t.setModificationTime(entryPath, file, attributes)
	if err != nil || !attributes.HasPermissions {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	permissions := t.selectPermissions(attributes, info.Mode().Perm())
	if permissions == info.Mode().Perm() {
		return nil
	}
	return ignoreFixedAttributes(file.Chmod(permissions | (info.Mode() & fs.ModeSetgid)))
}

// selectPermissions returns the final permissions of an entry that was created with createdPermissions.
func (t *Tree) selectPermissions(attributes Attributes, createdPermissions fs.FileMode) fs.FileMode {
	// The bits come from the publisher, who must not grant others more than the umask does.
	permissions := attributes.Permissions & (t.creationPermissions | ownerPermissions)
	if t.hasDefaultACL {
		permissions &= createdPermissions
	}
	return permissions
}

// setModificationTime uses the open file on Linux, and entryPath on other systems.
func (t *Tree) setModificationTime(entryPath string, file *os.File, attributes Attributes) error {
	if attributes.ModifiedAt.IsZero() {
		return nil
	}
	return ignoreFixedAttributes(changeModificationTime(t.root, entryPath, file, attributes.ModifiedAt))
}

// ignoreFixedAttributes drops the error of a file system with a fixed owner or fixed permissions, such as FAT.
func ignoreFixedAttributes(err error) error {
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// createRemainingEntries creates the directories without files, and then the links.
func (t *Tree) createRemainingEntries(ctx context.Context) error {
	for directoryPath := range t.layout.Directories {
		err := cmp.Or(ctx.Err(), t.createDirectory(directoryPath))
		if err != nil {
			return err
		}
	}
	for linkPath, target := range t.layout.LinkTargets {
		err := cmp.Or(ctx.Err(), t.createDirectory(path.Dir(linkPath)))
		if err != nil {
			return err
		}
		err = t.root.Symlink(filepath.FromSlash(target), linkPath)
		if err != nil {
			return err
		}
	}
	return nil
}

// finishDirectories sets the attributes of every directory, and syncs it. With keepsMovable,
// the top-level directories stay writable, which a move to another parent requires.
func (t *Tree) finishDirectories(keepsMovable bool, descriptorLimit int) error {
	var group errgroup.Group
	group.SetLimit(min(max(descriptorLimit/descriptorLimitPerSync, 1), maxSyncConcurrency))
	for directoryPath := range t.directoryCreations {
		attributes := t.layout.Directories[directoryPath]
		// The owner can always list a directory, so they can be finished in any order.
		attributes.Permissions |= 0o500
		if keepsMovable && path.Dir(directoryPath) == "." {
			attributes.Permissions |= 0o200
		}
		group.Go(func() error { return t.finishDirectory(directoryPath, attributes) })
	}
	return group.Wait()
}

func (t *Tree) finishDirectory(directoryPath string, attributes Attributes) error {
	// The trailing element fails if a file has taken the name, on a file system that ignores case.
	directory, err := openBeneath(t.root, t.directory, directoryPath+"/.", os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer directory.Close()
	err = t.setAttributes(directoryPath, directory, attributes)
	if err != nil || t.defersSyncs {
		return err
	}
	return ignoreImpossibleSync(syncFile(directory))
}
