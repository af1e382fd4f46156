package admission

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

// startClosedLoop starts callerCount callers on each of limiters, and returns the function that stops them.
func (m *model) startClosedLoop(ctx context.Context, limiters []*Limiter, callerCount int) context.CancelFunc {
	ctx, cancel := context.WithCancel(ctx)
	for index := range callerCount * len(limiters) {
		m.operations.Go(func() {
			for ctx.Err() == nil {
				_ = m.runOperation(ctx, limiters[index%len(limiters)])
			}
		})
	}
	return cancel
}

// measureMaxLatency runs up to 50 operations a second, one at a time.
func (m *model) measureMaxLatency(ctx context.Context, limiter *Limiter, duration time.Duration) time.Duration {
	var maxLatency time.Duration
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(20 * time.Millisecond) {
		startTime := time.Now()
		_ = m.runOperation(ctx, limiter)
		maxLatency = max(maxLatency, time.Since(startTime))
	}
	return maxLatency
}

func TestClosedLoopYieldsToLightKey(t *testing.T) {
	for clientCount, callerCount := range map[int]int{1: 500, 16: 16, 100: 1} {
		runModel(t, func(t *testing.T, m *model) {
			defer m.startClosedLoop(t.Context(), newLimiters(clientCount), callerCount)()
			m.measureMaxLatency(t.Context(), m.quietLimiter, 10*time.Second)
			m.takeTotals()
			require.LessOrEqual(t, m.measureMaxLatency(t.Context(), m.quietLimiter, 5*time.Second), 4*roundTrip)
			during := m.takeTotals()
			require.Greater(t, during.successCount, 5*serverCapacity*9/10)
			require.Zero(t, during.refusalCount+during.errorCount)
		})
	}
}

func TestClosedLoopYieldsToLightKeyOfSameClient(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		limiters := newLimiters(1)
		defer m.startClosedLoop(WithKeyID(t.Context(), "noisy"), limiters, 100)()
		quiet := WithKeyID(t.Context(), "quiet")
		m.measureMaxLatency(quiet, limiters[0], 10*time.Second)
		require.LessOrEqual(t, m.measureMaxLatency(quiet, limiters[0], 5*time.Second), 4*roundTrip)
	})
}

func TestBaseLatencyFromBusyPeriodIsCorrected(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		busyEndTime := time.Now().Add(10 * time.Second)
		m.getLatency = func() time.Duration {
			if time.Now().Before(busyEndTime) {
				return 5 * roundTrip
			}
			return roundTrip
		}
		defer m.startClosedLoop(t.Context(), newLimiters(1), 100)()
		m.measureMaxLatency(t.Context(), m.quietLimiter, 18*time.Second)
		require.LessOrEqual(t, m.measureMaxLatency(t.Context(), m.quietLimiter, time.Second), 4*roundTrip)
	})
}

// addLatencySpikes delays one request in 20, which holds a lane far below the server's capacity.
func (m *model) addLatencySpikes() {
	var requestCount atomic.Int64
	m.getLatency = func() time.Duration {
		if (m.server.Tokens() < 0) && (requestCount.Add(1)%20 == 0) {
			return 10 * roundTrip
		}
		return roundTrip
	}
}

func TestOpenLoopYieldsOnlyAboveCapacity(t *testing.T) {
	for _, clientCount := range []int{1, 8} {
		runModel(t, func(t *testing.T, m *model) {
			m.addLatencySpikes()
			limiters := newLimiters(clientCount)
			runPhase := func(load float64, duration time.Duration) (totals, time.Duration) {
				quietLatency := make(chan time.Duration)
				go func() { quietLatency <- m.measureMaxLatency(t.Context(), m.quietLimiter, duration-time.Second/2) }()
				return m.runOpenLoop(t.Context(), limiters, load, duration), <-quietLatency
			}
			initial, _ := runPhase(0.8, 15*time.Second)
			before, _ := runPhase(0.8, 2*time.Second)
			runPhase(2, 12*time.Second)
			during, quietLatency := runPhase(2, 3*time.Second)
			runPhase(0.8, 6*time.Second)
			after, _ := runPhase(0.8, 2*time.Second)
			t.Logf("%d clients: %+v, %+v, %+v, %+v", clientCount, initial, before, during, after)
			require.Zero(t, initial.refusalCount+before.refusalCount+after.refusalCount)
			require.Positive(t, during.refusalCount)
			require.Less(t, max(before.maxLatency, quietLatency, after.maxLatency), 25*roundTrip)
		})
	}
}

func TestJitterDoesNotLimitHeavyKey(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		const callerCount, meanLatency = 16, 5 * roundTrip
		m.server.SetLimit(rate.Inf)
		m.getLatency = func() time.Duration {
			return meanLatency/2 + time.Duration(rand.ExpFloat64()*float64(meanLatency/2))
		}
		defer m.startClosedLoop(t.Context(), newLimiters(callerCount), 1)()
		m.measureMaxLatency(t.Context(), m.quietLimiter, 10*time.Second)
		m.takeTotals()
		m.measureMaxLatency(t.Context(), m.quietLimiter, 2*time.Second)
		require.Greater(t, m.takeTotals().successCount, callerCount*int(2*time.Second/meanLatency)*9/10)
	})
}

// addOpenRequests adds requests that never end, and lets the next request classify the keys.
func addOpenRequests(throttle *Throttle, keyID string, count int) {
	for range count {
		throttle.AddRequest(keyID, 0, OpenLoop)
	}
	time.Sleep(classificationInterval)
}

func TestThrottleDelaysOnlyDeferrableRequestsOfHeavyKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle := &Throttle{}
		needsSlot := func(keyID string, class LoadClass) bool {
			ticket := throttle.AddRequest(keyID, 0, class)
			defer ticket.EndRequest(false, 0)
			return ticket.lane != nil
		}
		addOpenRequests(throttle, "heavy", 100)
		require.False(t, needsSlot("heavy", ClosedLoop), "the only key")
		addOpenRequests(throttle, "equal", 100)
		require.False(t, needsSlot("heavy", ClosedLoop), "keys of equal load")
		addOpenRequests(throttle, "light", 1)
		require.False(t, needsSlot("light", ClosedLoop))
		require.False(t, needsSlot("heavy", OpenLoop))
		require.True(t, needsSlot("heavy", ClosedLoop))
		time.Sleep(activeKeyRetention)
		require.False(t, needsSlot("heavy", ClosedLoop), "the light key is idle")
	})
}

func TestStalledRequestsLoseTheirSlotsAndWaitsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle := &Throttle{}
		addOpenRequests(throttle, "light", 1)
		addOpenRequests(throttle, "heavy", 100)
		startTime := time.Now()
		var tickets []Ticket
		for range 100 {
			tickets = append(tickets, throttle.AddRequest("heavy", 0, ClosedLoop))
		}
		otherResource := throttle.AddRequest("heavy", 1, ClosedLoop)
		require.False(t, otherResource.IsQueued())
		tickets[1].WaitForSlot(t.Context())
		require.Equal(t, minStallTimeout, time.Since(startTime))
		tickets[99].WaitForSlot(t.Context())
		require.Equal(t, minStallTimeout+maxThrottleDelay, time.Since(startTime))
	})
}
