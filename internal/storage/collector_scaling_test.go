package storage

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A step is a file read or a scanned row: the index's block cache hides a repeated scan from the file system.
func TestCollectorIsLinearAfterRebuild(t *testing.T) {
	countSteps := func(fragmentCount int) int64 {
		var stepCount atomic.Int64
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			// v0.1.0 tracked 1/ShardCount of 2^20 fragments per shard, and read all further headers in each round.
			c.inspect(func() { c.clusterMap.Settings.ShardCount = 4096 })
			n := c.startNode("storage", 1)
			c.setVerdict(protocol.Verdict_VERDICT_KEEP, n.writeMany(1, fragmentCount)...)
			n.stop()
			require.NoError(t, n.memory.RemoveAll("/disk-1/index"))
			require.NoError(t, n.start())
			require.EqualValues(t, fragmentCount, n.getMetric("unconfirmed_fragments"))
			n.memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
				if (operation == filesystem.OperationRead) && (path != "/disk-1/FORMAT") {
					stepCount.Add(1)
				}
				return nil
			})
			time.Sleep(5 * verdictDelay)
			require.Zero(t, n.getMetric("unconfirmed_fragments"))
			stepCount.Add(int64(n.server.getSlots()[0].getStats().ScannedRowCount))
		})
		t.Logf("%d fragments: %d steps", fragmentCount, stepCount.Load())
		return stepCount.Load()
	}
	require.Less(t, countSteps(20_000), 15*countSteps(2_000))
}
