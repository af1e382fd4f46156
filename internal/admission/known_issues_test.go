//go:build known

package admission

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// Each burst is 40% of the capacity of its interval. Its refusals prolong the overload until the next burst.
func TestKnownIssueBurstsAreRefusedLongAfterAnOverload(t *testing.T) {
	const burstInterval = 8 * time.Second
	const burstOperationCount = serverCapacity * int(burstInterval/time.Second) * 4 / 10
	runModel(t, func(t *testing.T, m *model) {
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
		require.Equal(t, 2*burstOperationCount, runBursts(2).successCount)
		require.Positive(t, m.runOpenLoop(t.Context(), limiters, 3, 8*time.Second).refusalCount)
		runBursts(8)
		after := runBursts(1)
		t.Logf("%+v", after)
		testutil.RequireKnownIssue(t, after.refusalCount > 0, "a burst is refused 64 s after the overload")
	})
}

func TestKnownIssueFixedCallersAreRefusedLongAfterAnOverload(t *testing.T) {
	const callerCount = serverCapacity
	runModel(t, func(t *testing.T, m *model) {
		limiters := newLimiters(1)
		runCallers := func(duration time.Duration) totals {
			endTime := time.Now().Add(duration)
			var callers sync.WaitGroup
			for range callerCount {
				callers.Go(func() {
					for time.Now().Before(endTime) {
						_ = m.runOperation(t.Context(), limiters[0])
					}
				})
			}
			callers.Wait()
			return m.takeTotals()
		}
		require.Zero(t, runCallers(10*time.Second).refusalCount)
		require.Positive(t, m.runOpenLoop(t.Context(), limiters, 3, 8*time.Second).refusalCount)
		runCallers(time.Minute)
		after := runCallers(5 * time.Second)
		t.Logf("%+v", after)
		testutil.RequireKnownIssue(t, after.refusalCount > 0, "fixed callers are refused 60 s after the overload")
	})
}
