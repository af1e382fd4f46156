package multiraft

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestLeaderThatAppliesSlowlyRefusesProposalsBeforeTheyTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The leader applies 1,000 entries a second, and is offered 2,000 for 15 s.
		const burstCount, burstSize = 150, 200
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		leader := c.getHost(1)
		leader.getGroup(0).stateMachine.(*sequenceMachine).applyNanoseconds.Store(int64(time.Millisecond))
		var appliedCount, refusedCount atomic.Int64
		for range burstCount {
			for range burstSize {
				leader.Propose(0, make([]byte, 1000), func(_ any, err error) {
					if err == nil {
						appliedCount.Add(1)
					} else if protocol.GetCode(err) == protocol.Code_OVERLOADED {
						refusedCount.Add(1)
					}
				})
			}
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(20 * time.Second)
		require.EqualValues(t, burstCount*burstSize, appliedCount.Load()+refusedCount.Load())
		require.Greater(t, appliedCount.Load(), int64(burstCount*burstSize/2))
	})
}

func TestRequestsBehindAMovingApplyBacklogDoNotTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The last entry is dispatched after more than the timeout.
		const groupID, entryCount = 0, 6
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		c.setApplyDuration(1, groupID, 3*time.Second)
		leader := c.getHost(1)
		results := make(chan error, entryCount)
		for range entryCount {
			// One such entry fills a batch.
			leader.Propose(groupID, make([]byte, maxBatchCost*entryBytesPerCost), func(_ any, err error) {
				results <- err
			})
			time.Sleep(200 * time.Millisecond)
		}
		require.True(t, leader.HasApplyProgress(groupID))
		for range entryCount {
			require.NoError(t, <-results)
		}
		time.Sleep(time.Second)
		require.False(t, leader.HasApplyProgress(groupID))
	})
}

func TestRequestsBehindTheEntriesOfOtherGroupsDoNotTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// With the highest number of appliers, the last group waits for 12 s.
		const groupCount, applyDuration = 24, 4 * time.Second
		c := startCluster(t, 3, 3, groupCount)
		c.moveLeaders(1)
		leader := c.getHost(1)
		results := make(chan error, 2*groupCount)
		for groupID := range protocol.GroupID(groupCount) {
			c.setApplyDuration(1, groupID, applyDuration)
			leader.Propose(groupID, []byte("slow"), func(_ any, err error) { results <- err })
			time.Sleep(10 * networkDelay)
			leader.ConfirmRead(groupID, func(err error) { results <- err })
		}
		for range 2 * groupCount {
			require.NoError(t, <-results)
		}
	})
}

func TestRequestsBehindAStuckEntryTimeOutWhileOtherGroupsApply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stuckGroupID, otherGroupID, timeout = 0, 1, requestTimeoutTicks * tickInterval
		c := startCluster(t, 3, 3, 2)
		c.moveLeaders(1)
		c.setApplyDuration(1, stuckGroupID, 2*timeout)
		leader := c.getHost(1)
		results := make(chan error, 2)
		leader.Propose(stuckGroupID, []byte("stuck"), func(_ any, err error) { results <- err })
		time.Sleep(100 * time.Millisecond)
		c.setApplyDuration(1, stuckGroupID, 0)
		leader.ConfirmRead(stuckGroupID, func(err error) { results <- err })
		for range timeout/time.Second + 1 {
			require.NoError(t, c.propose(leader, otherGroupID, 0))
			time.Sleep(time.Second)
		}
		require.False(t, leader.HasApplyProgress(stuckGroupID))
		require.Len(t, results, 2)
		require.Error(t, <-results)
		require.Error(t, <-results)
		time.Sleep(timeout)
	})
}
