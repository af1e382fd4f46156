package cli

import (
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"
)

const (
	// barrierSignal is a real-time signal that neither Go nor the C libraries use. The kernel and
	// os/signal deliver pending signals in ascending order, so it follows every standard signal.
	barrierSignal = syscall.Signal(40)
	// barrierTimeout ends the wait for a thread that blocks barrierSignal or has exited.
	barrierTimeout = 2 * time.Second
)

// flushSignals returns once the signals that were sent to the process before the call have taken effect.
//
// The barrier that is sent to the process arrives after some thread has dequeued each earlier signal. That
// thread may still be in the handler, which blocks all signals, so one more barrier is sent to every thread.
func flushSignals() {
	barriers := make(chan os.Signal, 1)
	signal.Notify(barriers, barrierSignal)
	defer signal.Stop(barriers)
	deadline := time.Now().Add(barrierTimeout)
	awaitBarrier := func(sendErr error) {
		if sendErr != nil {
			return
		}
		select {
		case <-barriers:
		case <-time.After(time.Until(deadline)):
		}
	}
	processID := os.Getpid()
	awaitBarrier(syscall.Kill(processID, barrierSignal))
	// Without /proc, only the first barrier is possible.
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		threadID, err := strconv.Atoi(thread.Name())
		if err == nil {
			awaitBarrier(syscall.Tgkill(processID, threadID, barrierSignal))
		}
	}
}
