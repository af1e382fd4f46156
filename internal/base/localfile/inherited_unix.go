//go:build unix

package localfile

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// CheckInherited fails if path names a descriptor of this process that its parent has not passed.
// The number may then belong to a file of the Go runtime. Those have FD_CLOEXEC, which no inherited descriptor has.
func CheckInherited(path string) error {
	descriptor, isDescriptor := findOwnDescriptor(path)
	if !isDescriptor {
		return nil
	}
	flags, err := unix.FcntlInt(descriptor, unix.F_GETFD, 0)
	if (err != nil) || (flags&unix.FD_CLOEXEC != 0) {
		return fmt.Errorf("open %s: file descriptor %d was not passed to this process", path, descriptor)
	}
	return nil
}

// MayBeClosedStream reports whether path names a standard stream that may have been closed when the process started.
// Package entrypoint replaces such a stream by a directory. Where it has no effect, the Go runtime opens /dev/null
// with O_RDWR. A parent can pass the same.
func MayBeClosedStream(path string) bool {
	descriptor, isDescriptor := findOwnDescriptor(path)
	if !isDescriptor || (int(descriptor) > unix.Stderr) {
		return false
	}
	var stream, nullDevice unix.Stat_t
	streamErr := unix.Fstat(int(descriptor), &stream)
	if (streamErr == nil) && (stream.Mode&unix.S_IFMT == unix.S_IFDIR) {
		return true
	}
	flags, err := unix.FcntlInt(descriptor, unix.F_GETFL, 0)
	if (err != nil) || (flags&unix.O_ACCMODE != unix.O_RDWR) {
		return false
	}
	nullErr := unix.Stat(os.DevNull, &nullDevice)
	isCharacterDevice := (streamErr == nil) && (stream.Mode&unix.S_IFMT == unix.S_IFCHR)
	return isCharacterDevice && (nullErr == nil) && (stream.Rdev == nullDevice.Rdev)
}

// findOwnDescriptor returns the descriptor of this process that path names. It need not be open.
func findOwnDescriptor(path string) (descriptor uintptr, isDescriptor bool) {
	path, err := ResolveLinks(path)
	match := descriptorPattern.FindStringSubmatch(path)
	if (err != nil) || (match == nil) {
		return 0, false
	}
	// This differs from os.Getpid if /proc belongs to another PID namespace. On macOS, it is empty, as is match[1].
	processID, _ := os.Readlink("/proc/self")
	number, err := strconv.ParseUint(match[2], 10, 31)
	return uintptr(number), (err == nil) && (match[1] == processID)
}
