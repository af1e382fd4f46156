package trigger

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"time"
)

const (
	// commandStopTimeout is the time between the SIGTERM and the SIGKILL of a command.
	commandStopTimeout = 10 * time.Second
	groupPollInterval  = 20 * time.Millisecond
)

var errKeyHasNUL = errors.New("its key has a NUL, which no environment variable or argument can hold")

// Command is a Receiver that runs a program for each event, which it passes only in environment variables.
type Command struct {
	// Arguments begins with the program.
	Arguments []string
	// Environment holds further variables, as NAME=VALUE.
	Environment    []string
	Stdout, Stderr io.Writer
}

// CheckProgram fails if the program is absent or not executable.
func (c *Command) CheckProgram() error {
	_, err := exec.LookPath(c.Arguments[0])
	return err
}

// SendEvent succeeds if the program exits with 0 before ctx ends. Otherwise it stops the program's process group.
// It waits only for the program itself, so that may leave a job in the background.
func (c *Command) SendEvent(ctx context.Context, event Event) error {
	if strings.Contains(event.Key, "\x00") {
		return errKeyHasNUL
	}
	command := exec.Command(c.Arguments[0], c.Arguments[1:]...)
	command.Env = append(append(os.Environ(), c.Environment...),
		"CPSTORE_BUCKET="+event.Bucket, "CPSTORE_KEY="+event.Key,
		"CPSTORE_VERSION="+strconv.FormatUint(event.Version, 10),
		"CPSTORE_PREFIX="+event.Prefix, "CPSTORE_IDEMPOTENCY_KEY="+event.IdempotencyKey)
	command.Stdout = c.Stdout
	command.Stderr = c.Stderr
	command.SysProcAttr = newProcessAttributes()
	// Linux sends the parent-death signal when the thread that has started the process exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := command.Start()
	if err != nil {
		return fmt.Errorf("start the command: %w", err)
	}
	exited := make(chan struct{})
	go func() {
		err = command.Wait()
		close(exited)
	}()
	select {
	case <-exited:
		if err != nil {
			return fmt.Errorf("command %s: %w", c.Arguments[0], err)
		}
		return nil
	case <-ctx.Done():
	}
	stopProcessGroup(command.Process, exited, commandStopTimeout)
	// A program may handle SIGTERM and exit with 0, although its work is unfinished.
	return ctx.Err()
}

// stopProcessGroup sends SIGTERM, and SIGKILL after timeout to whatever remains, also if the leader has exited.
func stopProcessGroup(leader *os.Process, leaderExited <-chan struct{}, timeout time.Duration) {
	terminateProcessGroup(leader)
	deadline := time.Now().Add(timeout)
	select {
	case <-leaderExited:
	case <-time.After(timeout):
	}
	for hasGroupMembers(leader) && time.Now().Before(deadline) {
		time.Sleep(groupPollInterval)
	}
	// The ID of an empty group may be reused.
	if hasGroupMembers(leader) {
		killProcessGroup(leader)
	}
	<-leaderExited
}
