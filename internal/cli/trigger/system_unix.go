//go:build unix

package trigger

import (
	"os"
	"syscall"
)

const errLockIsHeld = syscall.EWOULDBLOCK

func lockFile(file *os.File) error {
	return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
}

// newProcessAttributes gives a command its own process group. So a timeout also stops a script's children, and
// Ctrl-C reaches the command only after the watch knows that the delivery is interrupted.
func newProcessAttributes() *syscall.SysProcAttr {
	attributes := &syscall.SysProcAttr{Setpgid: true}
	setParentDeathSignal(attributes)
	return attributes
}

// terminateProcessGroup and killProcessGroup ignore a group that has already exited.
func terminateProcessGroup(leader *os.Process) { _ = syscall.Kill(-leader.Pid, syscall.SIGTERM) }
func killProcessGroup(leader *os.Process)      { _ = syscall.Kill(-leader.Pid, syscall.SIGKILL) }

func hasGroupMembers(leader *os.Process) bool { return syscall.Kill(-leader.Pid, 0) == nil }
