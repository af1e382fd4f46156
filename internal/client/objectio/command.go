package objectio

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/localfile"
)

// commandStopTimeout is the time between the SIGTERM and the SIGKILL of a command whose put has failed.
const commandStopTimeout = 5 * time.Second

// PutCommand starts command and is Put from its standard output, which must be unset. It commits only if the
// command exits with 0; otherwise the error wraps an *exec.ExitError. If the put fails or ctx ends
// first, it terminates the command. In each case it waits for the command, but not for its child processes.
// Unless command.WaitDelay is set, the put fails if those keep a Stderr that is no *os.File open for 5 s more.
// A blocked Read of command.Stdin can outlast a call that fails.
func (c *Client) PutCommand(
	ctx context.Context, bucket, key string, command *exec.Cmd, options PutOptions,
) (ObjectInfo, error) {
	ctx, cancel := c.cancelOnClose(ctx)
	defer cancel()
	source, err := startCommandSource(ctx, command)
	if err != nil {
		return ObjectInfo{}, WrapError("put", bucket, key, err)
	}
	defer source.stopCommand()
	return c.Put(ctx, bucket, key, source, options)
}

// commandSource reads the output of a command. It returns io.EOF only after the command has exited with 0.
type commandSource struct {
	ctx     context.Context
	command *exec.Cmd
	output  *os.File
	// stopped is closed by stopCommand.
	stopped chan struct{}
	// interrupted ends the wait of Read for the exit.
	interrupted chan struct{}
	// startWait is first called after the last read, so that WaitDelay closes no pipe of a child that still produces.
	startWait func()
	// exited is closed once waitErr is set.
	exited  chan struct{}
	waitErr error
}

func startCommandSource(ctx context.Context, command *exec.Cmd) (*commandSource, error) {
	if command.Stdout != nil {
		return nil, fmt.Errorf("%w: the command's Stdout is already set", ErrInvalidArgument)
	}
	// Wait would close the pipe of Cmd.StdoutPipe, with the output that is not yet read.
	readEnd, writeEnd, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer writeEnd.Close()
	localfile.EnlargePipe(readEnd)
	command.Stdout = writeEnd
	command.WaitDelay = cmp.Or(command.WaitDelay, commandStopTimeout)
	source := &commandSource{
		ctx: ctx, command: command, output: readEnd, interrupted: make(chan struct{}, 1), exited: make(chan struct{}),
		stopped: make(chan struct{}),
	}
	_, isFile := command.Stdin.(*os.File)
	if !isFile && (command.Stdin != nil) {
		command.Stdin = &commandInput{source: command.Stdin, stopped: source.stopped}
	}
	err = command.Start()
	if err != nil {
		return nil, errors.Join(err, readEnd.Close())
	}
	source.startWait = sync.OnceFunc(func() {
		go func() {
			source.waitErr = command.Wait()
			close(source.exited)
		}()
	})
	return source, nil
}

func (s *commandSource) Read(destination []byte) (int, error) {
	readCount, err := s.output.Read(destination)
	if errors.Is(err, io.EOF) {
		s.startWait()
		select {
		case <-s.exited:
			if s.waitErr != nil {
				err = fmt.Errorf("command %s failed: %w", s.command.Path, s.waitErr)
			}
		case <-s.interrupted:
			err = os.ErrClosed
		}
	}
	if s.ctx.Err() != nil {
		return readCount, ConvertError(s.ctx, s.ctx.Err(), ErrUnavailable)
	}
	return readCount, err
}

func (s *commandSource) interruptRead() {
	_ = s.output.Close()
	async.Notify(s.interrupted)
}

// stopCommand returns once the command has exited. Signals to a process that has exited have no effect.
func (s *commandSource) stopCommand() {
	s.interruptRead()
	_ = s.command.Process.Signal(syscall.SIGTERM)
	close(s.stopped)
	s.startWait()
	timer := time.AfterFunc(commandStopTimeout, func() { _ = s.command.Process.Kill() })
	defer timer.Stop()
	<-s.exited
}

// commandInput lets Cmd.Wait return although a Read of the command's Stdin blocks.
type commandInput struct {
	source io.Reader
	// stopped ends the current Read, which leaves buffer to its goroutine.
	stopped <-chan struct{}
	buffer  [32 << 10]byte
}

func (r *commandInput) Read(destination []byte) (int, error) {
	var readCount int
	var err error
	finished := make(chan struct{})
	go func() {
		readCount, err = r.source.Read(r.buffer[:min(len(r.buffer), len(destination))])
		close(finished)
	}()
	select {
	case <-finished:
		return copy(destination, r.buffer[:max(readCount, 0)]), err
	case <-r.stopped:
		return 0, os.ErrClosed
	}
}
