package trigger

import (
	"os"
	"syscall"

	"golang.org/x/sys/windows"
)

const errLockIsHeld = windows.ERROR_LOCK_VIOLATION

func lockFile(file *os.File) error {
	const flags = windows.LOCKFILE_EXCLUSIVE_LOCK | windows.LOCKFILE_FAIL_IMMEDIATELY
	return windows.LockFileEx(windows.Handle(file.Fd()), flags, 0, 1, 0, &windows.Overlapped{})
}

// newProcessAttributes keeps Ctrl-C from the command, which could exit with 0 before the watch has seen it.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: syscall.CREATE_NEW_PROCESS_GROUP}
}

// Windows has no SIGTERM, and terminates single processes.
func terminateProcessGroup(leader *os.Process) { _ = leader.Kill() }
func killProcessGroup(leader *os.Process)      { _ = leader.Kill() }

// hasGroupMembers is false, since terminateProcessGroup has killed the only known member.
func hasGroupMembers(*os.Process) bool { return false }
