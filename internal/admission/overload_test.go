package admission

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runCallers returns the totals of fixed callers, each of which pauses for up to maxPause between its operations.
func (m *model) runCallers(t *testing.T, limiter *Limiter, callerCount int, maxPause, duration time.Duration) totals {
	endTime := time.Now().Add(duration)
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			for time.Now().Before(endTime) {
				_ = m.runOperation(t.Context(), limiter)
				time.Sleep(rand.N(maxPause + 1))
			}
		})
	}
	callers.Wait()
	return m.takeTotals()
}

// Each burst is 40% of the capacity of its interval.
func TestBurstsAreNotRefusedAfterAnOverload(t *testing.T) {
	for _, burstInterval := range []time.Duration{2 * time.Second, 8 * time.Second} {
		runModel(t, func(t *testing.T, m *model) {
			m.server.SetLimit(serverCapacity / 4)
			burstOperationCount := serverCapacity / 4 * int(burstInterval/time.Second) * 4 / 10
			limiters := newLimiters(1)
			runBursts := func(burstCount int) totals {
				for range burstCount {
					for range burstOperationCount {
						m.operations.Go(func() { _ = m.runOperation(t.Context(), limiters[0]) })
					}
					time.Sleep(burstInterval)
				}
				return m.takeTotals()
			}
			require.Positive(t, m.runOpenLoop(t.Context(), limiters, 0.75, 10*time.Second).refusalCount)
			runBursts(1)
			require.Equal(t, 3*burstOperationCount, runBursts(3).successCount, "interval %s", burstInterval)
		})
	}
}

func TestFixedCallersAreNotRefusedAfterAnOverload(t *testing.T) {
	const capacity = serverCapacity / 10
	for _, callerCount := range []int{capacity * 6 / 10, capacity, 5 * capacity} {
		for _, maxPause := range []time.Duration{0, 20 * time.Millisecond} {
			runModel(t, func(t *testing.T, m *model) {
				m.server.SetLimit(capacity)
				limiters := newLimiters(1)
				require.Positive(t, m.runOpenLoop(t.Context(), limiters, 0.3, 10*time.Second).refusalCount)
				after := make(chan totals)
				go func() { after <- m.runCallers(t, limiters[0], callerCount, maxPause, 30*time.Second) }()
				time.Sleep(8 * time.Second)
				require.Positive(t, m.takeTotals().refusalCount)
				require.Zero(t, (<-after).refusalCount, "%d callers, pauses of up to %s", callerCount, maxPause)
			})
		}
	}
}

// An open loop with equal intervals has a stable concurrency while it is shed, so it is probed again and again.
func TestProbesBarelyDelayAnOpenLoop(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		const capacity = serverCapacity / 5
		m.server.SetLimit(capacity)
		limiter := newLimiters(1)[0]
		runEvenLoad := func(duration time.Duration) totals {
			for startTime := time.Now(); time.Since(startTime) < duration; {
				m.operations.Go(func() { _ = m.runOperation(t.Context(), limiter) })
				time.Sleep(time.Second / (2 * capacity))
			}
			return m.takeTotals()
		}
		runEvenLoad(10 * time.Second)
		during := runEvenLoad(30 * time.Second)
		require.Greater(t, during.maxRefusalLatency, overloadQueueDelay, "no probe has delayed a refusal")
		require.Less(t, during.maxLatency, 4*targetDelay)
	})
}

func TestLatencyIsNormalSoonAfterFivefoldOverload(t *testing.T) {
	const capacityShare = 0.25
	for _, clientCount := range []int{1, 8, 40} {
		runModel(t, func(t *testing.T, m *model) {
			m.server.SetLimit(capacityShare * serverCapacity)
			limiters := newLimiters(clientCount)
			normal := m.runOpenLoop(t.Context(), limiters, 0.5*capacityShare, 10*time.Second)
			m.runOpenLoop(t.Context(), limiters, 5*capacityShare, 20*time.Second)
			m.runOpenLoop(t.Context(), limiters, 0.5*capacityShare, 4*time.Second)
			after := m.runOpenLoop(t.Context(), limiters, 0.5*capacityShare, 2*time.Second)
			require.Zero(t, after.refusalCount+after.errorCount)
			require.Less(t, after.maxLatency, 2*normal.maxLatency, "%d clients", clientCount)
		})
	}
}

// Each caller makes one admitted step, and then later ones whose latency shrinks the window.
func TestCallersWithLongOperationsAreNotRefused(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		const callerCount, maxStepCount = 64, 30
		m.server.SetLimit(50)
		limiter := newLimiters(1)[0]
		endTime := time.Now().Add(time.Minute)
		refusals := make(chan error, callerCount)
		for range callerCount {
			m.operations.Go(func() {
				for time.Now().Before(endTime) {
					step, err := limiter.AdmitOperation(t.Context(), storage, Resource{})
					if err != nil {
						refusals <- err
						return
					}
					var operation Operation
					for range 1 + rand.N(maxStepCount) {
						time.Sleep(m.server.Reserve().Delay())
						step.RecordAnswer(0)
						step = limiter.ContinueOperation(t.Context(), &operation, Resource{})
					}
					step.ReleaseSlots()
				}
			})
		}
		m.operations.Wait()
		require.Empty(t, refusals)
		require.Zero(t, limiter.boundsByKey[""].openCount)
	})
}
