package metadata

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const commitLatency = 2 * time.Millisecond

// mockKey is a version number behind a swapScheduler.
type mockKey struct {
	scheduler *swapScheduler
	name      string
	// version follows proposedVersion after commitLatency.
	proposedVersion, version atomic.Uint64
}

// runWithMockKey also checks that the scheduler retains nothing after the test.
func runWithMockKey(t *testing.T, test func(t *testing.T, key *mockKey)) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := new(swapScheduler)
		test(t, &mockKey{scheduler: scheduler})
		time.Sleep(2 * turnTimeout)
		synctest.Wait()
		require.Empty(t, scheduler.keys)
		require.Zero(t, scheduler.contendedKeyCount)
	})
}

func (k *mockKey) swapVersion(writerIndex int, expectedVersion uint64, deadline time.Time) (isCommitted bool) {
	replies := make(chan *protocol.CommandResult, 1)
	k.scheduler.submitSwap(swapRequest{
		key: swapKey{key: k.name}, expectedVersion: expectedVersion, writer: writerIndex, deadline: deadline,
		propose: func(done func(*protocol.CommandResult, error)) {
			outcome := &protocol.Outcome{Kind: protocol.OutcomeKind_OUTCOME_KIND_PRECONDITION_FAILED}
			if k.proposedVersion.CompareAndSwap(expectedVersion, expectedVersion+1) {
				outcome.Kind = protocol.OutcomeKind_OUTCOME_KIND_COMMITTED
				outcome.Version = expectedVersion + 1
			}
			time.AfterFunc(commitLatency, func() {
				k.version.CompareAndSwap(expectedVersion, expectedVersion+1)
				done(&protocol.CommandResult{Outcome: outcome}, nil)
			})
		},
		reply: func(result *protocol.CommandResult, _ error) {
			replies <- result
			close(replies)
		},
	})
	return (<-replies).Outcome.Kind == protocol.OutcomeKind_OUTCOME_KIND_COMMITTED
}

// raceWriters has each writer try once, and returns the sorted delays that the scheduler added.
func (k *mockKey) raceWriters(writerCount int, deadline time.Time) []time.Duration {
	version := k.version.Load()
	startTime := time.Now()
	delays := make([]time.Duration, writerCount)
	var writers sync.WaitGroup
	for index := range writerCount {
		writers.Go(func() {
			k.swapVersion(index, version, deadline)
			delays[index] = time.Since(startTime) - commitLatency
		})
	}
	writers.Wait()
	slices.Sort(delays)
	return delays
}

// runWriterLoops runs one read-modify-write loop per round trip time, and returns the commits of each and their sum.
func (k *mockKey) runWriterLoops(roundTrips []time.Duration, backoff, duration time.Duration) ([]int, int) {
	endTime := time.Now().Add(duration)
	commitCounts := make([]int, len(roundTrips))
	var writers sync.WaitGroup
	for index, roundTrip := range roundTrips {
		writers.Go(func() {
			for {
				time.Sleep(roundTrip)
				version := k.version.Load()
				time.Sleep(roundTrip)
				if time.Now().After(endTime) {
					return
				}
				isCommitted := k.swapVersion(index, version, time.Time{})
				if isCommitted {
					commitCounts[index]++
				} else {
					time.Sleep(backoff)
				}
			}
		})
	}
	writers.Wait()
	return commitCounts, int(k.version.Load())
}

func TestFewRacersAreNotDelayed(t *testing.T) {
	runWithMockKey(t, func(t *testing.T, key *mockKey) {
		for range 20 {
			require.Zero(t, slices.Max(key.raceWriters(minContenderCount, time.Time{})))
			startTime := time.Now()
			require.False(t, key.swapVersion(0, 0, time.Time{}))
			require.Equal(t, commitLatency, time.Since(startTime))
		}
	})
}

func TestRefusalsAreReleasedIfNoWriterRetries(t *testing.T) {
	runWithMockKey(t, func(t *testing.T, key *mockKey) {
		require.Equal(t, turnTimeout, slices.Max(key.raceWriters(500, time.Time{})))
		const timeout = 40 * time.Millisecond
		require.Less(t, slices.Max(key.raceWriters(500, time.Now().Add(timeout))), timeout/2)
	})
}

func TestDistantWritersDoNotStarve(t *testing.T) {
	runWithMockKey(t, func(t *testing.T, key *mockKey) {
		const roundTrip = 2 * time.Millisecond
		const duration = 15 * time.Second
		roundTrips := slices.Repeat([]time.Duration{roundTrip}, 500)
		for index := range 10 {
			roundTrips[index] = 10 * roundTrip
		}
		commitCounts, totalCount := key.runWriterLoops(roundTrips, 0, duration)
		t.Logf("%d commits, %d to %d per writer", totalCount, slices.Min(commitCounts), slices.Max(commitCounts))
		require.Greater(t, totalCount, int(duration/(2*roundTrip+commitLatency))*7/10)
		require.GreaterOrEqual(t, slices.Min(commitCounts), 3)
	})
}

func TestBackoffOfLosersDoesNotStallTheKey(t *testing.T) {
	for _, backoff := range []time.Duration{turnTimeout / 2, 2 * turnTimeout} {
		runWithMockKey(t, func(t *testing.T, key *mockKey) {
			const roundTrip = 2 * time.Millisecond
			const duration = 15 * time.Second
			_, totalCount := key.runWriterLoops(slices.Repeat([]time.Duration{roundTrip}, 500), backoff, duration)
			t.Logf("backoff %s: %d commits", backoff, totalCount)
			require.Greater(t, totalCount, int(duration/(2*roundTrip+commitLatency))*7/10)
		})
	}
}

func TestRefusalDelayIsBoundedOnABusyKey(t *testing.T) {
	maxDelaysByTimeout := map[time.Duration]time.Duration{time.Minute: maxRefusalDelay, time.Second: time.Second / 2}
	for timeout, expectedDelay := range maxDelaysByTimeout {
		runWithMockKey(t, func(t *testing.T, key *mockKey) {
			// One round of turns takes 4 s.
			roundTrips := slices.Repeat([]time.Duration{time.Millisecond}, 1000)
			var writers sync.WaitGroup
			defer writers.Wait()
			writers.Go(func() { key.runWriterLoops(roundTrips, 0, 3*time.Second) })
			time.Sleep(100 * time.Millisecond)
			startTime := time.Now()
			require.False(t, key.swapVersion(len(roundTrips), 1, startTime.Add(timeout)))
			require.InDelta(t, expectedDelay, time.Since(startTime), float64(commitLatency))
		})
	}
}

func TestHeldRefusalsAreBounded(t *testing.T) {
	runWithMockKey(t, func(t *testing.T, key *mockKey) {
		const excessCount = 100
		delays := key.raceWriters(maxWriterCountPerKey+excessCount, time.Time{})
		require.Equal(t, excessCount, slices.Index(delays, turnTimeout))

		var delayedKeyCount atomic.Int64
		var races sync.WaitGroup
		for index := range maxContendedKeyCount + excessCount {
			races.Go(func() {
				other := &mockKey{scheduler: key.scheduler, name: fmt.Sprint(index)}
				delays := other.raceWriters(2*minContenderCount, time.Time{})
				if slices.Max(delays) > 0 {
					delayedKeyCount.Add(1)
				}
			})
		}
		races.Wait()
		require.EqualValues(t, maxContendedKeyCount, delayedKeyCount.Load())
	})
}
