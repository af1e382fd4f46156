package supervisor

import (
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a node's timed sleeps. The Go runtime sleeps for 3 to 20 µs
// thousands of times a second, and each wake-up preempts a working thread. See journal/small-operations.md.
const timerSlack = time.Millisecond

// startWithTimerSlack starts command. A process cannot set the slack of its runtime's
// threads without privileges, but it inherits that of the thread that forks it.
func startWithTimerSlack(command *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// A node also works with the default slack, which the value 0 restores.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	defer unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) //nolint:errcheck // As above.
	return command.Start()
}
