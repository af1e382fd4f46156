package localfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// pipeBytes is Linux's default limit for an unprivileged process. A pipe starts with 64 KiB.
	pipeBytes = 1 << 20
	// maxAttributeBytes is Linux's limit on an extended attribute, and on the list of their names.
	maxAttributeBytes = 64 << 10
	posixACLName      = "system.posix_acl_access"
)

// EnlargePipe reduces the context switches of a transfer through stream. It has no effect on anything but a pipe.
func EnlargePipe(stream any) {
	file, isFile := stream.(syscall.Conn)
	if !isFile {
		return
	}
	raw, err := file.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(descriptor uintptr) { _, _ = unix.FcntlInt(descriptor, unix.F_SETPIPE_SZ, pipeBytes) })
}

// openDescriptor opens a path that matches descriptorPattern for writing. An open on Linux starts at
// offset 0, so a descriptor of this process is duplicated, and that of another process is appended to.
func openDescriptor(path string) (*os.File, error) {
	descriptor, isOwnDescriptor := findOwnDescriptor(path)
	if !isOwnDescriptor {
		return os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	}
	duplicate, err := unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(duplicate), path), nil
}

// copyAccessRights gives file the owner, group, ACL, extended attributes and permissions of the file at path.
func copyAccessRights(file *os.File, path string, existing fs.FileInfo) error {
	initial, err := file.Stat()
	if err != nil {
		return err
	}
	err = copyOwnership(file, initial, existing)
	if err != nil {
		return fmt.Errorf("keep the group of %s: %w", path, err)
	}
	err = copyExtendedAttributes(int(file.Fd()), path)
	if err != nil {
		return fmt.Errorf("keep the ACL of %s: %w", path, err)
	}
	created, err := file.Stat()
	// File systems with fixed permissions refuse chmod.
	if err != nil || created.Mode().Perm() == existing.Mode().Perm() {
		return err
	}
	err = file.Chmod(existing.Mode().Perm())
	if (err != nil) && (initial.Sys().(*syscall.Stat_t).Gid == existing.Sys().(*syscall.Stat_t).Gid) {
		return fmt.Errorf("%w: %w", errOnlyModeDiffers, err)
	}
	return err
}

// copyOwnership keeps the owner if the process is privileged. It fails if the process
// cannot set the group and the group's permissions differ from those of other users.
func copyOwnership(file *os.File, created, existing fs.FileInfo) error {
	expected := existing.Sys().(*syscall.Stat_t)
	actual := created.Sys().(*syscall.Stat_t)
	if actual.Gid != expected.Gid {
		err := file.Chown(-1, int(expected.Gid))
		groupPermissions := (existing.Mode() >> 3) & 0o7
		otherPermissions := existing.Mode() & 0o7
		if err != nil && groupPermissions != otherPermissions {
			return err
		}
	}
	if actual.Uid != expected.Uid {
		_ = file.Chown(int(expected.Uid), -1)
	}
	return nil
}

// copyExtendedAttributes fails unless it copies the ACL. It copies user attributes and the SELinux label
// where permitted, and omits attributes that belong to the old content, such as capabilities.
func copyExtendedAttributes(descriptor int, path string) error {
	// The new file may have inherited an ACL that the existing one lacks.
	_, err := unix.Fgetxattr(descriptor, posixACLName, nil)
	if err == nil {
		err := unix.Fremovexattr(descriptor, posixACLName)
		if err != nil {
			return err
		}
	}
	buffer := make([]byte, maxAttributeBytes)
	length, err := unix.Listxattr(path, buffer)
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	if err != nil {
		return err
	}
	names := strings.Split(string(buffer[:length]), "\x00")
	// A user attribute needs write permission, which the umask may have removed, and which the ACL may remove.
	_ = unix.Fchmod(descriptor, 0o600) // File systems with fixed permissions refuse it.
	otherNames := slices.DeleteFunc(slices.Clone(names), isACLName)
	aclNames := slices.DeleteFunc(names, func(name string) bool { return !isACLName(name) })
	for _, name := range slices.Concat(otherNames, aclNames) {
		isACL := isACLName(name)
		if !isACL && name != "security.selinux" && !strings.HasPrefix(name, "user.") {
			continue
		}
		length, err := unix.Getxattr(path, name, buffer)
		if err == nil {
			err = unix.Fsetxattr(descriptor, name, buffer[:length], 0)
		}
		if err != nil && isACL {
			return fmt.Errorf("copy attribute %s: %w", name, err)
		}
	}
	return nil
}

func isACLName(name string) bool { return (name == posixACLName) || (name == "system.nfs4_acl") }

// evictCleanPages is only advice, so it reports no error.
func (f regularFile) evictCleanPages() { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) }

// getFileSystemType returns the magic number of statfs(2), or 0 after an error.
func getFileSystemType(descriptor uintptr) uint32 {
	var status unix.Statfs_t
	_ = unix.Fstatfs(int(descriptor), &status)
	return uint32(status.Type)
}

// hasDefaultACL reports whether the new entries of a directory inherit a POSIX ACL.
func hasDefaultACL(path string) bool {
	_, err := unix.Getxattr(path, "system.posix_acl_default", nil)
	return err == nil
}

// hasReliableSyncfs reports whether syncfs(2) on directory is as durable as an fsync of every file, and reports every
// writeback error since directory was opened. That holds for these local file systems from Linux 5.17.
// Earlier kernels discard the error of the journal commit (sync_fs).
func hasReliableSyncfs(directory *os.File) bool {
	var system unix.Utsname
	_ = unix.Uname(&system) // The version stays 0.0 after an error.
	var major, minor int
	_, _ = fmt.Sscanf(unix.ByteSliceToString(system.Release[:]), "%d.%d", &major, &minor)
	switch getFileSystemType(directory.Fd()) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC:
		return (major > 5) || ((major == 5) && (minor >= 17))
	}
	return false
}

// syncFileSystem is a variable for the same reason as syncFile.
var syncFileSystem = func(directory *os.File) error {
	return os.NewSyscallError("syncfs", unix.Syncfs(int(directory.Fd())))
}

// changeModificationTime is futimens(3). Unlike Root.Chtimes, it resolves no path, and takes a time after 2262.
// The kernel clamps the time to the range of the file system.
func changeModificationTime(_ *os.Root, _ string, file *os.File, modifiedAt time.Time) error {
	err := setDescriptorTime(file.Fd(), modifiedAt)
	if err != nil {
		return &fs.PathError{Op: "futimens", Path: file.Name(), Err: err}
	}
	return nil
}

func setDescriptorTime(descriptor uintptr, modifiedAt time.Time) error {
	timespec, err := unix.TimeToTimespec(modifiedAt)
	if err != nil {
		return err
	}
	times := [2]unix.Timespec{{Nsec: unix.UTIME_OMIT}, timespec}
	for {
		_, _, errno := unix.Syscall6(unix.SYS_UTIMENSAT, descriptor, 0, uintptr(unsafe.Pointer(&times)), 0, 0, 0)
		if errno == 0 {
			return nil
		}
		if errno != unix.EINTR {
			return errno
		}
	}
}

// openBeneath is Root.OpenFile with one system call, instead of two for each element of entryPath.
// directory is that of root. Root takes over after any error, such as that of a kernel before 5.6.
func openBeneath(
	root *os.Root, directory *os.File, entryPath string, flags int, permissions fs.FileMode,
) (*os.File, error) {
	descriptor, err := openDescriptorBeneath(directory, entryPath, flags, permissions)
	if err != nil {
		return root.OpenFile(entryPath, flags, permissions)
	}
	return os.NewFile(uintptr(descriptor), root.Name()+"/"+entryPath), nil
}

func openDescriptorBeneath(directory *os.File, entryPath string, flags int, permissions fs.FileMode) (int, error) {
	return unix.Openat2(int(directory.Fd()), entryPath, &unix.OpenHow{
		Flags: uint64(flags | unix.O_CLOEXEC), Mode: uint64(permissions.Perm()),
		Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS,
	})
}
