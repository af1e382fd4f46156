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
