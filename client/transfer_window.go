package client

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/semaphore"
)

// initialWindowBytes is what a single put has in flight at its start.
const initialWindowBytes = initialDepth * (24 << 20)

type transferWindowKey struct{}

// withTransferWindow bounds the stripe bytes that all transfers under ctx have in flight. The bound grows with each
// prompt transfer. On a slow link, the files of a run would otherwise delay each other until their timeout.
func withTransferWindow(ctx context.Context) context.Context {
	window := semaphore.NewWeighted(math.MaxInt64)
	window.TryAcquire(math.MaxInt64 - initialWindowBytes)
	return context.WithValue(ctx, transferWindowKey{}, window)
}

// runInWindow calls transfer once the window of ctx, if any, has room for byteCount.
func runInWindow[T any](ctx context.Context, byteCount int, transfer func() (T, error)) (result T, err error) {
	window, hasWindow := ctx.Value(transferWindowKey{}).(*semaphore.Weighted)
	if !hasWindow {
		return transfer()
	}
	weight := int64(min(byteCount, initialWindowBytes))
	err = window.Acquire(ctx, weight)
	if err != nil {
		return result, err
	}
	startTime := time.Now()
	result, err = transfer()
	if (err == nil) && (time.Since(startTime) < maxPromptStripeDuration) {
		weight *= 2
	}
	window.Release(weight)
	return result, err
}
