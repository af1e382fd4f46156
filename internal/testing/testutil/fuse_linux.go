package testutil

import "golang.org/x/sys/unix"

// UnmountFUSE ends the connection of the mount at mountPoint, and falls back to unmount without the privilege for that.
// An ordinary unmount waits for the end of each mount namespace that another program has created meanwhile.
func UnmountFUSE(mountPoint string, unmount func() error) error {
	err := unix.Unmount(mountPoint, unix.MNT_FORCE)
	if err != nil {
		return unmount()
	}
	return nil
}
