package filesystem

import (
	"io"
	"io/fs"
	"path"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// memoryFile is an open file or directory of a Memory. It implements vfs.File and DataFile.
type memoryFile struct {
	memory   *Memory
	name     string
	node     *inode
	position int64
	isClosed atomic.Bool
	// bypassesCache is set for ReadUncachedAt.
	bypassesCache bool
	isReadOnly    bool
}

func (f *memoryFile) run(operation Operation, action func() error) error {
	return f.memory.run(operation, f.name, func() error {
		if f.isClosed.Load() {
			return fs.ErrClosed
		}
		if f.node.isDirectory() && operation != OperationSync {
			return syscall.EISDIR
		}
		if f.isReadOnly && (operation != OperationRead) && (operation != OperationSync) {
			return syscall.EBADF
		}
		return action()
	})
}

func (f *memoryFile) Close() error {
	wasClosed := f.isClosed.Swap(true)
	if wasClosed {
		return fs.ErrClosed
	}
	return nil
}

func (f *memoryFile) Read(data []byte) (int, error) {
	count, err := f.ReadAt(data, f.position)
	f.position += int64(count)
	if count > 0 {
		return count, nil
	}
	return 0, err
}

func (f *memoryFile) ReadAt(data []byte, offset int64) (int, error) {
	count := 0
	err := f.run(OperationRead, func() error {
		count = int(max(min(int64(len(data)), f.node.size-offset), 0))
		for remaining := data[:count]; len(remaining) > 0; {
			chunk := remaining[:min(int64(len(remaining)), PageSize-offset%PageSize)]
			contents := f.getPageLocked(offset / PageSize)
			if contents == badSector {
				count -= len(remaining)
				return syscall.EIO
			}
			if contents != nil {
				copy(chunk, contents[offset%PageSize:])
			} else {
				clear(chunk)
			}
			remaining = remaining[len(chunk):]
			offset += int64(len(chunk))
		}
		return nil
	})
	if err == nil && count < len(data) {
		err = io.EOF
	}
	return count, err
}

func (f *memoryFile) ReadCachedAt(data []byte, offset int64) bool {
	_, err := f.ReadAt(data, offset)
	return err == nil
}

func (f *memoryFile) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.position)
	f.position += int64(count)
	return count, err
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	err := f.WriteVectorAt([][]byte{data}, offset)
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

// WriteVectorAt keeps the pages that it wrote before the space ran out, as Linux does.
func (f *memoryFile) WriteVectorAt(buffers [][]byte, offset int64) error {
	return f.run(OperationWrite, func() error {
		for _, data := range buffers {
			for len(data) > 0 {
				contents := new(page)
				previous := f.node.pages[offset/PageSize]
				if previous != nil {
					*contents = *previous
				} else if f.memory.allocatedBytes+PageSize > f.memory.capacityBytes {
					return syscall.ENOSPC
				}
				count := copy(contents[offset%PageSize:], data)
				f.setPageLocked(offset/PageSize, contents)
				data = data[count:]
				offset += int64(count)
				f.node.size = max(f.node.size, offset)
			}
		}
		return nil
	})
}

// setPageLocked replaces a page; nil contents deallocate it.
func (f *memoryFile) setPageLocked(pageIndex int64, contents *page) {
	node := f.node
	_, isChanged := node.syncedPages[pageIndex]
	if !isChanged {
		node.syncedPages[pageIndex] = node.pages[pageIndex]
	}
	delete(node.failedPages, pageIndex)
	previousCount := len(node.pages)
	if contents == nil {
		delete(node.pages, pageIndex)
	} else {
		node.pages[pageIndex] = contents
	}
	if node.linkCount > 0 {
		f.memory.allocatedBytes += int64(len(node.pages)-previousCount) * PageSize
	}
}

func (f *memoryFile) PunchHole(offset, length int64) error {
	return f.run(OperationPunch, func() error {
		if offset < 0 || length <= 0 || offset%PageSize != 0 || length%PageSize != 0 {
			return syscall.EINVAL
		}
		for position := offset; position < min(offset+length, f.node.size); position += PageSize {
			blockOffset := position - position%f.memory.blockBytes
			if blockOffset >= offset && blockOffset+f.memory.blockBytes <= offset+length {
				f.setPageLocked(position/PageSize, nil)
			} else if f.node.pages[position/PageSize] != nil {
				f.setPageLocked(position/PageSize, new(page))
			}
		}
		return nil
	})
}

func (f *memoryFile) Truncate(size int64) error {
	return f.run(OperationTruncate, func() error {
		for pageIndex, contents := range f.node.pages {
			if pageIndex*PageSize >= size {
				f.setPageLocked(pageIndex, nil)
			} else if pageIndex == size/PageSize {
				f.setPageLocked(pageIndex, truncatePage(contents, size%PageSize))
			}
		}
		f.node.size = size
		return nil
	})
}

func (f *memoryFile) Sync() error {
	return f.run(OperationSync, func() error {
		f.node.markSynced()
		return nil
	})
}

func (f *memoryFile) SyncData() error { return f.Sync() }

// SyncTo makes nothing durable, which vfs.File allows.
func (*memoryFile) SyncTo(int64) (bool, error)     { return false, nil }
func (*memoryFile) Preallocate(int64, int64) error { return nil }
func (*memoryFile) Prefetch(int64, int64) error    { return nil }
func (*memoryFile) Fd() uintptr                    { return vfs.InvalidFd }

func (f *memoryFile) GetSize() (int64, error) {
	f.memory.mutex.RLock()
	defer f.memory.mutex.RUnlock()
	return f.node.size, nil
}

func (f *memoryFile) GetID() FileID { return FileID{memoryInode: f.node} }

func (f *memoryFile) Stat() (vfs.FileInfo, error) {
	size, err := f.GetSize()
	return memoryFileInfo{name: path.Base(f.name), size: size, node: f.node}, err
}

type memoryFileInfo struct {
	name string
	size int64
	node *inode
}

func (i memoryFileInfo) Name() string         { return i.name }
func (i memoryFileInfo) Size() int64          { return i.size }
func (i memoryFileInfo) IsDir() bool          { return i.node.isDirectory() }
func (memoryFileInfo) ModTime() time.Time     { return time.Time{} }
func (i memoryFileInfo) Sys() any             { return i.node }
func (memoryFileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }

func (i memoryFileInfo) Mode() fs.FileMode {
	if i.IsDir() {
		return fs.ModeDir | 0o700
	}
	return 0o600
}
