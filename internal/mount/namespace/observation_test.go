package namespace

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// newLoader reads state at the start of a request that takes duration.
func newLoader(state *atomic.Int64, duration time.Duration) func() (int64, error) {
	return func() (int64, error) {
		value := state.Load()
		time.Sleep(duration)
		return value, nil
	}
}

func newRefreshPlan(load func() (int64, error)) refreshPlan[int64] {
	isEqual := func(a, b int64) bool { return a == b }
	return refreshPlan[int64]{maxAge: maxNameAge, countPerUse: 1, roundTripCount: 1, load: load, isEqual: isEqual}
}

func TestOverlappingRequestsNeverGoBackInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache observationCache[int64]
		var state atomic.Int64
		fast, slow := newLoader(&state, 20*time.Millisecond), newLoader(&state, 300*time.Millisecond)
		requireValue := func(expected int64, required freshness) {
			actual, err := cache.observe("", required, fast)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}

		// A slow refresh ends after a load that has seen a later state.
		requireValue(0, requirePresentState())
		cache.refreshAhead("", newRefreshPlan(slow))
		time.Sleep(maxNameAge)
		state.Store(1)
		requireValue(1, requirePresentState())
		time.Sleep(250 * time.Millisecond)
		requireValue(1, allowAge(time.Hour, 0))

		// A slow load ends after a refresh that has seen a later state.
		requireValue(1, requirePresentState())
		state.Store(2)
		cache.prefetch("", requirePresentState(), slow)
		synctest.Wait()
		state.Store(1)
		cache.refreshAhead("", newRefreshPlan(fast))
		time.Sleep(310 * time.Millisecond)
		requireValue(1, allowAge(time.Hour, 0))
	})
}

func TestRefreshesEndWithTheirReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache observationCache[int64]
		var requestCount atomic.Int64
		load := func() (int64, error) {
			requestCount.Add(1)
			time.Sleep(10 * time.Second)
			return 0, nil
		}
		_, err := cache.observe("", requirePresentState(), load)
		require.NoError(t, err)
		for range 100 {
			cache.refreshAhead("", newRefreshPlan(load))
			time.Sleep(50 * time.Millisecond)
		}
		time.Sleep(time.Minute)
		require.EqualValues(t, 1+maxConcurrentRequestCount, requestCount.Load())
		require.Zero(t, countKeys(&cache))
	})
}

func TestLateCallGetsAWholeTimeout(t *testing.T) {
	const timeout, delay = 30 * time.Second, 25 * time.Second
	synctest.Test(t, func(t *testing.T) {
		var cache observationCache[int64]
		load := func() (int64, error) {
			time.Sleep(timeout)
			return 0, objectio.ErrUnavailable
		}
		cache.prefetch("", requirePresentState(), load)
		time.Sleep(delay)
		startTime := time.Now()
		_, err := cache.observe("", requirePresentState(), load)
		require.ErrorIs(t, err, objectio.ErrUnavailable)
		require.Equal(t, timeout, time.Since(startTime))
		time.Sleep(timeout)
	})
}
