package multiraft

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const slowApplyDuration = 150 * time.Millisecond

func (c *testCluster) setApplyDuration(nodeID protocol.NodeID, groupID protocol.GroupID, duration time.Duration) {
	machine := c.getHost(nodeID).getGroup(groupID).stateMachine.(*sequenceMachine)
	machine.applyNanoseconds.Store(int64(duration))
}

// measureDuringApply returns how long operation takes while node 1, the leader, applies a slow entry of the group.
func (c *testCluster) measureDuringApply(groupID protocol.GroupID, operation func() error) time.Duration {
	c.setApplyDuration(1, groupID, slowApplyDuration)
	go func() { assert.NoError(c.t, c.propose(c.getHost(1), groupID, 0)) }()
	time.Sleep(10 * networkDelay)
	startTime := time.Now()
	require.NoError(c.t, operation())
	duration := time.Since(startTime)
	time.Sleep(slowApplyDuration)
	return duration
}

func TestRowReadDoesNotWaitForTheApplier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const promptGroupID, laggingGroupID = 0, 1
		c := startCluster(t, 3, 3, 2)
		c.moveLeaders(1)
		leader := c.getHost(1)
		measureRead := func(confirm func(protocol.GroupID, func(error)), groupID protocol.GroupID) time.Duration {
			return c.measureDuringApply(groupID, func() error {
				// The first of these starts a round, so the next round holds reads of both kinds.
				leader.ConfirmRead(groupID, func(error) {})
				leader.ConfirmRead(groupID, func(error) {})
				leader.ConfirmRowRead(groupID, func(error) {})
				return c.readAfter(confirm, leader, groupID)
			})
		}
		require.LessOrEqual(t, measureRead(leader.ConfirmRowRead, laggingGroupID), 4*networkDelay)
		require.True(t, leader.AllowsProvisionalRead(laggingGroupID))
		require.Greater(t, measureRead(leader.ConfirmRead, laggingGroupID), slowApplyDuration/2)
		require.Greater(t, measureRead(leader.ConfirmRowRead, promptGroupID), slowApplyDuration/2)
		require.False(t, leader.AllowsProvisionalRead(promptGroupID))
	})
}

func TestRowReadWaitsForApplyBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupID = 1
		c := startCluster(t, 3, 3, 2)
		c.moveLeaders(1)
		leader := c.getHost(1)
		c.setApplyDuration(1, groupID, 4*maxApplyDelay)
		var proposer sync.WaitGroup
		defer proposer.Wait()
		proposer.Go(func() { c.commitEntry(groupID, 0) })
		time.Sleep(2 * maxApplyDelay)
		startTime := time.Now()
		require.NoError(t, c.readAfter(leader.ConfirmRowRead, leader, groupID))
		require.Greater(t, time.Since(startTime), maxApplyDelay)
	})
}

func TestRowReadWaitsForEntriesOfEarlierTerms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupID = 1
		c := startCluster(t, 3, 3, 2)
		c.moveLeaders(1)
		c.setApplyDuration(2, groupID, slowApplyDuration)
		c.commitEntry(groupID, 0)
		successor := c.getHost(2)
		c.waitUntil("node 2 is elected", func() bool {
			c.getHost(1).TransferLeadership(groupID, 2)
			return successor.getElectedGroup(groupID) != nil
		})
		require.False(t, successor.AllowsProvisionalRead(groupID))
		require.NoError(t, c.readAfter(successor.ConfirmRowRead, successor, groupID))
	})
}

func TestSlowEntryDelaysNoOtherGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 2)
		c.moveLeaders(1)
		duration := c.measureDuringApply(0, func() error { return c.propose(c.getHost(1), 1, 0) })
		require.Less(t, duration, slowApplyDuration/10)
	})
}
