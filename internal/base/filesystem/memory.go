package filesystem

import (
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// defaultCapacityBytes is the size of a Memory until SetCapacity changes it.
const defaultCapacityBytes = 1 << 40

// Operation names a kind of call for a FaultHook.
type Operation string

// The operations that a FaultHook sees. All but OperationRead change the file system.
const (
	OperationRead     Operation = "read"
	OperationCreate   Operation = "create"
	OperationWrite    Operation = "write"
	OperationSync     Operation = "sync"
	OperationPunch    Operation = "punch"
	OperationTruncate Operation = "truncate"
	OperationRename   Operation = "rename"
	OperationRemove   Operation = "remove"
)

// FaultHook runs before an operation, with no lock held, so it may call Clone
// or CrashClone. If it returns an error, the operation fails without an effect.
type FaultHook func(operation Operation, path string) error

// Memory is an in-memory FS with sparse files that tracks which changes are
// durable. Relative paths start at the root.
type Memory struct {
	faultHook atomic.Pointer[FaultHook]

	// mutex guards the fields below and every inode.
	mutex          sync.RWMutex
	root           *inode
	lockedFiles    map[*inode]bool
	capacityBytes  int64
	allocatedBytes int64
	foreignBytes   int64
	blockBytes     int64
	mountPoint     string
	mountID        int
}

var _ FS = (*Memory)(nil)

// NewMemory returns an empty file system.
func NewMemory() *Memory {
	return &Memory{
		root: newDirectory(), lockedFiles: map[*inode]bool{}, capacityBytes: defaultCapacityBytes, blockBytes: PageSize,
	}
}

// SetCapacity makes writes fail with ENOSPC when they would allocate more than capacityBytes in all.
func (m *Memory) SetCapacity(capacityBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacityBytes = capacityBytes
}

// SetForeignBytes adds foreignBytes to the reported size and usage, like the files of another program.
func (m *Memory) SetForeignBytes(foreignBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.foreignBytes = foreignBytes
}

// SetBlockSize makes a hole free only the aligned blocks of blockBytes that it covers, and zero the rest, as XFS does.
func (m *Memory) SetBlockSize(blockBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.blockBytes = blockBytes
}

// CanFreePages implements FS.
func (m *Memory) CanFreePages(string) (bool, error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.blockBytes == PageSize, nil
}

// SetMountPoint makes the paths at and below mountPoint appear to be on a file system that is mounted there.
func (m *Memory) SetMountPoint(mountPoint string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.mountPoint = mountPoint
	m.mountID++
}

// DetectMedium implements FS.
func (m *Memory) DetectMedium(string) Medium { return MediumUnknown }

// FindMountPoint implements FS.
func (m *Memory) FindMountPoint(name string) (string, error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if m.mountPoint != "" && isWithin(name, m.mountPoint) {
		return m.mountPoint, nil
	}
	return "/", nil
}

// FindMountID implements FS. Each call of SetMountPoint is another mount.
func (m *Memory) FindMountID(name string) (int, error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if m.mountPoint != "" && isWithin(name, m.mountPoint) {
		return m.mountID, nil
	}
	return 0, nil
}

// SetFaultHook installs hook; nil removes it. Clones do not inherit it.
func (m *Memory) SetFaultHook(hook FaultHook) { m.faultHook.Store(&hook) }

// GetAllocatedBytes returns the space that the files at or below name occupy, as du does.
func (m *Memory) GetAllocatedBytes(name string) int64 {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	node := m.findLocked(name)
	if node != nil {
		return node.countAllocatedBytes()
	}
	return 0
}

// run calls the fault hook and then action, under the lock.
func (m *Memory) run(operation Operation, name string, action func() error) error {
	var err error
	hook := m.faultHook.Load()
	if hook != nil && *hook != nil {
		err = (*hook)(operation, name)
	}
	if err == nil {
		var locker sync.Locker = &m.mutex
		if operation == OperationRead {
			locker = m.mutex.RLocker()
		}
		locker.Lock()
		defer locker.Unlock()
		err = action()
	}
	if err != nil {
		return &fs.PathError{Op: string(operation), Path: name, Err: err}
	}
	return nil
}

func splitPath(name string) []string {
	return strings.FieldsFunc(path.Clean("/"+name), func(character rune) bool { return character == '/' })
}

func (m *Memory) findLocked(name string) *inode {
	node := m.root
	for _, element := range splitPath(name) {
		node = node.entries[element]
		if node == nil {
			return nil
		}
	}
	return node
}

// findParentLocked returns the directory that holds name, and the entry's name in it.
func (m *Memory) findParentLocked(name string) (*inode, string, error) {
	parentPath, base := path.Split(path.Clean("/" + name))
	parent := m.findLocked(parentPath)
	switch {
	case parent == nil:
		return nil, "", syscall.ENOENT
	case !parent.isDirectory() || base == "":
		return nil, "", syscall.ENOTDIR
	}
	return parent, base, nil
}

// changeEntriesLocked applies an atomic change to a directory.
func (m *Memory) changeEntriesLocked(directory *inode, change entryChange) {
	for _, node := range change {
		if node != nil {
			node.linkCount++
		}
	}
	for name := range change {
		previous := directory.entries[name]
		if previous != nil {
			m.unlinkLocked(previous)
		}
	}
	change.applyTo(directory.entries)
	directory.unsyncedChanges = append(directory.unsyncedChanges, change)
}

func (m *Memory) unlinkLocked(node *inode) {
	node.linkCount--
	if node.linkCount == 0 {
		m.allocatedBytes -= int64(len(node.pages)) * PageSize
		for _, child := range node.entries {
			m.unlinkLocked(child)
		}
	}
}

func (m *Memory) createFile(name string, isExclusive bool) (*memoryFile, error) {
	file := &memoryFile{memory: m, name: name, node: newFile()}
	return file, m.run(OperationCreate, name, func() error {
		parent, base, err := m.findParentLocked(name)
		if err != nil {
			return err
		}
		existing := parent.entries[base]
		if existing != nil && (isExclusive || existing.isDirectory()) {
			return syscall.EEXIST
		}
		m.changeEntriesLocked(parent, entryChange{base: file.node})
		return nil
	})
}

func (m *Memory) openFile(name string) (*memoryFile, error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	node := m.findLocked(name)
	if node == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.ENOENT}
	}
	return &memoryFile{memory: m, name: name, node: node}, nil
}

// convertFile returns file as a File interface, which is nil if err is set.
func convertFile[File any](file *memoryFile, err error) (converted File, _ error) {
	if err != nil {
		return converted, err
	}
	return any(file).(File), nil
}

// CreateDataFile implements FS.
func (m *Memory) CreateDataFile(name string) (DataFile, error) {
	return convertFile[DataFile](m.createFile(name, true))
}

// OpenDataFile implements FS.
func (m *Memory) OpenDataFile(name string) (DataFile, error) {
	return convertFile[DataFile](m.openFile(name))
}

// OpenReadOnlyDataFile implements FS.
func (m *Memory) OpenReadOnlyDataFile(name string) (DataFile, error) {
	file, err := m.openFile(name)
	if err != nil {
		return nil, err
	}
	file.isReadOnly = true
	return file, nil
}

// Create implements vfs.FS.
func (m *Memory) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	return convertFile[vfs.File](m.createFile(name, false))
}

// Open implements vfs.FS.
func (m *Memory) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	return convertFile[vfs.File](m.openFile(name))
}

// OpenDir implements vfs.FS.
func (m *Memory) OpenDir(name string) (vfs.File, error) { return m.Open(name) }

// OpenReadWrite implements vfs.FS.
func (m *Memory) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.Open(name)
	if err == nil {
		return file, nil
	}
	return m.Create(name, category)
}

// ReuseForWrite implements vfs.FS.
func (m *Memory) ReuseForWrite(oldName, newName string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	err := m.Rename(oldName, newName)
	if err != nil {
		return nil, err
	}
	return m.Open(newName)
}

// Link implements vfs.FS.
func (m *Memory) Link(oldName, newName string) error {
	return m.run(OperationCreate, newName, func() error {
		node := m.findLocked(oldName)
		parent, base, err := m.findParentLocked(newName)
		switch {
		case err != nil:
			return err
		case node == nil:
			return syscall.ENOENT
		case parent.entries[base] != nil:
			return syscall.EEXIST
		}
		m.changeEntriesLocked(parent, entryChange{base: node})
		return nil
	})
}

// Rename implements vfs.FS. Within one directory, it is atomic in a crash.
func (m *Memory) Rename(oldName, newName string) error {
	return m.run(OperationRename, oldName, func() error {
		node := m.findLocked(oldName)
		oldParent, oldBase, err := m.findParentLocked(oldName)
		if err != nil || node == nil {
			return syscall.ENOENT
		}
		newParent, newBase, err := m.findParentLocked(newName)
		if err != nil {
			return err
		}
		if oldParent == newParent {
			change := entryChange{oldBase: nil}
			change[newBase] = node
			m.changeEntriesLocked(oldParent, change)
			return nil
		}
		m.changeEntriesLocked(newParent, entryChange{newBase: node})
		m.changeEntriesLocked(oldParent, entryChange{oldBase: nil})
		return nil
	})
}

// Remove implements vfs.FS.
func (m *Memory) Remove(name string) error { return m.remove(name, false) }

// RemoveAll implements vfs.FS.
func (m *Memory) RemoveAll(name string) error { return m.remove(name, true) }

func (m *Memory) remove(name string, isRecursive bool) error {
	return m.run(OperationRemove, name, func() error {
		node := m.findLocked(name)
		switch {
		case node == nil && isRecursive:
			return nil
		case node == nil:
			return syscall.ENOENT
		case len(node.entries) > 0 && !isRecursive:
			return syscall.ENOTEMPTY
		}
		parent, base, err := m.findParentLocked(name)
		if err == nil {
			m.changeEntriesLocked(parent, entryChange{base: nil})
		}
		return err
	})
}

// MkdirAll implements vfs.FS.
func (m *Memory) MkdirAll(name string, _ os.FileMode) error {
	return m.run(OperationCreate, name, func() error {
		node := m.root
		for _, element := range splitPath(name) {
			if node.entries[element] == nil {
				m.changeEntriesLocked(node, entryChange{element: newDirectory()})
			}
			node = node.entries[element]
			if !node.isDirectory() {
				return syscall.ENOTDIR
			}
		}
		return nil
	})
}

// Lock implements vfs.FS.
func (m *Memory) Lock(name string) (io.Closer, error) {
	file, err := m.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	lock := memoryLock{m, file.(*memoryFile).node}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lockedFiles[lock.node] {
		return nil, syscall.EAGAIN
	}
	m.lockedFiles[lock.node] = true
	return lock, nil
}

type memoryLock struct {
	memory *Memory
	node   *inode
}

func (l memoryLock) Close() error {
	l.memory.mutex.Lock()
	defer l.memory.mutex.Unlock()
	delete(l.memory.lockedFiles, l.node)
	return nil
}

// List implements vfs.FS.
func (m *Memory) List(name string) ([]string, error) {
	directory, err := m.openFile(name)
	if err != nil {
		return nil, err
	}
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return slices.Sorted(maps.Keys(directory.node.entries)), nil
}

// Stat implements vfs.FS.
func (m *Memory) Stat(name string) (vfs.FileInfo, error) {
	file, err := m.openFile(name)
	if err != nil {
		return nil, err
	}
	return file.Stat()
}

// GetDiskUsage implements vfs.FS.
func (m *Memory) GetDiskUsage(string) (vfs.DiskUsage, error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return vfs.DiskUsage{
		TotalBytes: uint64(m.capacityBytes + m.foreignBytes),
		UsedBytes:  uint64(m.allocatedBytes + m.foreignBytes),
		AvailBytes: uint64(max(m.capacityBytes-m.allocatedBytes, 0)),
	}, nil
}

// PathBase implements vfs.FS.
func (*Memory) PathBase(name string) string { return path.Base(name) }

// PathJoin implements vfs.FS.
func (*Memory) PathJoin(elements ...string) string { return path.Join(elements...) }

// PathDir implements vfs.FS.
func (*Memory) PathDir(name string) string { return path.Dir(name) }

// Unwrap implements vfs.FS.
func (*Memory) Unwrap() vfs.FS { return nil }
