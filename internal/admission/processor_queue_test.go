package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func runWithSchedulingDelay(t *testing.T, delay time.Duration, test func(t *testing.T, q *ProcessorQueue)) {
	synctest.Test(t, func(t *testing.T) {
		measureDelay := func() time.Duration {
			time.Sleep(sampleInterval)
			return delay
		}
		q := &ProcessorQueue{measureDelay: measureDelay}
		defer time.Sleep(time.Hour) // All requests and the sampling must end by then.
		startRequests(q, "competitor", 1, 0)
		time.Sleep(time.Millisecond)
		test(t, q)
	})
}

// startRequests returns a channel that receives the queueing delay of each request.
func startRequests(q *ProcessorQueue, keyID string, count int, duration time.Duration) <-chan time.Duration {
	delays := make(chan time.Duration, count)
	arrivalTime := time.Now()
	for range count {
		q.StartRequest(keyID, func(generation Generation) {
			delays <- time.Since(arrivalTime)
			time.AfterFunc(duration, func() { q.EndRequest(keyID, generation) })
		})
	}
	return delays
}

func TestSaturatedProcessorsServeQuietKeyBeforeBacklog(t *testing.T) {
	runWithSchedulingDelay(t, maxSchedulingDelay, func(t *testing.T, q *ProcessorQueue) {
		const duration = 20 * time.Millisecond
		busyDelays := startRequests(q, "busy", 2000, duration)
		require.Zero(t, <-startRequests(q, "quiet", 1, duration))
		require.Len(t, busyDelays, minSlotCount)
	})
}

func TestSaturatedProcessorsAlternateBetweenBacklogs(t *testing.T) {
	runWithSchedulingDelay(t, maxSchedulingDelay, func(t *testing.T, q *ProcessorQueue) {
		const duration = 20 * time.Millisecond
		firstDelays := startRequests(q, "first", 2000, duration)
		secondDelays := startRequests(q, "second", 2000, duration)
		time.Sleep(10*duration + time.Millisecond)
		require.Greater(t, len(secondDelays), 4*minSlotCount)
		require.InDelta(t, len(firstDelays), len(secondDelays), 1)
	})
}

func TestSlowRequestsOnIdleProcessorsAllGetSlots(t *testing.T) {
	runWithSchedulingDelay(t, 0, func(t *testing.T, q *ProcessorQueue) {
		delays := startRequests(q, "busy", 2000, time.Minute)
		time.Sleep(400 * time.Millisecond)
		require.Len(t, delays, 2000)
	})
}

func TestSlotsOfStalledRequestsExpire(t *testing.T) {
	runWithSchedulingDelay(t, maxSchedulingDelay, func(t *testing.T, q *ProcessorQueue) {
		startRequests(q, "busy", minSlotCount, time.Minute)
		require.LessOrEqual(t, <-startRequests(q, "busy", 1, 0), 200*time.Millisecond)
	})
}

func TestKeyWithoutCompetitorNeverWaits(t *testing.T) {
	runWithSchedulingDelay(t, maxSchedulingDelay, func(t *testing.T, q *ProcessorQueue) {
		time.Sleep(competitionRetention)
		require.Len(t, startRequests(q, "busy", 2000, time.Second), 2000)
	})
}

func TestOtherLoadOnProcessorsDoesNotStarveRequests(t *testing.T) {
	runWithSchedulingDelay(t, maxSchedulingDelay, func(t *testing.T, q *ProcessorQueue) {
		delays := startRequests(q, "busy", 2000, time.Second)
		time.Sleep(time.Second)
		require.Len(t, delays, 2000)
	})
}
