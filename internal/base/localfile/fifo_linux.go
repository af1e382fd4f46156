package localfile

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// readerPollInterval is the time between two opens of a FIFO without a reader, whose arrival raises no event.
const readerPollInterval = 10 * time.Millisecond

// openFIFO never blocks in open(2), which cannot be cancelled and would pair with the peer of a later call.
func openFIFO(ctx context.Context, path string, flag int) (*os.File, error) {
	file, err := os.OpenFile(path, flag|unix.O_NONBLOCK, 0)
	for errors.Is(err, unix.ENXIO) {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(readerPollInterval):
		}
		file, err = os.OpenFile(path, flag|unix.O_NONBLOCK, 0)
	}
	if (err != nil) || (flag != os.O_RDONLY) {
		return file, err
	}
	stop := context.AfterFunc(ctx, func() { _ = file.Close() })
	err = waitForWriter(file)
	if !stop() || (err != nil) {
		_ = file.Close()
		return nil, cmp.Or(ctx.Err(), err)
	}
	return file, nil
}

// waitForWriter returns once fifo has data or a writer has closed it. Before the first writer, a read returns EOF,
// but Linux reports no POLLHUP.
func waitForWriter(fifo *os.File) error {
	raw, err := fifo.SyscallConn()
	if err != nil {
		return err
	}
	var pollErr error
	err = raw.Read(func(descriptor uintptr) bool {
		for {
			var readyCount int
			readyCount, pollErr = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
			if !errors.Is(pollErr, unix.EINTR) {
				return (readyCount > 0) || (pollErr != nil)
			}
		}
	})
	return cmp.Or(err, os.NewSyscallError("poll", pollErr))
}
