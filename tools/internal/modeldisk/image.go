package modeldisk

import (
	"context"
	"os"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const imageName = "image"

// delayedImage is a FUSE file that passes I/O to another file at the times of a Model. Below a loop device, it
// receives all I/O of a file system, the journal and writeback included.
type delayedImage struct {
	fs.Inode
	file  *os.File
	size  int64
	model *Model
}

// mountImage serves image as directory/imageName.
func mountImage(directory string, image *delayedImage) (*fuse.Server, error) {
	root := &fs.Inode{}
	return fs.Mount(directory, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true, DisableSplice: true, MaxWrite: 1 << 20},
		OnAdd: func(ctx context.Context) {
			root.AddChild(imageName, root.NewPersistentInode(ctx, image, fs.StableAttr{}), false)
		},
	})
}

func (d *delayedImage) Getattr(_ context.Context, _ fs.FileHandle, attributes *fuse.AttrOut) syscall.Errno {
	attributes.Mode = 0o600
	attributes.Size = uint64(d.size)
	return fs.OK
}

func (d *delayedImage) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, fs.OK
}

func (d *delayedImage) Read(
	_ context.Context, _ fs.FileHandle, data []byte, offset int64,
) (fuse.ReadResult, syscall.Errno) {
	defer sleepUntil(d.model.scheduleRequest(time.Now(), offset, len(data)))
	count, err := d.file.ReadAt(data, offset)
	return fuse.ReadResultData(data[:count]), fs.ToErrno(err)
}

func (d *delayedImage) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	defer sleepUntil(d.model.scheduleRequest(time.Now(), offset, len(data)))
	count, err := d.file.WriteAt(data, offset)
	return uint32(count), fs.ToErrno(err)
}

func (d *delayedImage) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	d.model.recordFlush()
	return fs.OK
}

// Allocate serves discards, without a delay. They only return the memory of deleted data.
func (d *delayedImage) Allocate(_ context.Context, _ fs.FileHandle, offset, size uint64, mode uint32) syscall.Errno {
	return fs.ToErrno(unix.Fallocate(int(d.file.Fd()), mode, int64(offset), int64(size)))
}

// sleepUntil blocks its thread, because the runtime's timers can be a millisecond late.
func sleepUntil(deadline time.Time) {
	for time.Now().Before(deadline) {
		remaining := unix.NsecToTimespec(int64(time.Until(deadline)))
		_ = unix.Nanosleep(&remaining, nil) // The loop continues after an interruption.
	}
}
