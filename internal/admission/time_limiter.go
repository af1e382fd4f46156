package admission

import (
	"context"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
)

// timeLimiterWindow is the most idle time for which a TimeLimiter saves its share. It also bounds the delay of
// each operation in Run, so that one long operation outside Run cannot stop the others.
const timeLimiterWindow = time.Second

// maxDebt keeps an operation on a hung device from postponing the others long after the hang.
const maxDebt = time.Minute

// TimeLimiter keeps the background work of a device within a share of its time. An operation is charged its whole
// duration, the wait behind foreground I/O included, so background work slows down on a busy device.
// A nil TimeLimiter sets no limit. Its methods may be called concurrently.
type TimeLimiter struct {
	share float64
	// slot is held during Run, so that foreground I/O waits for one such operation at most.
	slot chan struct{}

	mutex sync.Mutex
	// readyAt is when the charged time is within the share again.
	readyAt     time.Time
	chargedTime time.Duration
}

// NewTimeLimiter returns a limiter for a share above 0 and up to 1.
func NewTimeLimiter(share float64) *TimeLimiter {
	return &TimeLimiter{share: share, slot: make(chan struct{}, 1)}
}

// Run waits for the earlier calls and for the share, and then runs and charges operation. It returns the error of
// operation, or that of ctx if it did not run. operation should do a few MiB of I/O at most, and must not call Run.
func (l *TimeLimiter) Run(ctx context.Context, operation func() error) error {
	if l == nil {
		return operation()
	}
	select {
	case l.slot <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-l.slot }()
	err := async.Sleep(ctx, min(l.getDelay(), timeLimiterWindow))
	if err != nil {
		return err
	}
	// Run never waits for more debt than this, so on a saturated device the excess would only accumulate.
	defer l.chargeOperation(time.Now(), timeLimiterWindow)
	return operation()
}

// ChargeSince charges an operation that ran outside Run, from startedAt until now.
func (l *TimeLimiter) ChargeSince(startedAt time.Time) {
	if l != nil {
		l.chargeOperation(startedAt, maxDebt)
	}
}

// chargeOperation charges an operation that ends now. It adds no debt beyond debtLimit.
func (l *TimeLimiter) chargeOperation(startedAt time.Time, debtLimit time.Duration) {
	duration := time.Since(startedAt)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// Both delays count from startedAt.
	previousDelay := max(l.readyAt.Sub(startedAt), -timeLimiterWindow)
	delay := previousDelay + time.Duration(float64(min(duration, maxDebt))/l.share)
	l.readyAt = startedAt.Add(max(previousDelay, min(delay, duration+debtLimit)))
	l.chargedTime += duration
}

// IsExhausted reports whether an operation outside Run must be postponed. Operations in Run never cause that.
func (l *TimeLimiter) IsExhausted() bool { return l != nil && l.getDelay() > timeLimiterWindow }

func (l *TimeLimiter) getDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(time.Until(l.readyAt), 0)
}

// GetChargedTime returns the total duration of the charged operations.
func (l *TimeLimiter) GetChargedTime() time.Duration {
	if l == nil {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.chargedTime
}
