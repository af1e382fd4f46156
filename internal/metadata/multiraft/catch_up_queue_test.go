package multiraft

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestReturningFollowerDoesNotStallItsLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupCount, missedEntryCount, readDuration = 48, 8, time.Millisecond
		c := startCluster(t, 3, 3, groupCount)
		c.moveLeaders(1)
		c.isolate(3)
		c.commitEntries(missedEntryCount, 0)
		time.Sleep(time.Second)
		var readCount atomic.Int64
		//nolint:unparam // The hook's type requires the result.
		delayReads := func(operation errorfs.Op) error {
			if (operation.Kind == errorfs.OpFileReadAt) && strings.Contains(operation.Path, "/log/") {
				readCount.Add(1)
				time.Sleep(readDuration)
			}
			return nil
		}
		c.nodes[0].onOperation.Store(&delayReads)
		c.heal()
		var maxLatency time.Duration
		for endTime := time.Now().Add(2 * time.Second); time.Now().Before(endTime); time.Sleep(tickInterval) {
			maxLatency = max(maxLatency, c.commitEntry(0, 0))
		}
		c.requireConvergence(1, 2, 3)
		t.Logf("%d reads; the slowest commit took %s", readCount.Load(), maxLatency)
		require.GreaterOrEqual(t, readCount.Load(), int64(groupCount*missedEntryCount))
		require.Less(t, maxLatency, groupCount*missedEntryCount*readDuration/4)
	})
}
