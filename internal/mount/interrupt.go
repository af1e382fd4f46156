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

var (
	errCallerKilled = errors.New("the calling process was killed")
	errCallPending  = errors.New("the call has not returned yet")
)

// pendingCall is a call on its own goroutine.
type pendingCall[Result any] struct {
	// done is closed once result and err are set.
	done   chan struct{}
	result Result
	err    error
}

func startCall[Result any](call func() (Result, error)) *pendingCall[Result] {
	c := &pendingCall[Result]{done: make(chan struct{})}
	go func() {
		defer close(c.done)
		c.result, c.err = call()
	}()
	return c
}

// waitForResult fails with errCallerKilled if the thread that waits is being terminated, and with errCallPending
// at timeout, which may be nil.
//
// A process cannot exit before its request is answered. FUSE's own interrupts also report handled signals,
// and few programs expect EINTR from a regular file.
func (c *pendingCall[Result]) waitForResult(threadID uint32, timeout <-chan time.Time) (Result, error) {
	ticker := time.NewTicker(killCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-c.done:
			return c.result, c.err
		case <-timeout:
			return *new(Result), errCallPending
		case <-ticker.C:
			if hasFatalSignal(threadID) {
				return *new(Result), errCallerKilled
			}
		}
	}
}

// runUntilKilled returns the result of call, or errCallerKilled. release, unless nil, then receives a successful one.
func runUntilKilled[Result any](threadID uint32, call func() (Result, error), release func(Result)) (Result, error) {
	c := startCall(call)
	result, err := c.waitForResult(threadID, nil)
	if errors.Is(err, errCallerKilled) && (release != nil) {
		go func() {
			<-c.done
			if c.err == nil {
				release(c.result)
			}
		}()
	}
	return result, err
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
