package localfile

import (
	"cmp"
	"context"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// openFIFOReader does not block in open(2). Releasing that by opening the write end would give other readers EOF.
func openFIFOReader(ctx context.Context, path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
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
