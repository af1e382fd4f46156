package filesystem

import (
	"errors"
	"io"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
)

// ReadUncachedAt uses direct I/O, which also leaves the cached pages in place.
func (osFS) ReadUncachedAt(name string, data []byte, offset int64) error {
	err := readDirect(name, data, offset)
	if !errors.Is(err, unix.EINVAL) {
		return err
	}
	// The file system has no direct I/O, or requires a larger alignment.
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	err = unix.Fadvise(int(file.Fd()), offset, int64(roundUpToPage(len(data))), unix.FADV_DONTNEED)
	if err != nil {
		return os.NewSyscallError("fadvise", err)
	}
	_, err = file.ReadAt(data, offset)
	return err
}

func roundUpToPage(size int) int { return (size + PageSize - 1) / PageSize * PageSize }

func readDirect(name string, data []byte, offset int64) error {
	opened, err := openOSFile(name, os.O_RDONLY|unix.O_DIRECT)
	if err != nil {
		return err
	}
	defer opened.Close()
	file := opened.(*osFile)
	size := roundUpToPage(len(data))
	scratch := buffer.Get(size + PageSize)
	defer scratch.Release()
	aligned := scratch.Bytes[-getAddress(scratch.Bytes)%PageSize:][:size]
	return file.retry("pread", func() error {
		count, err := unix.Pread(file.descriptor, aligned, offset)
		if (err == nil) && (count < len(data)) {
			return io.EOF
		}
		copy(data, aligned)
		return err
	})
}

func getAddress(data []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(data))) }

func isUnaligned(data []byte) bool {
	return (getAddress(data)%PageSize != 0) || (len(data)%PageSize != 0)
}

func (f *osFile) WriteUncachedAt(buffers [][]byte, offset int64) error {
	if slices.ContainsFunc(buffers, isUnaligned) {
		return f.WriteVectorAt(buffers, offset)
	}
	// O_DIRECT on f itself would also apply to concurrent reads.
	direct, err := openOSFile(f.Name(), os.O_WRONLY|unix.O_DIRECT)
	if err != nil {
		return f.WriteVectorAt(buffers, offset)
	}
	defer direct.Close()
	if direct.GetID() != f.id {
		return f.WriteVectorAt(buffers, offset) // The path now names another file.
	}
	err = direct.WriteVectorAt(slices.Clone(buffers), offset)
	if errors.Is(err, unix.EINVAL) {
		return f.WriteVectorAt(buffers, offset) // The file system requires a larger alignment.
	}
	return err
}

func (f *osFile) ListExtents() ([]Extent, error) {
	var extents []Extent
	var extent Extent
	var err error
	for {
		extent.Start, err = f.Seek(extent.End, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return extents, nil
		}
		if err == nil {
			extent.End, err = f.Seek(extent.Start, unix.SEEK_HOLE)
		}
		if err != nil {
			return nil, err
		}
		extents = append(extents, extent)
	}
}
