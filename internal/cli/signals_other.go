//go:build !linux

package cli

import "time"

const signalDeliveryDelay = 100 * time.Millisecond

// flushSignals allows time for the delivery of the signals that were sent before
// the call. Only Linux has the ordered signals that can prove their delivery.
func flushSignals() { time.Sleep(signalDeliveryDelay) }
