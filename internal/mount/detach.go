package mount

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// mountIdentity distinguishes the mounts that a path has over time. A device number is reused only once its FUSE
// connection has ended. From Linux 6.8, mountID is never reused.
type mountIdentity struct {
	deviceMajor, deviceMinor uint32
	mountID                  uint64
}

// openMount returns a descriptor of the top mount at directory, and sends it no request.
func openMount(directory string) (descriptor int, _ mountIdentity, _ error) {
	descriptor, err := unix.Open(directory, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, mountIdentity{}, fmt.Errorf("open the mount point %q: %w", directory, err)
	}
	var status unix.Statx_t
	err = unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID_UNIQUE, &status)
	if err != nil {
		_ = unix.Close(descriptor)
		return -1, mountIdentity{}, fmt.Errorf("identify the mount at %q: %w", directory, err)
	}
	return descriptor, mountIdentity{status.Dev_major, status.Dev_minor, status.Mnt_id}, nil
}

func identifyMount(directory string) (mountIdentity, error) {
	descriptor, identity, err := openMount(directory)
	if err != nil {
		return mountIdentity{}, err
	}
	return identity, unix.Close(descriptor)
}

// detachMount is a lazy unmount, which fuse.Server lacks. It does nothing unless directory still shows expected.
func detachMount(directory string, expected mountIdentity) error {
	descriptor, actual, err := openMount(directory)
	// Another user's FUSE mount refuses the call.
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.EACCES) {
		return nil
	}
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	if actual != expected {
		return nil
	}
	// Unlike the path, the descriptor cannot lead to a successor. EINVAL means that its mount is detached.
	err = unix.Unmount(fmt.Sprintf("/proc/self/fd/%d", descriptor), unix.MNT_DETACH)
	if errors.Is(err, syscall.EPERM) {
		err = runFusermount(directory)
	}
	if (err != nil) && !errors.Is(err, syscall.EINVAL) {
		return fmt.Errorf("unmount %q: %w", directory, err)
	}
	return nil
}

func runFusermount(directory string) error {
	program, err := exec.LookPath("fusermount3")
	if err != nil {
		program = "fusermount"
	}
	output, err := exec.Command(program, "-u", "-z", directory).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, strings.TrimSpace(string(output)))
	}
	return nil
}
