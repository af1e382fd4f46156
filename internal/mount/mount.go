// Package mount serves a namespace as a read-only FUSE file system on Linux.
package mount

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/mount/chunkcache"
	"github.com/curlew-genomics/cpstore/internal/mount/namespace"
)

const (
	fileSystemName = "cpstore"
	maxReadBytes   = 1 << 20
	// maxBackgroundCount bounds the read-ahead requests of all jobs together.
	maxBackgroundCount = 1024
)

// Options are the options of Serve.
type Options struct {
	Bucket, Prefix string
	// Directory is the mount point. It must exist and be empty.
	Directory string
	// CacheDirectory, unless empty, holds a cache of CacheSizeBytes.
	CacheDirectory string
	CacheSizeBytes int64
	// AllowsOtherUsers lets every user of the host read what the permission bits allow.
	AllowsOtherUsers bool
	// OnReady is called once the file system answers requests.
	OnReady func() error
}

// Serve mounts the file system, and returns once it has been unmounted or ctx has ended. It then detaches the mount,
// even if that is busy. The files that are still open fail once the process exits.
func Serve(ctx context.Context, objects *objectio.Client, options Options) error {
	directory, err := prepareMountPoint(options.Directory)
	if err != nil {
		return err
	}
	names, err := namespace.New(ctx, objects, options.Bucket, options.Prefix)
	if err != nil {
		return err
	}
	system := newFileSystem(names, objects.GetLogger())
	if options.CacheDirectory != "" {
		cache, err := chunkcache.Open(options.CacheDirectory, options.CacheSizeBytes)
		if err != nil {
			return fmt.Errorf("open the cache: %w", err)
		}
		system.cache = newDiskCache(cache, objects.GetLogger())
		defer system.cache.close()
	}
	system.isStarting.Store(true)
	server, err := fuse.NewServer(system, directory, newMountOptions(options, objects.GetLogger()))
	if err != nil {
		return fmt.Errorf("mount %q, which needs /dev/fuse and either root or fusermount3: %w", directory, err)
	}
	isUnmounted := make(chan struct{})
	go func() {
		defer close(isUnmounted)
		server.Serve()
	}()
	identity, err := identifyMount(directory)
	if err != nil {
		return errors.Join(err, server.Unmount())
	}
	err = server.WaitMount()
	system.isStarting.Store(false)
	if err == nil {
		err = options.OnReady()
	}
	if err != nil {
		return errors.Join(err, detachMount(directory, identity))
	}
	select {
	case <-isUnmounted:
		return nil
	case <-ctx.Done():
		return detachMount(directory, identity)
	}
}

func newMountOptions(options Options, logger *slog.Logger) *fuse.MountOptions {
	return &fuse.MountOptions{
		Name: fileSystemName, FsName: fileSystemName + ":" + options.Bucket,
		Options: []string{"ro", "default_permissions"}, AllowOther: options.AllowsOtherUsers, DirectMount: true,
		MaxWrite: maxReadBytes, MaxBackground: maxBackgroundCount, DisableXAttrs: true, DisableSplice: true,
		// The content of an inode never changes.
		EnableSymlinkCaching: true, ExplicitDataCacheControl: true,
		Logger: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
}

// prepareMountPoint returns the absolute path of an empty directory. It detaches the mount of a killed process.
func prepareMountPoint(path string) (string, error) {
	directory, err := filepath.Abs(path)
	if err == nil {
		directory, err = resolveLinks(directory)
	}
	if err != nil {
		return "", err
	}
	mounts, err := mountinfo.GetMounts(func(mount *mountinfo.Info) (skip, stop bool) {
		return (mount.Mountpoint != directory) || (mount.FSType != "fuse."+fileSystemName), false
	})
	if err != nil {
		return "", err
	}
	if len(mounts) > 0 {
		identity, err := identifyMount(directory)
		if err != nil {
			return "", err
		}
		// The kernel answers stat from its cache, but not statfs.
		err = unix.Statfs(directory, &unix.Statfs_t{})
		if !errors.Is(err, syscall.ENOTCONN) {
			return "", fmt.Errorf("%q is already the mount point of %s", directory, mounts[0].Source)
		}
		err = detachMount(directory, identity)
		if err != nil {
			return "", err
		}
	}
	return directory, checkEmptyDirectory(directory)
}

// resolveLinks is filepath.EvalSymlinks for a path that may end at the mount of a killed process.
func resolveLinks(path string) (string, error) {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", fmt.Errorf("open the mount point %q: %w", path, err)
	}
	defer unix.Close(descriptor)
	return os.Readlink(fmt.Sprintf("/proc/self/fd/%d", descriptor))
}

func checkEmptyDirectory(path string) error {
	directory, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(1)
	if errors.Is(err, io.EOF) {
		return nil
	}
	if err != nil {
		return err
	}
	return fmt.Errorf("the mount point %q holds %q, expected an empty directory", path, names[0])
}
