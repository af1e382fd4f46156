package storage

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestCollectorIsLinearAfterRebuild(t *testing.T) {
	countReads := func(fragmentCount int) int64 {
		var readCount atomic.Int64
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			n := c.startNode("storage", 1)
			c.setVerdict(protocol.Verdict_VERDICT_KEEP, n.writeMany(1, fragmentCount)...)
			n.stop()
			require.NoError(t, n.memory.RemoveAll("/disk-1/index"))
			require.NoError(t, n.start())
			require.EqualValues(t, fragmentCount, n.getMetric("unconfirmed_fragments"))
			n.memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
				if (operation == filesystem.OperationRead) && (path != "/disk-1/FORMAT") {
					readCount.Add(1)
				}
				return nil
			})
			time.Sleep(5 * verdictDelay)
			require.Zero(t, n.getMetric("unconfirmed_fragments"))
		})
		t.Logf("%d fragments: %d reads", fragmentCount, readCount.Load())
		return readCount.Load()
	}
	require.Less(t, countReads(20_000), 15*countReads(2_000))
}
