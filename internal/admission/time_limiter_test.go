package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeLimiterDividesItsShareAmongCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewTimeLimiter(0.25)
		// Idle time beyond timeLimiterWindow must earn no credit.
		time.Sleep(time.Hour)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Second)
		defer cancel()
		var operationCounts [5]int
		var callers sync.WaitGroup
		for index := range operationCounts {
			callers.Go(func() {
				for ctx.Err() == nil {
					_ = limiter.Run(ctx, func() error {
						time.Sleep(10 * time.Millisecond)
						operationCounts[index]++
						return nil
					})
				}
			})
		}
		callers.Wait()
		require.InDelta(t, 25, limiter.GetChargedTime().Seconds(), 0.3)
		for _, operationCount := range operationCounts {
			require.InDelta(t, 500, operationCount, 10)
		}
	})
}

func TestTimeLimiterRecoversFromHang(t *testing.T) {
	limiter := NewTimeLimiter(0.25)
	limiter.ChargeSince(time.Now().Add(-time.Hour))
	require.False(t, limiter.IsExhausted())
}

func TestSlowOperationsDoNotExhaustTimeLimiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewTimeLimiter(0.25)
		for range 400 {
			require.NoError(t, limiter.Run(t.Context(), func() error {
				time.Sleep(2 * time.Second)
				return nil
			}))
			require.False(t, limiter.IsExhausted())
		}
	})
}
