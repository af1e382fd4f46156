package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSilentFollowerDelaysNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		for _, silentID := range []uint32{2, 3, 2} {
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
		getLag := func(groupID uint32) uint64 {
			return c.getHost(1).getGroup(groupID).appliedIndex.Load() - c.getHost(2).getGroup(groupID).appliedIndex.Load()
		}
		var maxLags [2]uint64
		for range 3 * maxUnannouncedEntries {
			for groupID := range uint32(2) {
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
