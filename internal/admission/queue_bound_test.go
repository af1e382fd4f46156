package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureGrowthDuration returns when a queue that grows steadily beside a few answers exceeds its bound.
func measureGrowthDuration(latency time.Duration) time.Duration {
	const arrivalInterval = 10 * time.Millisecond
	startTime := time.Now()
	var bound queueBound
	for now := startTime; ; now = now.Add(arrivalInterval) {
		bound.answerTime = now
		bound.openCount++
		queue := queueState{delay: now.Sub(startTime), maxDelay: DefaultMaxQueueDelay, latency: latency}
		mustRefuseBacklog := bound.recordWaiter(now, queue)
		if mustRefuseBacklog {
			return now.Sub(startTime)
		}
		bound.waitingCount++
	}
}

// A stall of 3 s that leaves 1.5 s of requests in the network lasts 4.5 s for the client.
func TestQueueBoundAllowsForRequestsQueuedBeforeTheServer(t *testing.T) {
	require.Greater(t, measureGrowthDuration(1500*time.Millisecond), 4500*time.Millisecond)
	require.Less(t, measureGrowthDuration(time.Minute), 4750*time.Millisecond)
	require.Less(t, measureGrowthDuration(time.Millisecond), 4100*time.Millisecond)
}
