package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// startCatchUp lets node 2 store a backlog of group 0 that it needs backlogDuration to apply. Node 1 leads.
func (c *testCluster) startCatchUp(backlogDuration time.Duration) {
	const entryCount = 100
	c.moveLeaders(1)
	c.setApplyDuration(2, 0, backlogDuration/entryCount)
	c.commitEntries(entryCount, 0)
	time.Sleep(time.Second)
}

func TestLeadershipWaitsUntilItsReceiverHasCaughtUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.startCatchUp(4 * time.Second)
		c.waitUntil("node 2 leads", func() bool {
			c.getHost(1).TransferLeadership(0, 2)
			require.Less(t, c.waitForLeaders(), tickInterval)
			return c.findLeader(0) == 2
		})
	})
}

func TestStoppingHostHandsOverToOneThatIsCatchingUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 2, 2, 1)
		c.startCatchUp(2 * time.Second)
		require.True(t, c.getHost(2).IsCatchingUp())
		c.getHost(1).HandOverAll(t.Context())
		status, _ := c.getHost(1).GetStatus(0)
		require.EqualValues(t, 2, status.LeaderNodeID)
	})
}
