// Package async holds the sleeps, wake-up signals and jitter that background loops and retries share.
package async

import (
	"context"
	"math/rand/v2"
	"time"
)

// Sleep waits for duration or the end of ctx, and returns ctx.Err().
func Sleep(ctx context.Context, duration time.Duration) error {
	return WaitForSignal(ctx, nil, duration)
}

// WaitForSignal waits for a value on signal, the timeout or the end of ctx, and returns ctx.Err().
func WaitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) error {
	select {
	case <-signal:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// Notify wakes the receiver of a buffered channel. It never blocks: signals beyond the capacity coalesce.
func Notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// AddJitter returns a uniformly random duration from minPercent to maxPercent of duration.
func AddJitter(duration time.Duration, minPercent, maxPercent int) time.Duration {
	percent := float64(minPercent) + rand.Float64()*float64(maxPercent-minPercent)
	return time.Duration(float64(duration) * percent / 100)
}

// ComputeBackoff returns the delay before the retry with the given index, from 0: a random duration between
// 50% and 100% of minDelay doubled retryIndex times, or of maxDelay if that is less.
func ComputeBackoff(retryIndex int, minDelay, maxDelay time.Duration) time.Duration {
	delay := maxDelay
	if minDelay <= (maxDelay >> retryIndex) {
		delay = minDelay << retryIndex
	}
	return AddJitter(delay, 50, 100)
}
