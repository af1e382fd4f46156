package objectio

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/curlew-genomics/cpstore/internal/admission"
)

// minWindowBytes is one full stripe of the default layout.
const minWindowBytes = 24 << 20

// transferWindow bounds the stripe bytes that the files of a run have in flight. On a slow link, they would otherwise
// delay each other until their timeout. The limit grows with each prompt transfer, and shrinks with each slow one.
type transferWindow struct {
	// available holds the part of limitBytes that no transfer has acquired.
	available *semaphore.Weighted

	mutex sync.Mutex
	// Invariant: limitBytes >= max(minWindowBytes, inFlightBytes).
	limitBytes, inFlightBytes int64
	meter                     admission.DeliveryMeter
}

type transferWindowKey struct{}

// WithTransferWindow gives all transfers under ctx one window.
func WithTransferWindow(ctx context.Context) context.Context {
	window := &transferWindow{available: semaphore.NewWeighted(math.MaxInt64), limitBytes: minWindowBytes}
	window.available.TryAcquire(math.MaxInt64 - minWindowBytes)
	return context.WithValue(ctx, transferWindowKey{}, window)
}

// withoutTransferWindow is for transfers that have a window of their own.
func withoutTransferWindow(ctx context.Context) context.Context {
	return context.WithValue(ctx, transferWindowKey{}, nil)
}

// runInWindow calls transfer once the window of ctx, if any, has room for byteCount. That wait has no timeout.
func runInWindow[T any](ctx context.Context, byteCount int, transfer func() (T, error)) (result T, err error) {
	window, hasWindow := ctx.Value(transferWindowKey{}).(*transferWindow)
	if !hasWindow {
		return transfer()
	}
	weight := int64(min(byteCount, minWindowBytes))
	err = window.available.Acquire(ctx, weight)
	if err != nil {
		return result, ConvertError(ctx, err, ErrUnavailable)
	}
	window.mutex.Lock()
	window.inFlightBytes += weight
	window.mutex.Unlock()
	startTime := time.Now()
	result, err = transfer()
	window.endTransfer(weight, time.Since(startTime), err)
	return result, err
}

func (w *transferWindow) endTransfer(weight int64, duration time.Duration, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	growthBytes := w.meter.RecordDelivery(weight, w.limitBytes, duration, targetRoundDuration)
	var changeBytes int64
	switch {
	case duration >= maxPromptStripeDuration:
		changeBytes = -min(weight, w.limitBytes-minWindowBytes)
	case (err == nil) && (w.limitBytes < w.inFlightBytes*2+minWindowBytes):
		// Only a limit that is in use grows, so that it can shrink within a few rounds.
		changeBytes = growthBytes
	}
	w.limitBytes += changeBytes
	w.inFlightBytes -= weight
	w.available.Release(weight + changeBytes)
}
