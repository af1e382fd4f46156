package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/raftlog"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// loseTerm has nodes 1 and 2 commit lostCount entries in a new term, and rolls node 2 and the witnesses back to
// before that election. All nodes are then down. It returns the history of node 1.
func (c *testCluster) loseTerm(lostCount int) []string {
	c.commitEntries(3, 10)
	time.Sleep(time.Second)
	c.crash(1, 2, 3)
	oldDisk := c.nodes[1].memory.CrashClone(vfs.CrashCloneCfg{})
	c.restart(1)
	c.restart(2)
	c.commitEntries(lostCount, 10)
	time.Sleep(2 * time.Second)
	history := readHistory(c.t, c.getHost(1), 0)
	c.crash(1, 2)
	c.nodes[1].memory = oldDisk
	c.witnesses.forgetCounts()
	clear(c.acknowledged)
	clear(c.lastPosition)
	return history
}

func TestLostCommitsOfReusedTermSuspendGroup(t *testing.T) {
	for name, testCase := range map[string]struct {
		lostCount, laterCount int
		downtime              time.Duration
	}{
		"equal lengths":    {lostCount: 3, laterCount: 3},
		"longer lost log":  {lostCount: 20, laterCount: 1},
		"shorter lost log": {lostCount: 1, laterCount: 5},
		"no later command": {lostCount: 3},
		"truncated log":    {lostCount: 3, laterCount: 200, downtime: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, 3, 3, 1)
				history := c.loseTerm(testCase.lostCount)
				c.restart(2)
				c.restart(3)
				c.waitForLeaders()
				c.commitEntries(testCase.laterCount, 1000)
				time.Sleep(testCase.downtime)
				c.restart(1)
				c.requireSuspension(history)

				c.crash(1)
				c.requireConvergence(2, 3)
			})
		})
	}
}

func TestConflictingHistoriesFormNoQuorum(t *testing.T) {
	for name, lostCount := range map[string]int{"shorter lost log": 1, "equal lengths": 3, "longer lost log": 20} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, 3, 3, 1)
				history := c.loseTerm(lostCount)
				c.restart(2)
				c.restart(3)
				c.commitEntries(3, 10)
				time.Sleep(2 * time.Second)
				c.crash(3)
				c.restart(1)
				time.Sleep(time.Minute)
				require.Zero(t, c.findLeader(0))
				require.Empty(t, c.listDivergences())

				c.restart(3)
				c.requireSuspension(history)
				c.crash(1)
				c.requireConvergence(2, 3)
			})
		})
	}
}

// restartDamagedHolder starts node 1 with a damaged table and lost commits, after the others have reused their term.
// It returns the lost history. beforeSalvage runs while node 1 is down.
func (c *testCluster) restartDamagedHolder(beforeSalvage func()) []string {
	lostHistory := c.loseTerm(20)
	c.restart(1)
	time.Sleep(time.Second)
	require.NoError(c.t, c.getHost(1).flushDatabase())
	c.damageFirstGroup(1)
	beforeSalvage()
	c.restart(2)
	c.restart(3)
	c.commitEntries(1, 10)
	time.Sleep(time.Second)
	c.restart(1)
	time.Sleep(10 * time.Second)
	return lostHistory
}

func TestDamagedReplicaRefusesSnapshotOfOtherHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.restartDamagedHolder(func() {})
		require.False(t, c.isInitialized(1, 0))

		c.crash(1)
		c.restart(1)
		time.Sleep(10 * time.Second)
		require.False(t, c.isInitialized(1, 0))
		c.requireConvergence(2, 3)
	})
}

func TestSecondLeaderOfTermGetsNoReadConfirmation(t *testing.T) {
	view := &groupView{term: 5, leaderID: protocol.NewReplicaID(2, 1)}
	require.True(t, view.permitsLeader(2, 5))
	require.False(t, view.permitsLeader(1, 5))
	require.True(t, view.permitsLeader(1, 6))
	require.False(t, view.permitsLeader(2, 4))
}

func TestHistoryIDsCoverUncommittedEntriesAfterRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		c.moveLeaders(1)
		c.isolate(1)
		require.Error(t, c.propose(c.getHost(1), 0, 10))
		c.crash(1)
		h := c.restart(1)
		g := h.getGroup(0)

		// The last two entries are the ID and the command.
		listConflicts := func(idDifference uint64) (conflicts []bool) {
			require.NoError(t, h.runInLoop(func() error {
				lastIndex := g.log.GetLastIndex()
				span := g.history.spans.findSpan(lastIndex)
				historyID := span.id ^ idDifference
				following := &incomingMessage{index: lastIndex, logTerm: span.term}
				following.claim.previousID = historyID
				overlapping := &incomingMessage{index: lastIndex - 2, logTerm: span.term}
				overlapping.message.Entries = []*raftpb.Entry{new(raftlog.EntryStorage).Initialize(
					lastIndex-1, span.term, entryTypeComparison, codec.AppendUints(nil, historyEntryTag, historyID),
				)}
				snapshot := &incomingSnapshot{
					state:   appliedState{index: lastIndex, term: span.term},
					history: historyRecord{startIndexes: []uint64{lastIndex - 1}, ids: []uint64{historyID}},
				}
				conflicts = []bool{
					g.contradictsAppend(following), g.contradictsAppend(overlapping),
					h.loop.checkSnapshotHistory(g, snapshot) != nil,
				}
				return nil
			}))
			return conflicts
		}
		require.Equal(t, []bool{false, false, false}, listConflicts(0))
		require.Equal(t, []bool{true, true, true}, listConflicts(2))
	})
}
