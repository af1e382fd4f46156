package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

type testCaller struct {
	keyID       string
	deadlineErr error
}

func (c *testCaller) KeyID() string        { return c.keyID }
func (c *testCaller) CheckDeadline() error { return c.deadlineErr }

// startRequest returns once the request runs, waits or has ended.
func startRequest(ctx context.Context, queue *Queue, caller Caller, action func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- queue.RunRequest(ctx, caller, action) }()
	synctest.Wait()
	return result
}

func sleepOneMinute() error {
	time.Sleep(time.Minute)
	return nil
}

func TestQueueRefusesOnlyTheKeyThatExceedsItsLimits(t *testing.T) {
	for _, limit := range []struct {
		queuedCount int
		delay       time.Duration
	}{{queuedCount: 3}, {queuedCount: 1, delay: 2 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			queue := &Queue{Description: "tests", MaxActiveCount: 2, MaxQueuedCount: 3, MaxDelay: time.Second}
			noisy := &testCaller{keyID: "noisy"}
			var results []<-chan error
			for range 2 + limit.queuedCount {
				results = append(results, startRequest(t.Context(), queue, noisy, sleepOneMinute))
			}
			time.Sleep(limit.delay)
			testutil.RequireCode(t, protocol.Code_OVERLOADED, queue.RunRequest(t.Context(), noisy, sleepOneMinute))
			results = append(results, startRequest(t.Context(), queue, &testCaller{keyID: "quiet"}, sleepOneMinute))
			time.Sleep(90 * time.Second)
			for index, result := range results {
				require.Equal(t, index < 2, len(result) == 1, "only 2 requests may run at a time")
			}
			time.Sleep(time.Minute)
			require.Len(t, results[len(results)-1], 1, "the quiet key must overtake the noisy one")
			for _, result := range results {
				require.NoError(t, <-result)
			}
			require.Zero(t, queue.activeCount)
		})
	}
}

func TestQueueSkipsExpiredAndCancelledRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &Queue{MaxActiveCount: 1, MaxQueuedCount: 10, MaxDelay: time.Second}
		failTest := func() error {
			t.Error("an abandoned request ran")
			return nil
		}
		startRequest(t.Context(), queue, &testCaller{}, sleepOneMinute)
		ctx, cancel := context.WithCancel(t.Context())
		cancelled := startRequest(ctx, queue, &testCaller{}, failTest)
		expired := startRequest(t.Context(), queue, &testCaller{deadlineErr: context.DeadlineExceeded}, failTest)
		last := startRequest(t.Context(), queue, &testCaller{}, sleepOneMinute)
		cancel()
		require.ErrorIs(t, <-cancelled, context.Canceled)
		require.ErrorIs(t, <-expired, context.DeadlineExceeded)
		require.NoError(t, <-last)
		require.Zero(t, queue.activeCount)
	})
}
