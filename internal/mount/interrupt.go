package mount

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const killCheckInterval = 250 * time.Millisecond

var errCallerKilled = errors.New("the calling process was killed")

// runUntilKilled returns the result of call, or errCallerKilled if the thread that waits for it is being terminated.
// release, unless nil, then receives a successful result.
//
// A process cannot exit before its request is answered. FUSE's own interrupts also report handled signals,
// and few programs expect EINTR from a regular file.
func runUntilKilled[Result any](threadID uint32, call func() (Result, error), release func(Result)) (Result, error) {
	var result Result
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, err = call()
	}()
	ticker := time.NewTicker(killCheckInterval)
	defer ticker.Stop()
	for isKilled := false; !isKilled; {
		select {
		case <-done:
			return result, err
		case <-ticker.C:
			isKilled = hasFatalSignal(threadID)
		}
	}
	go func() {
		<-done
		if (err == nil) && (release != nil) {
			release(result)
		}
	}()
	return *new(Result), errCallerKilled
}

// hasFatalSignal relies on Linux making SIGKILL pending in each thread of a process that a signal terminates.
func hasFatalSignal(threadID uint32) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", threadID))
	if err != nil {
		return false
	}
	_, rest, _ := strings.Cut(string(status), "\nSigPnd:\t")
	encodedMask, _, _ := strings.Cut(rest, "\n")
	mask, err := strconv.ParseUint(encodedMask, 16, 64)
	return (err == nil) && (mask&(1<<(syscall.SIGKILL-1)) != 0)
}
