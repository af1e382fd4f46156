package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestOnlyPersistentOutlierIsMarkedSlow(t *testing.T) {
	d := newDraft(newTestGenesis(newTestSettings(1), make([]string, 5)...))
	tracker := newObserver().slowness
	now := time.Now()
	reportDelays := func(duration time.Duration, delaysMs ...uint64) (slowNodeIDs []protocol.NodeID) {
		observed := newObservation()
		for index, delayMs := range delaysMs {
			heartbeat := &protocol.HeartbeatRequest{ReplicationDelayUs: 1000 * delayMs}
			observed.nodes[protocol.NodeID(index+1)] = nodeObservation{heartbeat: heartbeat}
		}
		for range duration / planInterval {
			now = now.Add(planInterval)
			d.markSlowNodes(tracker.observeSlowNodes(d.Nodes, observed, now), len(d.Nodes))
		}
		for _, node := range d.Nodes {
			if node.IsSlow {
				slowNodeIDs = append(slowNodeIDs, node.Id)
			}
		}
		return slowNodeIDs
	}
	require.Empty(t, reportDelays(time.Minute, 19, 1, 1, 1, 1), "below minSlowDelay")
	require.Empty(t, reportDelays(time.Minute, 400, 100, 150, 120, 90), "all are congested")
	require.Empty(t, reportDelays(3*time.Second, 900, 1, 1, 1, 1), "one pause")
	require.Empty(t, reportDelays(time.Minute, 1, 1, 1, 1, 1))
	for _, recoveryPeriod := range []time.Duration{minRecoveryPeriod, 2 * minRecoveryPeriod, 4 * minRecoveryPeriod} {
		require.Equal(t, []protocol.NodeID{1}, reportDelays(10*time.Second, 150, 1, 1, 1, 1))
		require.Equal(t, []protocol.NodeID{1}, reportDelays(loadDelayDuration, 150, 1, 1, 1, 1))
		require.Equal(t, []protocol.NodeID{1}, reportDelays(recoveryPeriod, 1, 1, 1, 1, 1))
		require.Empty(t, reportDelays(10*time.Second, 1, 1, 1, 1, 1))
	}
	require.Len(t, reportDelays(time.Minute, 1, 150, 150, 1, 1), 1, "the limit of slow servers")
	require.Empty(t, reportDelays(time.Hour, 1, 1, 1, 1, 1))
	require.Equal(t, []protocol.NodeID{1}, reportDelays(10*time.Second, 400, 30, 30, 30, 30), "beside busy peers")
	require.NotEmpty(t, reportDelays(loadRecoveryPeriod, 1, 1, 1, 1, 1), "the delay has ended with the leaderships")
	tracker = newObserver().slowness
	require.NotEmpty(t, reportDelays(loadRecoveryPeriod, 1, 1, 1, 1, 1), "a new control leader")
	require.Empty(t, reportDelays(10*time.Second, 1, 1, 1, 1, 1))

	require.Empty(t, reportDelays(time.Hour, 1, 1, 1, 1, 1))
	require.Equal(t, []protocol.NodeID{1}, reportDelays(10*time.Second, 150, 1, 1, 1, 1))
	require.Equal(t, []protocol.NodeID{1}, reportDelays(minRecoveryPeriod, 1, 150, 1, 1, 1))
	require.Equal(t, []protocol.NodeID{2}, reportDelays(10*time.Second, 1, 150, 1, 1, 1), "a second slow server")
}
