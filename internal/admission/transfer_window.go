package admission

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// TargetRoundDuration is the time of deliveries up to which a window of transfers grows quickly.
	TargetRoundDuration = 2 * time.Second
	// MaxPromptTransferDuration is the duration from which a transfer shows that too many are in flight.
	MaxPromptTransferDuration = 3 * time.Second
)

// TransferWindow bounds the weight of the transfers in flight. On a slow link, they would otherwise delay each other
// until their timeout. The limit grows with each prompt transfer, and shrinks with each slow one.
type TransferWindow struct {
	minLimit, maxLimit int64
	// available holds the part of limit that no transfer has acquired.
	available *semaphore.Weighted

	mutex sync.Mutex
	// Invariant: max(minLimit, inFlightWeight) <= limit <= maxLimit.
	limit, inFlightWeight int64
	meter                 DeliveryMeter
}

// NewTransferWindow returns a window that starts at minLimit.
func NewTransferWindow(minLimit, maxLimit int64) *TransferWindow {
	available := semaphore.NewWeighted(maxLimit)
	available.TryAcquire(maxLimit - minLimit)
	return &TransferWindow{minLimit: minLimit, maxLimit: maxLimit, available: available, limit: minLimit}
}

// Transfer holds weight in a TransferWindow.
type Transfer struct {
	window    *TransferWindow
	weight    int64
	startTime time.Time
}

// StartTransfer waits until the window has room for weight, or ctx ends. The caller must end the result once.
func (w *TransferWindow) StartTransfer(ctx context.Context, weight int64) (Transfer, error) {
	weight = min(weight, w.minLimit)
	err := w.available.Acquire(ctx, weight)
	if err != nil {
		return Transfer{}, err
	}
	w.mutex.Lock()
	w.inFlightWeight += weight
	w.mutex.Unlock()
	return Transfer{window: w, weight: weight, startTime: time.Now()}, nil
}

// End releases the weight of a transfer whose result is err.
func (t Transfer) End(err error) { t.EndWithDelay(time.Since(t.startTime), err) }

// EndWithDelay is End for a transfer that can take long on an idle link. delay is the part of its duration that is
// compared with MaxPromptTransferDuration.
func (t Transfer) EndWithDelay(delay time.Duration, err error) {
	t.window.releaseWeight(t.weight, time.Since(t.startTime), delay, err)
}

func (w *TransferWindow) releaseWeight(weight int64, duration, delay time.Duration, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	growth := w.meter.RecordDelivery(weight, w.limit, duration, TargetRoundDuration)
	var change int64
	switch {
	case delay >= MaxPromptTransferDuration:
		change = -min(weight, w.limit-w.minLimit)
	case (err == nil) && (w.limit < w.inFlightWeight*2+w.minLimit):
		// Only a limit that is in use grows, so that it can shrink within a few rounds.
		change = min(growth, w.maxLimit-w.limit)
	}
	w.limit += change
	w.inFlightWeight -= weight
	w.available.Release(weight + change)
}
