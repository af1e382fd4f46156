package multiraft

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadsAskOnePeerUntilItIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		var requestCount atomic.Int32
		var askedID, silentID atomic.Uint32
		c.faults.Store(&networkFaults{isBlocked: func(_, toID uint32, batch []byte) bool {
			if header, _, _ := parseBatch(batch); header.kind == kindConfirmRequest {
				requestCount.Add(1)
				askedID.Store(toID)
			}
			return toID == silentID.Load()
		}})
		for range 20 {
			requestCount.Store(0)
			if require.NoError(t, c.read(c.getHost(1), 0)); requestCount.Load() == 1 {
				break
			}
		}
		require.EqualValues(t, 1, requestCount.Load())

		silentID.Store(askedID.Load())
		startTime := time.Now()
		require.NoError(t, c.read(c.getHost(1), 0))
		require.Less(t, time.Since(startTime), 4*hedgeDelay)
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
