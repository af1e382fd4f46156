package localfile

import (
	"cmp"
	"io"
	"io/fs"
	"os"
	"path"

	"golang.org/x/sys/unix"
)

// An os.File is a seventh of the cost of a small file on a local file system, so these functions use a bare descriptor.

func isOnLocalFileSystem(directory *os.File) bool {
	switch getFileSystemType(directory.Fd()) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.TMPFS_MAGIC:
		return true
	}
	return false
}

// syncDescriptor is a variable for the same reason as syncFile.
var syncDescriptor = unix.Fsync

// createSmallFile is WriteContent. Without isCreated, it has created no file, and WriteFile may still succeed.
func (t *Tree) createSmallFile(filePath string, attributes Attributes, content []byte) (isCreated bool, _ error) {
	err := t.createDirectory(path.Dir(filePath))
	if err != nil {
		return false, err
	}
	permissions := attributes.getInitialPermissions(0o666)
	descriptor, err := openDescriptorBeneath(t.directory, filePath, creationFlags, permissions)
	if err != nil {
		return false, err
	}
	operation, err := t.fillDescriptor(descriptor, attributes, content)
	closeErr := unix.Close(descriptor)
	if (err == nil) && (closeErr == nil) {
		return true, nil
	}
	return true, &fs.PathError{Op: operation, Path: t.root.Name() + "/" + filePath, Err: cmp.Or(err, closeErr)}
}

// fillDescriptor returns the operation that has failed, or else "close".
func (t *Tree) fillDescriptor(descriptor int, attributes Attributes, content []byte) (operation string, _ error) {
	for len(content) > 0 {
		writtenCount, err := unix.Write(descriptor, content)
		if writtenCount <= 0 {
			return "write", cmp.Or(err, io.ErrShortWrite)
		}
		content = content[writtenCount:]
	}
	err := t.setDescriptorAttributes(descriptor, attributes)
	if err != nil {
		return "set attributes of", err
	}
	if t.defersSyncs {
		t.startEarlySync()
		return "close", nil
	}
	err = syncDescriptor(descriptor)
	if err != nil {
		return "sync", err
	}
	return "close", nil
}

// setDescriptorAttributes is setAttributes for a new regular file.
func (t *Tree) setDescriptorAttributes(descriptor int, attributes Attributes) (err error) {
	if !attributes.ModifiedAt.IsZero() {
		err = ignoreFixedAttributes(setDescriptorTime(uintptr(descriptor), attributes.ModifiedAt))
	}
	if (err != nil) || !attributes.HasPermissions {
		return err
	}
	var status unix.Stat_t
	err = unix.Fstat(descriptor, &status)
	createdPermissions := fs.FileMode(status.Mode).Perm()
	permissions := t.selectPermissions(attributes, createdPermissions)
	if (err != nil) || (permissions == createdPermissions) {
		return err
	}
	return ignoreFixedAttributes(unix.Fchmod(descriptor, uint32(permissions)))
}
