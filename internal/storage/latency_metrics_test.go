package storage

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestLatencyHistogramsCountWritesAndReads(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 1)
		n.requirePresent(n.write(1, 0, 1<<20), n.write(1, 0, 1<<20))
		synctest.Wait()
		for _, name := range []string{"write_queue", "write", "sync", "read_queue", "read"} {
			require.EqualValues(t, 2, n.getMetric(name+"_seconds"), name)
		}
	})
}
