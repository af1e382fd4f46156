package cli

import (
	"context"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// signalCheckInterval is how long a full output delays the reaction to a signal.
const signalCheckInterval = 100 * time.Millisecond

// pollOutput waits for one of events, an error condition or timeout. Anything but a file is always writable.
func pollOutput(output io.Writer, events int16, timeout time.Duration) (returnedEvents int16) {
	file, isFile := output.(*os.File)
	if !isFile {
		return events
	}
	descriptors := []unix.PollFd{{Fd: int32(file.Fd()), Events: events}}
	_, _ = unix.Poll(descriptors, int(timeout.Milliseconds())) // After an interruption, no event is set.
	return descriptors[0].Revents
}

// isBrokenPipe reports whether output is a pipe without a reader.
func isBrokenPipe(output io.Writer) bool { return pollOutput(output, 0, 0)&unix.POLLERR != 0 }

// isOutputFull reports whether a write to output may block.
func isOutputFull(output io.Writer) bool { return pollOutput(output, unix.POLLOUT, 0) == 0 }

// waitUntilWritable returns once a write of up to PIPE_BUF bytes to output does not block, or ctx ends.
func waitUntilWritable(ctx context.Context, output io.Writer) {
	for ctx.Err() == nil {
		if pollOutput(output, unix.POLLOUT, signalCheckInterval) != 0 {
			return
		}
	}
}
