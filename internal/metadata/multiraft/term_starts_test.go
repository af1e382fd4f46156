package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// overwriteEntryAtRevision2 stops node 1 with an uncommitted command. The others begin a term at Revision2, and
// truncate its first entries before the next election. It returns the committed history of node 1.
func (c *testCluster) overwriteEntryAtRevision2() []string {
	c.revision.Store(protocol.Revision2)
	c.moveLeaders(1)
	c.commitEntries(3, 10)
	time.Sleep(time.Second)
	history := readHistory(c.t, c.getHost(1), 0)
	c.crash(2, 3)
	require.Equal(c.t, protocol.Code_OUTCOME_UNKNOWN, protocol.GetCode(c.propose(c.getHost(1), 0, 10)))
	c.crash(1)
	c.restart(2)
	c.restart(3)
	c.commitEntries(8, 100_000)
	time.Sleep(segmentRetention + time.Minute)
	c.revision.Store(protocol.Revision3)
	c.crash(2, 3)
	c.restart(2)
	c.restart(3)
	c.commitEntries(1, 10)
	return history
}

// fenceFirstNode restarts node 1 in isolation, fences it with the leader's term starts, and restarts it again.
func (c *testCluster) fenceFirstNode() *protocol.ReplicaReport {
	leader := c.getHost(c.findLeader(0))
	status, _ := leader.GetStatus(0)
	starts, err := leader.ListTermStarts(0, status.Term)
	require.NoError(c.t, err)
	c.isolate(1)
	require.NoError(c.t, c.restart(1).FenceGroup(0, protocol.NewReplicaID(1, 10), starts...))
	c.crash(1)
	reports, _, err := c.restart(1).ReportReplicas()
	require.NoError(c.t, err)
	return reports[0]
}

func TestFenceSkipsEntryThatWasOverwrittenAtRevision2(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		history := c.overwriteEntryAtRevision2()
		report := c.fenceFirstNode()
		require.Equal(t, history, readHistory(t, c.getHost(1), 0))
		require.False(t, report.HasUnverifiedWrites)
	})
}

// v0.3.0 records no term start.
func TestFenceReportsUnverifiedWritesWithoutTermStartRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		history := c.overwriteEntryAtRevision2()
		require.NoError(t, deleteHistoryRecords(c.getHost(2).db, 0))
		require.NoError(t, deleteHistoryRecords(c.getHost(3).db, 0))
		report := c.fenceFirstNode()
		require.Len(t, readHistory(t, c.getHost(1), 0), len(history)+1)
		require.True(t, report.HasUnverifiedWrites)
	})
}

func TestTermStartRecordsNamePreviousTermWithinOneTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, 1)
		c.commitEntries(1, 10)
		h := c.getHost(1)
		status, _ := h.GetStatus(0)
		batch := h.db.NewIndexedBatch()
		defer batch.Close()
		for offset, term := range []uint64{status.Term, 300, 300, 556} {
			entry := &raftpb.Entry{Term: &term, Index: new(uint64(100 + offset))}
			require.NoError(t, h.recordTermStart(batch, h.getGroup(0), entry))
		}
		starts, err := readTermStartRecords(batch, 0, protocol.MaxTermStarts)
		require.NoError(t, err)
		require.Equal(t, []*protocol.TermStart{
			{Term: 556, Index: 103, PreviousTerm: 300},
			{Term: 300, Index: 101, PreviousTerm: status.Term},
			{Term: status.Term, Index: 2, PreviousTerm: 1},
		}, starts)
	})
}
