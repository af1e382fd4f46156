package multiraft

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/raftlog"
)

// The witnesses get the requests of a copy that starts and commits. The original is asked before its periodic check.
func TestSoleVoterServesNoReadAfterItsCopyHasRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, 1)
		c.commitEntries(3, 10)
		host := c.getHost(1)
		require.NoError(t, c.read(host, 0))

		witnesses := witnessClient{cluster: c, nodeID: 1}
		minStartNumber := raftlog.GetStartNumber(host.SyncCount()) + 1
		startNumber, _, err := witnesses.FenceStore(t.Context(), host.storeID, minStartNumber, false)
		require.NoError(t, err)
		_, err = witnesses.RecordCounts(t.Context(), map[uint64]uint64{host.storeID: (startNumber << 40) + 1})
		require.NoError(t, err)

		require.Error(t, c.read(host, 0))
		c.requireRollbackDetected(1)
	})
}
