package cli

import (
	"context"
	"os"
	"os/signal"
	"syscall"
)

var stopSignals = []os.Signal{os.Interrupt, syscall.SIGTERM}

// signalState is the commands' view of a signalHandler.
type signalState interface {
	terminateOnSignal()
	checkInterrupted() error
}

// signalHandler cancels a context at the first of stopSignals. A second one terminates the process.
type signalHandler struct {
	// Both channels receive each signal. A goroutine reads trigger to cancel the context. Nothing
	// reads record, so its length shows a signal even before that goroutine has run.
	trigger, record chan os.Signal
	// backgroundRecord is as record, but is never stopped. It receives SIGINT if the process has inherited that as
	// ignored, like a script's background job. signal.Stop would then restore SIG_IGN instead of termination.
	backgroundRecord chan os.Signal
	cancel           context.CancelFunc
}

func startSignalHandler() (context.Context, *signalHandler) {
	ctx, cancel := context.WithCancel(context.Background())
	h := &signalHandler{trigger: make(chan os.Signal, 1), record: make(chan os.Signal, 1), cancel: cancel}
	if signal.Ignored(os.Interrupt) {
		h.backgroundRecord = make(chan os.Signal, 1)
		signal.Notify(h.backgroundRecord, os.Interrupt)
	}
	signal.Notify(h.record, stopSignals...)
	signal.Notify(h.trigger, stopSignals...)
	if len(h.record) > 0 {
		h.close()
	}
	go func() {
		select {
		case <-h.trigger:
			h.close()
		case <-ctx.Done():
		}
	}()
	return ctx, h
}

// terminateOnSignal restores the default action of the signals, because a context cannot interrupt
// a blocked standard stream. Unlike signal.Reset, signal.Stop loses no signal that arrives meanwhile.
func (h *signalHandler) terminateOnSignal() {
	signal.Stop(h.trigger)
	signal.Stop(h.record)
	if len(h.record) > 0 {
		h.cancel()
	}
}

// checkInterrupted returns errInterrupted if a stop signal was sent before the call, even if it is not yet delivered.
// If such a signal terminates the process, it does not return.
//
// Ctrl-C signals a whole pipeline. The producer's exit looks like the end of the
// input, which one thread can read and commit before another thread has handled the signal.
func (h *signalHandler) checkInterrupted() error {
	flushSignals()
	if (len(h.record) > 0) || (len(h.backgroundRecord) > 0) {
		return errInterrupted
	}
	return nil
}

func (h *signalHandler) close() {
	h.cancel()
	h.terminateOnSignal()
}
