package storage

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestScrubReturnsToOldFragmentsUnderSustainedWrites(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		const scrubPeriod = scrubPeriodRepairDelays * time.Second
		c.inspect(func() {
			c.clusterMap.Settings.RepairDelayMs = 1000
			c.clusterMap.Settings.ScrubBytesPerSecond = 5 * minScrubCostBytes
			c.publishMapLocked()
		})
		n := c.startNode("storage", 1)
		old := n.write(1, 0, 1000)
		c.setVerdict(protocol.Verdict_VERDICT_KEEP, old)
		// The writes outpace the scrubber, so it always finds later fragments.
		writeUntil := func(isDone func() bool) {
			for !isDone() {
				c.setVerdict(protocol.Verdict_VERDICT_KEEP, n.write(1, 0, 10))
				time.Sleep(100 * time.Millisecond)
			}
		}
		startTime := time.Now()
		writeUntil(func() bool { return time.Since(startTime) > scrubPeriod+10*time.Second })
		require.Positive(t, n.getMetric("scrubbed_bytes_total"))

		corruptFiles(t, n.memory, "/disk-1/segments", old.data)
		writeUntil(func() (isReported bool) {
			require.Less(t, time.Since(startTime), 5*scrubPeriod, "the corrupt fragment is not reported")
			c.inspect(func() { isReported = slices.Contains(c.reportedIDs, old.id) })
			return isReported
		})
	})
}
