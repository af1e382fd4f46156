package admission

import (
	"context"
	"strings"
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
func startRequest(ctx context.Context, queue *Queue, caller Caller, action func(*Slot) error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- queue.RunRequest(ctx, caller, action) }()
	synctest.Wait()
	return result
}

func sleepOneMinute(*Slot) error {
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
		failTest := func(*Slot) error {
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

func TestLongRequestYieldsToOtherKeysOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &Queue{MaxActiveCount: 1, MaxQueuedCount: 10, MaxDelay: time.Second}
		var order strings.Builder
		var results []<-chan error
		for _, name := range []string{"a1", "a2", "b1"} {
			caller := &testCaller{keyID: name[:1]}
			results = append(results, startRequest(t.Context(), queue, caller, func(slot *Slot) error {
				order.WriteString(name + " ")
				time.Sleep(timeSlice)
				err := slot.YieldIfDue(t.Context())
				order.WriteString(name + " ")
				return err
			}))
		}
		for _, result := range results {
			require.NoError(t, <-result)
		}
		require.Equal(t, "a1 b1 a1 b1 a2 a2 ", order.String())
	})
}

func TestLongRequestPausesOnlyInContendedQueue(t *testing.T) {
	for _, hasOtherLoad := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			queue := &Queue{MaxActiveCount: 1, MaxQueuedCount: 10, MaxDelay: time.Second}
			queue.HasOtherLoad = func() bool { return hasOtherLoad }
			var hasPaused []bool
			runSlice := func(slot *Slot) error {
				time.Sleep(timeSlice)
				startTime := time.Now()
				err := slot.YieldIfDue(t.Context())
				hasPaused = append(hasPaused, time.Since(startTime) > 0)
				return err
			}
			startRequest(t.Context(), queue, &testCaller{}, runSlice)
			require.NoError(t, <-startRequest(t.Context(), queue, &testCaller{}, runSlice))
			require.Equal(t, []bool{hasOtherLoad, false}, hasPaused)
		})
	}
}
