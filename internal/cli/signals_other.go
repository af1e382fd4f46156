//go:build !linux

package cli

import "time"

// signalDeliveryDelay exceeds the usual scheduling delay of the thread that handles a signal.
const signalDeliveryDelay = 100 * time.Millisecond

// flushSignals waits for the delivery of signals that were sent before the call. Only Linux has an exact barrier.
func flushSignals() { time.Sleep(signalDeliveryDelay) }
