package bench

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/client"
)

// measureInVirtualTime runs serve as every put and get.
func measureInVirtualTime(t *testing.T, options Options, serve func(context.Context) error) (result *Result) {
	options.Workload = "peak"
	require.NoError(t, options.Complete())
	synctest.Test(t, func(t *testing.T) {
		report, err := MeasureExternal(t.Context(), options, time.Now(), ExternalOperations{Put: serve, Get: serve})
		require.NoError(t, err)
		result = Summarize(options, []*Report{report})
	})
	return result
}

func TestOverloadReachesTheServerAndShowsInTheTimeline(t *testing.T) {
	const capacity = 4000
	options := Options{Warmup: 2 * time.Second}
	require.NoError(t, options.Schedule.Set("3s:1000,3s:8000,8s:1000"))
	result := measureInVirtualTime(t, options, rate.NewLimiter(capacity, 1).Wait)

	require.Zero(t, result.ErrorCount)
	require.Len(t, result.Timeline, 14)
	require.InEpsilon(t, 1000, result.Steps[0].OpsPerSecond, 0.15)
	require.InEpsilon(t, capacity, result.Steps[1].OpsPerSecond, 0.02)
	// The server's queue grows from 8,000 to 12,000 operations in second 5, and is empty by second 11.
	require.InEpsilon(t, 8000, result.Timeline[5].SentCount, 0.1)
	require.Zero(t, result.Operations["send"].MaxMs)
	require.InEpsilon(t, 3000, result.Operations["get"].MaxMs, 0.1)
	require.Less(t, result.Timeline[12].GetP99Ms, 10.0)
}

func TestOperationsThatEndAfterTheWindowCountOnlyForLatency(t *testing.T) {
	result := measureInVirtualTime(t, Options{Rate: 1000, Duration: time.Second}, func(context.Context) error {
		time.Sleep(5 * time.Second)
		return nil
	})
	require.Zero(t, result.OpsPerSecond)
	require.InEpsilon(t, 5000, result.GetP99Ms, 0.01)
}

func TestArrivalsBeyondTheConcurrencyLimitAreErrors(t *testing.T) {
	options := Options{Rate: 5000, Duration: time.Second, Concurrency: 10}
	result := measureInVirtualTime(t, options, func(context.Context) error {
		time.Sleep(2 * time.Second)
		return nil
	})
	require.EqualValues(t, 10, result.Timeline[0].SentCount)
	require.InEpsilon(t, 4990, result.ErrorsByKind["send/concurrency_limit"], 0.1)
}

func TestRefusalsAreCountedApartFromErrors(t *testing.T) {
	for _, expected := range []failureCause{
		{client.ErrUnavailable, "unavailable", true},
		{classifyResponse(http.StatusServiceUnavailable, "<Code>SlowDown</Code>"), "slow_down", true},
		{classifyResponse(http.StatusInternalServerError, ""), "outcome_unknown", false},
		{fmt.Errorf("%w: %w", client.ErrUnavailable, context.DeadlineExceeded), "timeout", false},
		{client.ErrNotFound, "other", false},
	} {
		options := Options{Rate: 1000, Duration: time.Second}
		result := measureInVirtualTime(t, options, func(context.Context) error { return expected.sentinel })
		second := result.Timeline[0]
		counts := result.ErrorsByKind
		secondCount := second.FailedCount
		if expected.isRefusal {
			counts = result.RefusalsByKind
			secondCount = second.RefusedCount
		}
		require.Positive(t, second.SentCount)
		require.Equal(t, second.SentCount, counts["put/"+expected.name]+counts["get/"+expected.name], expected.name)
		require.Equal(t, second.SentCount, secondCount)
		require.Equal(t, second.SentCount, result.ErrorCount+result.RefusalCount)
		require.Zero(t, result.OpsPerSecond)
	}
}

func TestScheduleRejectsInvalidSteps(t *testing.T) {
	for _, text := range []string{"", "10s", "10:5", "0s:5", "1500ms:5", "1s:0", "1s:NaN", "1s:Inf", "1s:5,"} {
		require.ErrorContains(t, new(Schedule).Set(text), "expected", text)
	}
}

func TestDefaultClientCount(t *testing.T) {
	for expectedCount, options := range map[int]Options{
		256: {Workload: "peak"},
		500: {Workload: "contention"},
		1:   {Workload: "peak", Concurrency: 1},
		300: {Workload: "peak", Rate: 1000, GeneratorCount: 300, Bucket: "runs"},
	} {
		options.Duration = time.Second
		require.NoError(t, options.Complete())
		require.Equal(t, expectedCount, options.ClientCount)
	}
}

func TestFairnessCountsStarvedWriters(t *testing.T) {
	expected := &Fairness{WriterCount: 4, StarvedWriterCount: 2, MedianSwapCount: 6, MaxSwapCount: 6, JainIndex: 0.5}
	require.Equal(t, expected, computeFairness([]int64{6, 0, 6, 0}))
}

func TestUnavailableAfterTheRequestTimeoutIsNotARefusal(t *testing.T) {
	result := measureInVirtualTime(t, Options{Rate: 1000, Duration: time.Second}, func(context.Context) error {
		time.Sleep(client.DefaultTimeout)
		return client.ErrUnavailable
	})
	require.Zero(t, result.RefusalCount)
	require.Positive(t, result.ErrorsByKind["get/timeout"])
}

func TestLateGeneratorCountsItsDelayAndWarns(t *testing.T) {
	options := Options{Workload: "peak", Rate: 100, Duration: SteadyStateDuration}
	require.NoError(t, options.Complete())
	synctest.Test(t, func(t *testing.T) {
		serve := func(context.Context) error { return nil }
		startTime := time.Now().Add(-5 * time.Second)
		report, err := MeasureExternal(t.Context(), options, startTime, ExternalOperations{Put: serve, Get: serve})
		require.NoError(t, err)
		result := Summarize(options, []*Report{report})
		require.InEpsilon(t, 4700, result.GetP99Ms, 0.1)
		require.Len(t, result.Warnings, 1)
		require.Contains(t, result.Warnings[0], "send delay")
	})
}
