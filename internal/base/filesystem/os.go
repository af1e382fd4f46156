package filesystem

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// maxVectorLength is Linux's IOV_MAX.
const maxVectorLength = 1024

// A write above writebackBytes, which only a hard disk receives, is split so that the device works during the copy.
const writebackBytes = 5 << 20

// NewOS returns the operating system's file system. It requires Linux.
func NewOS() FS { return osFS{vfs.Default} }

type osFS struct{ vfs.FS }

// RemoveAll resolves name once. os.RemoveAll resolves it again after its first call, which a hung disk may
// block until another one is mounted at its path.
func (osFS) RemoveAll(name string) error {
	name = filepath.Clean(name)
	parent, err := os.OpenRoot(filepath.Dir(name))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer parent.Close()
	err = parent.RemoveAll(filepath.Base(name))
	if err != nil {
		return fmt.Errorf("directory %s: %w", parent.Name(), err)
	}
	return nil
}

func (osFS) CreateDataFile(name string) (DataFile, error) {
	return openOSFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL)
}

func (osFS) OpenDataFile(name string) (DataFile, error) {
	file, writeErr := openOSFile(name, os.O_RDWR)
	if !errors.Is(writeErr, unix.EROFS) && !errors.Is(writeErr, os.ErrPermission) {
		return file, writeErr
	}
	file, err := openOSFile(name, os.O_RDONLY)
	if err == nil {
		file.(*osFile).writeErr = writeErr
	}
	return file, err
}

func (osFS) OpenReadOnlyDataFile(name string) (DataFile, error) { return openOSFile(name, os.O_RDONLY) }

type osFile struct {
	*os.File
	descriptor int
	id         FileID
	// writeErr is why the file could only be opened for reading, or nil.
	writeErr error
	// cachedReadFlags is 0 on tmpfs, which has no device to wait for and rejects RWF_NOWAIT.
	cachedReadFlags uintptr
}

func openOSFile(name string, flags int) (DataFile, error) {
	// Under relatime, each read that follows a write would also journal the inode.
	file, err := os.OpenFile(name, flags|unix.O_NOATIME, 0o600)
	if errors.Is(err, unix.EPERM) { // O_NOATIME is for the file's owner only.
		file, err = os.OpenFile(name, flags, 0o600)
	}
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	opened := &osFile{File: file, descriptor: int(file.Fd()), id: GetFileID(info), cachedReadFlags: unix.RWF_NOWAIT}
	var status unix.Statfs_t
	if unix.Fstatfs(opened.descriptor, &status) == nil && status.Type == unix.TMPFS_MAGIC {
		opened.cachedReadFlags = 0
	}
	// Neighbouring fragments are unrelated, so readahead would be wasted. This is only advice.
	_ = unix.Fadvise(opened.descriptor, 0, 0, unix.FADV_RANDOM)
	return opened, nil
}

func (f *osFile) ReadCachedAt(data []byte, offset int64) bool {
	// On a miss, RWF_NOWAIT starts the read in recent kernels, and for that it waits for a hole that is being punched.
	if f.cachedReadFlags != 0 {
		isCached, isKnown := f.queryCache(offset, int64(len(data)))
		if isKnown && !isCached {
			return false
		}
	}
	vector := unix.Iovec{Base: unsafe.SliceData(data)}
	vector.SetLen(len(data))
	// The call does not block, so it bypasses the scheduler's system call accounting.
	// The kernel ignores the offset's high word on 64-bit machines.
	count, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, uintptr(f.descriptor), uintptr(unsafe.Pointer(&vector)), 1,
		uintptr(offset), uintptr(offset>>32), f.cachedReadFlags)
	return errno == 0 && int(count) == len(data)
}

// queryCache reports whether every page of a range is in the page cache. That is unknown before Linux 6.5.
func (f *osFile) queryCache(offset, length int64) (isCached, isKnown bool) {
	queried := unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}
	var status unix.Cachestat_t
	_, _, errno := unix.RawSyscall6(unix.SYS_CACHESTAT, uintptr(f.descriptor),
		uintptr(unsafe.Pointer(&queried)), uintptr(unsafe.Pointer(&status)), 0, 0, 0)
	// The kernel counts each page that overlaps the range.
	pageBytes := int64(os.Getpagesize())
	return int64(status.Cache)*pageBytes >= offset%pageBytes+length, errno == 0
}

func (f *osFile) GetID() FileID { return f.id }

func (f *osFile) GetDescriptor() int { return f.descriptor }

// openNullDevice returns a descriptor that stays open for the life of the process.
var openNullDevice = sync.OnceValues(func() (int, error) {
	return unix.Open(os.DevNull, unix.O_WRONLY|unix.O_CLOEXEC, 0)
})

func (f *osFile) StartReadAhead(offset, length int64) {
	// The kernel truncates an advice to a limit of the device, which is at least stepBytes by default. So each
	// advice covers the rest of its chunk, and has no effect if the previous one was not truncated.
	const stepBytes, chunkBytes = 128 << 10, 1 << 20
	for start := int64(0); start < length; start += stepBytes {
		adviceBytes := min(chunkBytes-start%chunkBytes, length-start)
		_ = unix.Fadvise(f.descriptor, offset+start, adviceBytes, unix.FADV_WILLNEED)
	}
}

func (f *osFile) Prefetch(offset, length int64) error {
	end := offset + length
	isCached, _ := f.queryCache(offset, length)
	if isCached {
		return nil
	}
	nullDescriptor, err := openNullDevice()
	if err != nil {
		return err
	}
	// The advice starts one large read. Sending to the null device waits for it and copies nothing.
	_ = unix.Fadvise(f.descriptor, offset, length, unix.FADV_WILLNEED)
	for offset < end && err == nil {
		err = f.retry("sendfile", func() error {
			count, err := unix.Sendfile(nullDescriptor, f.descriptor, &offset, int(end-offset))
			if err == nil && count == 0 {
				return io.ErrUnexpectedEOF
			}
			return err
		})
	}
	return err
}

func (f *osFile) WriteVectorAt(buffers [][]byte, offset int64) error {
	isSplit := false
	for count := 0; ; offset += int64(count) {
		for len(buffers) > 0 && count >= len(buffers[0]) {
			count -= len(buffers[0])
			buffers = buffers[1:]
		}
		if len(buffers) == 0 {
			return nil
		}
		buffers[0] = buffers[0][count:]
		if isSplit {
			err := f.retry("sync_file_range", func() error {
				return unix.SyncFileRange(f.descriptor, 0, offset, unix.SYNC_FILE_RANGE_WRITE)
			})
			if err != nil && !errors.Is(err, errors.ErrUnsupported) {
				return err
			}
		}
		vector := buffers[:min(len(buffers), maxVectorLength)]
		bufferCount := countBuffersWithin(vector, writebackBytes)
		isSplit = bufferCount < len(vector)
		err := f.retry("pwritev", func() (err error) {
			count, err = unix.Pwritev(f.descriptor, vector[:bufferCount], offset)
			return err
		})
		if err != nil {
			return err
		}
		if count == 0 {
			return io.ErrShortWrite
		}
	}
}

// countBuffersWithin returns how many leading buffers have at most limitBytes together, but at least 1.
func countBuffersWithin(buffers [][]byte, limitBytes int) int {
	for index, buffer := range buffers {
		limitBytes -= len(buffer)
		if limitBytes < 0 {
			return max(index, 1)
		}
	}
	return len(buffers)
}

func (f *osFile) SyncData() error {
	return f.retry("fdatasync", func() error { return unix.Fdatasync(f.descriptor) })
}

func (f *osFile) PunchHole(offset, length int64) error {
	return f.retry("punch hole", func() error {
		return unix.Fallocate(f.descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
}

// GetSize seeks, which costs less than fstat. All I/O is positional, so nothing depends on the file's offset.
func (f *osFile) GetSize() (int64, error) { return f.Seek(0, io.SeekEnd) }

// retry repeats systemCall while a signal interrupts it.
func (f *osFile) retry(operation string, systemCall func() error) error {
	for {
		err := systemCall()
		switch {
		case err == nil:
			return nil
		case errors.Is(err, unix.EBADF) && (f.writeErr != nil):
			return f.writeErr
		case !errors.Is(err, unix.EINTR):
			return &os.PathError{Op: operation, Path: f.Name(), Err: err}
		}
	}
}
