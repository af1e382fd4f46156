// Package localfile handles the user's files on a client machine. It detects changes to a source, and writes
// a destination so that a failure leaves nothing partial and the destination keeps its access rights.
//
// Paths come from users, so they are never cleaned lexically: after a symbolic link, ".." names
// the parent of the link's target.
package localfile

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"
)

const fifoReleaseTimeout = 5 * time.Second

// maxLinkCount is the number of symbolic links that Linux follows in one path.
const maxLinkCount = 40

// descriptorPattern matches the name of an open file descriptor. It captures the process ID,
// which is empty on macOS, and the descriptor's number.
var descriptorPattern = regexp.MustCompile(`^(?:/dev|/proc/(\d+)(?:/task/\d+)?)/fd/(\d+)$`)

// UseFile opens path, calls use and closes the file. The end of ctx interrupts an open, a read or a
// write that blocks on a FIFO or a terminal; the error is then ctx.Err().
func UseFile(ctx context.Context, path string, flag int, use func(*os.File) error) error {
	file, err := openFile(ctx, path, flag)
	if err != nil {
		return err
	}
	return useOpenFile(ctx, file, flag, use)
}

// UseSource is UseFile for reading a file that was regular. It needs fewer system calls, and waits for no FIFO.
func UseSource(ctx context.Context, path string, use func(*os.File) error) error {
	file, err := OpenSource(path)
	if err != nil {
		return err
	}
	return useOpenFile(ctx, file, os.O_RDONLY, use)
}

// useOpenFile closes file.
func useOpenFile(ctx context.Context, file *os.File, flag int, use func(*os.File) error) error {
	stop := context.AfterFunc(ctx, func() { _ = file.Close() })
	err := use(file)
	isOpen := stop()
	if !isOpen {
		if errors.Is(err, os.ErrClosed) {
			return ctx.Err()
		}
		return err
	}
	closeErr := file.Close()
	if err == nil && flag != os.O_RDONLY {
		return closeErr
	}
	return err
}

// openFile is os.OpenFile for an existing file. For a FIFO, it waits for a peer or the end of ctx.
func openFile(ctx context.Context, path string, flag int) (*os.File, error) {
	info, err := os.Stat(path)
	if (err == nil) && info.Mode().IsRegular() && (flag == os.O_RDONLY) {
		return OpenSource(path)
	}
	if err != nil || info.Mode().Type() != fs.ModeNamedPipe {
		return os.OpenFile(path, flag, 0)
	}
	if flag == os.O_RDONLY {
		return openFIFOReader(ctx, path)
	}
	return openFIFO(ctx, path, flag)
}

// openFIFO blocks in open(2), so that a reader with O_NONBLOCK, such as gzip, finds a writer. At the end of ctx,
// it releases a writer by opening the read end. Any other open outlives the call, and pairs with the next peer.
func openFIFO(ctx context.Context, path string, flag int) (*os.File, error) {
	var file *os.File
	var err error
	opened := make(chan struct{})
	go func() {
		file, err = os.OpenFile(path, flag, 0)
		close(opened)
	}()
	select {
	case <-opened:
		return file, err
	case <-ctx.Done():
	}
	closed := make(chan struct{})
	go func() {
		<-opened
		_ = file.Close()
		close(closed)
	}()
	if flag != os.O_RDONLY {
		releaseFIFOWriter(path, closed)
	}
	return nil, ctx.Err()
}

// releaseFIFOWriter holds the read end open until the writer is closed. It times out if path names another file by now.
func releaseFIFOWriter(path string, closed <-chan struct{}) {
	reader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return
	}
	defer reader.Close()
	select {
	case <-closed:
	case <-time.After(fifoReleaseTimeout):
	}
}

// splitPath returns the parent of path and its last element, and ignores trailing separators.
func splitPath(path string) (parent, name string) {
	parent, name = filepath.Split(strings.TrimRight(filepath.FromSlash(path), string(filepath.Separator)))
	if parent == "" {
		return ".", name
	}
	return parent, name
}

// ResolveLinks returns the path, free of symbolic links, that a rename must target to replace or create the
// file that path names. Its parent must exist. It stops at a file descriptor, whose link is not a name to replace.
func ResolveLinks(path string) (string, error) {
	for range maxLinkCount {
		parent, name := splitPath(path)
		parent, err := filepath.EvalSymlinks(parent)
		if err != nil {
			return "", err
		}
		path = filepath.Join(parent, name)
		if descriptorPattern.MatchString(path) {
			return path, nil
		}
		info, err := os.Lstat(path)
		if errors.Is(err, fs.ErrNotExist) || (err == nil && info.Mode().Type() != fs.ModeSymlink) {
			return path, nil
		}
		path, err = os.Readlink(path)
		if err != nil {
			return "", err
		}
		if !filepath.IsAbs(path) {
			path = parent + string(filepath.Separator) + path
		}
	}
	return "", &fs.PathError{Op: "resolve", Path: path, Err: syscall.ELOOP}
}

// syncFile is a variable so that tests can record syncs and make them fail.
var syncFile = (*os.File).Sync

func syncAndClose(file *os.File, openErr error) error {
	if openErr != nil {
		return openErr
	}
	return errors.Join(syncFile(file), file.Close())
}

// SyncParent makes the name of the file or directory at path durable.
func SyncParent(path string) error {
	parent, _ := splitPath(path)
	return syncDirectory(parent)
}

// syncDirectory makes the entries of a directory durable.
func syncDirectory(path string) error { return ignoreImpossibleSync(syncAndClose(os.Open(path))) }

// ignoreImpossibleSync drops the error of a directory that no process of this user can sync: one without
// read permission, one on Windows, and one on a file system whose directories have no fsync.
func ignoreImpossibleSync(err error) error {
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return err
}
