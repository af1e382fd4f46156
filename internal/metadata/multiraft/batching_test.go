package multiraft

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestSilentFollowerDelaysNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		for _, silentID := range []protocol.NodeID{2, 3, 2} {
			c.isolate(silentID)
			startTime := time.Now()
			require.NoError(t, c.read(c.getHost(1), 0))
			require.Equal(t, 2*networkDelay, time.Since(startTime))
		}
	})
}

func TestFollowersLagOnlyWhereAllowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const promptGroupID, laggingGroupID = 0, 1
		c := startCluster(t, 3, 3, 2)
		c.moveLeaders(1)
		time.Sleep(time.Second)
		getLag := func(groupID protocol.GroupID) uint64 {
			return c.getHost(1).getGroup(groupID).appliedIndex.Load() -
				c.getHost(2).getGroup(groupID).appliedIndex.Load()
		}
		var maxLags [2]uint64
		for range 3 * maxUnannouncedEntries {
			for groupID := range protocol.GroupID(2) {
				require.NoError(t, c.propose(c.getHost(1), groupID, 10))
				synctest.Wait()
				maxLags[groupID] = max(maxLags[groupID], getLag(groupID))
			}
		}
		require.LessOrEqual(t, maxLags[promptGroupID], uint64(2))
		require.Greater(t, maxLags[laggingGroupID], uint64(2))
		require.LessOrEqual(t, maxLags[laggingGroupID], uint64(maxUnannouncedEntries+1))
		time.Sleep((ticksPerRaftTick + 1) * tickInterval)
		require.Zero(t, getLag(laggingGroupID))
	})
}

// runOpenLoop starts operation every 100 µs for duration, and returns the sorted latencies.
func (c *testCluster) runOpenLoop(duration time.Duration, operation func() error) []time.Duration {
	const gap = 100 * time.Microsecond
	latencies := make([]time.Duration, duration/gap)
	var operations sync.WaitGroup
	for index := range latencies {
		operations.Go(func() {
			startTime := time.Now()
			assert.NoError(c.t, operation())
			latencies[index] = time.Since(startTime)
		})
		time.Sleep(gap)
	}
	operations.Wait()
	slices.Sort(latencies)
	return latencies
}

func TestReadDoesNotWaitForThePreviousRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		latencies := c.runOpenLoop(2*tickInterval, func() error { return c.read(c.getHost(1), 0) })
		require.Less(t, slices.Max(latencies), 3*networkDelay)
	})
}

func TestBusyLeaderBatchesItsProposals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 2 * tickInterval
		c := startCluster(t, 3, 3, 2)
		c.moveLeaders(1)
		propose := func() error { return c.propose(c.getHost(1), protocol.GroupID(rand.Uint32N(2)), 0) }
		syncCount := c.getHost(1).SyncCount()
		latencies := c.runOpenLoop(duration, propose)
		maxSyncCount := uint64(duration/proposalWindow) + 2*windowMinPendingCount
		require.LessOrEqual(t, c.getHost(1).SyncCount()-syncCount, maxSyncCount)
		// Only the proposal window adds to the round trip.
		require.LessOrEqual(t, slices.Max(latencies), 2*networkDelay+proposalWindow)
	})
}
