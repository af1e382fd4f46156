package multiraft

// The functions in this file are called only if invariants.Enabled.

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2/batchrepr"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/base/invariants"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/raftlog"
)

// assertSave checks a hard state and entries before they enter the log.
func (g *group) assertSave(next raftlog.HardState, entries []*raftpb.Entry) {
	previous := g.log.HardState()
	keepsVote := next.Term > previous.Term || previous.Vote == raft.None || next.Vote == previous.Vote
	invariants.Assert(next.Term >= previous.Term && next.Commit >= previous.Commit && keepsVote,
		"group %d: hard state %+v follows %+v", g.GroupID, next, previous)
	if len(entries) > 0 {
		index := entries[0].GetIndex()
		invariants.Assert(previous.Commit < index && index <= g.log.GetLastIndex()+1,
			"group %d: entry %d is saved with commit index %d and last index %d",
			g.GroupID, index, previous.Commit, g.log.GetLastIndex())
	}
}

// assertDispatch checks that entries are committed, are the log's, and continue the dispatched ones.
func (g *group) assertDispatch(entries []*raftpb.Entry) {
	last := entries[len(entries)-1]
	storedTerm, _ := g.log.Term(last.GetIndex())
	commitIndex := g.log.HardState().Commit
	invariants.Assert(entries[0].GetIndex() == g.dispatchedIndex+1 && last.GetIndex() <= commitIndex,
		"group %d: entries %d to %d are dispatched after %d, with commit index %d",
		g.GroupID, entries[0].GetIndex(), last.GetIndex(), g.dispatchedIndex, commitIndex)
	invariants.Assert(last.GetTerm() == storedTerm,
		"group %d: entry %d has term %d, but term %d in the log",
		g.GroupID, last.GetIndex(), last.GetTerm(), storedTerm)
}

// assertMessage checks an outgoing message, which carries commitIndex instead of its own.
func (g *group) assertMessage(message *raftpb.Message, commitIndex uint64) {
	invariants.Assert(commitIndex <= g.dispatchedIndex,
		"group %d: commit index %d is announced with dispatched index %d", g.GroupID, commitIndex, g.dispatchedIndex)
	if slices.ContainsFunc(message.Entries, isConfigurationChange) {
		invariants.Assert(commitIndex >= min(message.GetCommit(), g.lastControlEntryIndex),
			"group %d: a configuration change is sent with commit index %d, which omits entry %d",
			g.GroupID, commitIndex, g.lastControlEntryIndex)
	}
	if message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgVoteResp {
		publishedTerm := g.view.Load().term
		invariants.Assert(g.configuration.isInitialized() && message.GetTerm() <= publishedTerm,
			"group %d: %s of term %d is sent with published term %d and voters %#x",
			g.GroupID, message.GetType(), message.GetTerm(), publishedTerm, g.configuration.voters)
	}
}

// assertReadyProcessed checks a running group whose last Ready has been processed.
func (g *group) assertReadyProcessed() {
	firstIndex, _ := g.log.FirstIndex()
	lastIndex := g.log.GetLastIndex()
	indexes := []uint64{
		firstIndex - 1, g.flushedIndex, g.appliedIndex.Load(), g.dispatchedIndex, g.log.HardState().Commit, lastIndex,
	}
	invariants.Assert(slices.IsSorted(indexes),
		"group %d: the truncated, flushed, applied, dispatched, commit and last indexes are %d", g.GroupID, indexes)
	status := g.node.BasicStatus()
	view := g.view.Load()
	invariants.Assert(view.term == status.GetTerm() && view.isElected == (status.RaftState == raft.StateLeader),
		"group %d: the view has term %d and isElected %t, but Raft is in %s in term %d",
		g.GroupID, view.term, view.isElected, status.RaftState, status.GetTerm())
	if g.leadership != nil {
		invariants.Assert(g.readIndex.Load() == max(g.dispatchedIndex, g.leadership.firstIndex),
			"group %d: the read index is %d with dispatched index %d, in a term that began at %d",
			g.GroupID, g.readIndex.Load(), g.dispatchedIndex, g.leadership.firstIndex)
	}
	if status.RaftState == raft.StateCandidate {
		changeIndexes := g.listConfigurationChanges(lastIndex)
		invariants.Assert(len(changeIndexes) <= 1,
			"group %d: a candidate has uncommitted configuration changes at indexes %d", g.GroupID, changeIndexes)
	}
}

// assertWrites checks that the batch records of one entry have keys of g's state machine.
func (g *group) assertWrites(records batchrepr.Reader) {
	prefix := KeyPrefix(g.GroupID)
	for len(records) > 0 {
		_, key, _, _, err := records.Next()
		invariants.Assert(err == nil && bytes.HasPrefix(key, prefix),
			"group %d: the state machine wrote key %x (error: %v)", g.GroupID, key, err)
	}
}
