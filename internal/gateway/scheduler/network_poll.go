package scheduler

import (
	"os"
	"runtime"
	"sync"
	"syscall"
)

// pollPipe is opened on first use and stays open: like the network poller, it belongs to the process.
var pollPipe struct {
	mutex  sync.Mutex
	reader syscall.RawConn
	writer *os.File
}

// WaitForNetworkPoll returns after the runtime's next poll of the network, which also makes every
// goroutine with a ready socket runnable. runtime.Gosched differs in that it postpones that poll.
func WaitForNetworkPoll() {
	err := waitForPipeEvent()
	if err != nil {
		// The process has no free file descriptor. The next call tries again.
		runtime.Gosched()
	}
}

func waitForPipeEvent() error {
	pollPipe.mutex.Lock()
	defer pollPipe.mutex.Unlock()
	if pollPipe.reader == nil {
		reader, writer, err := os.Pipe()
		if err != nil {
			return err
		}
		pollPipe.writer = writer
		pollPipe.reader, _ = reader.SyscallConn() // It fails only for a nil file.
	}
	var data [1]byte
	isWritten := false
	// A result of false parks the goroutine until the poller reports the pipe, although the pipe is already readable.
	return pollPipe.reader.Read(func(fd uintptr) bool {
		if isWritten {
			_, _ = syscall.Read(int(fd), data[:]) // The pipe holds exactly this byte.
			return true
		}
		isWritten = true
		_, err := pollPipe.writer.Write(data[:])
		return err != nil
	})
}
