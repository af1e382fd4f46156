package filesystem

import (
	"errors"
	"io"
	"os"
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
	address := uintptr(unsafe.Pointer(unsafe.SliceData(scratch.Bytes)))
	aligned := scratch.Bytes[-address%PageSize:][:size]
	return file.retry("pread", func() error {
		count, err := unix.Pread(file.descriptor, aligned, offset)
		if (err == nil) && (count < len(data)) {
			return io.EOF
		}
		copy(data, aligned)
		return err
	})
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
