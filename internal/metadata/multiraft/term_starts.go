package multiraft

import (
	"math"
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ListTermStarts returns the earliest known entry of each term of a group, also in the truncated part of its log.
// All of them are committed, because the call fails unless this host is the established leader of leaderTerm.
func (h *Host) ListTermStarts(groupID protocol.GroupID, leaderTerm uint64) ([]*protocol.TermStart, error) {
	var starts []*protocol.TermStart
	err := h.runInLoop(func() error {
		g := h.getGroup(groupID)
		if (g == nil) || (g.leadership == nil) || !g.leadership.isEstablished || (g.leadership.term != leaderTerm) {
			return protocol.Errorf(protocol.Code_NOT_LEADER,
				"this server does not lead group %d in term %d", groupID, leaderTerm)
		}
		starts = g.listTermStarts()
		return nil
	})
	if err != nil {
		return nil, err
	}
	truncatedStarts, err := h.readAppliedTermStarts(groupID, starts[len(starts)-1].Index)
	if err != nil {
		return nil, err
	}
	return append(starts, truncatedStarts...), nil
}

// readAppliedTermStarts returns the positions below endIndex that recordTermStart has stored.
func (h *Host) readAppliedTermStarts(groupID protocol.GroupID, endIndex uint64) ([]*protocol.TermStart, error) {
	if !h.beginTask() {
		return nil, errStopped
	}
	defer h.tasks.Done()
	var starts []*protocol.TermStart
	for termByte := range math.MaxUint8 + 1 {
		record, err := readComparisonRecord(h.db, append(makeTermStartPrefix(groupID), byte(termByte)))
		if err != nil {
			return nil, err
		}
		if record == nil {
			continue
		}
		start := &protocol.TermStart{GroupId: groupID, Term: record.ReadUint(), Index: record.ReadUint()}
		if record.Err != nil {
			return nil, record.Err
		}
		if start.Index < endIndex {
			starts = append(starts, start)
		}
	}
	return starts, nil
}

func (g *group) listTermStarts() []*protocol.TermStart {
	start := &protocol.TermStart{GroupId: g.GroupID, Term: g.leadership.term, Index: g.leadership.firstIndex}
	starts := []*protocol.TermStart{start}
	// The log has the term of every index from truncatedIndex on.
	truncatedIndex := g.getTruncatedIndex()
	for start.Index > truncatedIndex {
		previousTerm, _ := g.log.Term(start.Index - 1)
		start.PreviousTerm = previousTerm
		offset := sort.Search(int(start.Index-truncatedIndex), func(offset int) bool {
			term, _ := g.log.Term(truncatedIndex + uint64(offset))
			return term >= previousTerm
		})
		start = &protocol.TermStart{GroupId: g.GroupID, Term: previousTerm, Index: truncatedIndex + uint64(offset)}
		starts = append(starts, start)
	}
	return starts
}

// removeExcludedEntries returns a copy of entries without those that starts prove to be uncommitted.
func removeExcludedEntries(entries []*raftpb.Entry, starts []*protocol.TermStart) []*raftpb.Entry {
	return slices.DeleteFunc(slices.Clone(entries), func(entry *raftpb.Entry) bool {
		return slices.ContainsFunc(starts, func(start *protocol.TermStart) bool {
			return start.ExcludesEntry(entry.GetTerm(), entry.GetIndex())
		})
	})
}
