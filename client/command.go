package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/localfile"
)

// commandStopTimeout is the time between the SIGTERM and the SIGKILL of a command whose put has failed.
const commandStopTimeout = 5 * time.Second

// PutCommand starts command and is Put from its standard output, which must be unset. It commits only if the
// command exits with 0; otherwise the error wraps an *exec.ExitError. If the put fails or ctx ends
// first, it terminates the command. In each case it waits for the command.
func (c *Client) PutCommand(
	ctx context.Context, bucket, key string, command *exec.Cmd, options PutOptions,
) (ObjectInfo, error) {
	source, err := startCommandSource(ctx, command)
	if err != nil {
		return ObjectInfo{}, wrapError("put", bucket, key, err)
	}
	defer source.stopCommand()
	stop := context.AfterFunc(ctx, func() { _ = source.output.Close() })
	defer stop()
	return c.Put(ctx, bucket, key, source, options)
}

// commandSource reads the output of a command. It returns io.EOF only after the command has exited with 0.
type commandSource struct {
	ctx     context.Context
	command *exec.Cmd
	output  *os.File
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
	err = command.Start()
	if err != nil {
		return nil, errors.Join(err, readEnd.Close())
	}
	source := &commandSource{ctx: ctx, command: command, output: readEnd, exited: make(chan struct{})}
	go func() {
		source.waitErr = command.Wait()
		close(source.exited)
	}()
	return source, nil
}

func (s *commandSource) Read(destination []byte) (int, error) {
	readCount, err := s.output.Read(destination)
	if errors.Is(err, io.EOF) {
		select {
		case <-s.exited:
			if s.waitErr != nil {
				err = fmt.Errorf("command %s failed: %w", s.command.Path, s.waitErr)
			}
		case <-s.ctx.Done():
		}
	}
	if s.ctx.Err() != nil {
		return readCount, convertError(s.ctx, s.ctx.Err(), ErrUnavailable)
	}
	return readCount, err
}

// stopCommand returns once the command has exited. Signals to a process that has exited have no effect.
func (s *commandSource) stopCommand() {
	_ = s.output.Close()
	_ = s.command.Process.Signal(syscall.SIGTERM)
	timer := time.AfterFunc(commandStopTimeout, func() { _ = s.command.Process.Kill() })
	defer timer.Stop()
	<-s.exited
}
