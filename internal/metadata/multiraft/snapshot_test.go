package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Each transfer lasts for more than catchUpLogFactor x MaxLogBytes of log, and half of them wait for a slot.
func TestSlowSnapshotsAreSentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupCount = 2 * maxOutgoingSnapshots
		c := startCluster(t, 3, 3, groupCount)
		c.moveLeaders(1)
		c.crash(3)
		c.commitEntries(8, 100_000)
		time.Sleep(2 * flushDelay)
		c.faults.Store(&networkFaults{chunkDelay: 10 * time.Second})
		c.restart(3)
		for range 400 {
			c.commitEntries(1, 1000)
			time.Sleep(100 * time.Millisecond)
		}
		for _, status := range c.getHost(1).ListGroups() {
			require.Contains(t, status.HealthyVoterIDs, protocol.NewReplicaID(3, 1), "group %d", status.GroupID)
		}
		require.EqualValues(t, groupCount, getCount(c.getHost(1).metrics.sentSnapshots))
		c.requireConvergence(1, 2, 3)
	})
}

func TestHungReceiverDelaysNoOtherSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupCount = maxOutgoingSnapshots + 2
		c := startCluster(t, 5, 5, groupCount)
		c.moveLeaders(1)
		c.crash(4)
		c.crash(5)
		c.commitEntries(8, 100_000)
		time.Sleep(2 * flushDelay)
		c.faults.Store(&networkFaults{hungNodeID: 4})
		c.restart(4)
		time.Sleep(5 * time.Second)
		c.restart(5)
		time.Sleep(5 * time.Second)
		require.EqualValues(t, groupCount, getCount(c.getHost(1).metrics.sentSnapshots))
		c.faults.Store(&networkFaults{})
		time.Sleep(snapshotChunkTimeout)
		c.requireConvergence(1, 2, 3, 4, 5)
	})
}

func TestReceivedSnapshotIsCompressed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount, entryBytes = 64, 100_000
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		c.crash(3)
		c.commitEntries(entryCount, entryBytes)
		time.Sleep(2 * flushDelay)
		receiver := c.restart(3)
		c.requireConvergence(1, 2, 3)
		ingestedBytes := receiver.DB().Metrics().Total().TableBytesIngested
		require.Positive(t, ingestedBytes)
		require.Less(t, ingestedBytes, uint64(entryCount*entryBytes/4))
	})
}
