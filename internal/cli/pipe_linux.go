package cli

import (
	"context"
	"io"
	"os"
	"time"
	"unsafe"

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
	// After an interruption, no event is set.
	if timeout > 0 {
		_, _ = unix.Poll(descriptors, int(timeout.Milliseconds()))
	} else {
		// An ordinary system call wakes the runtime's monitor thread, which costs more than the call.
		_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL,
			uintptr(unsafe.Pointer(&descriptors[0])), 1, uintptr(unsafe.Pointer(&unix.Timespec{})), 0, 0, 0)
	}
	return descriptors[0].Revents
}

// writeWithoutBlocking writes what output accepts at once, by a raw system call. That is nothing after any error,
// which the caller's ordinary write then reports, and for an output other than a pipe or a socket.
func writeWithoutBlocking(output io.Writer, data []byte) (writtenBytes int) {
	file, isFile := output.(*os.File)
	if !isFile {
		return 0
	}
	// A regular file could accept a part of data, after which another process might append.
	_, _, errno := unix.RawSyscall(unix.SYS_LSEEK, file.Fd(), 0, io.SeekCurrent)
	if errno != unix.ESPIPE {
		return 0
	}
	vector := unix.Iovec{Base: unsafe.SliceData(data)}
	vector.SetLen(len(data))
	// Both halves of the offset -1, which selects the file's position.
	const currentOffset = ^uintptr(0)
	result, _, errno := unix.RawSyscall6(unix.SYS_PWRITEV2,
		file.Fd(), uintptr(unsafe.Pointer(&vector)), 1, currentOffset, currentOffset, unix.RWF_NOWAIT)
	if errno != 0 {
		return 0
	}
	return int(result)
}

// isBrokenPipe reports whether output is a pipe without a reader.
func isBrokenPipe(output io.Writer) bool { return pollOutput(output, 0, 0)&unix.POLLERR != 0 }

// waitForOutputError spares an idle command a timer. It cannot be cancelled, so it returns at once unless output is
// that of the process. It may also return without an error condition.
func waitForOutputError(output io.Writer) {
	if output == os.Stdout {
		pollOutput(output, 0, time.Hour)
	}
}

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
