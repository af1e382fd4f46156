package multiraft

import (
	"errors"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ListTermStarts returns the earliest known entry of each term of a group, also in the truncated part of its log.
// All of them are committed, because the call fails unless this host leads in leaderTerm and a quorum has its start.
func (h *Host) ListTermStarts(groupID protocol.GroupID, leaderTerm uint64) ([]*protocol.TermStart, error) {
	var starts []*protocol.TermStart
	err := h.runInLoop(func() error {
		g := h.getGroup(groupID)
		isLeader := (g != nil) && (g.leadership != nil) && (g.leadership.term == leaderTerm)
		if !isLeader || (g.leadership.startState == termStartPending) {
			return protocol.Errorf(protocol.Code_NOT_LEADER,
				"this server does not lead group %d in term %d", groupID, leaderTerm)
		}
		starts = g.listTermStarts()
		return nil
	})
	if err != nil {
		return nil, err
	}
	var recordedStarts []*protocol.TermStart
	err = h.ReadRows(func(reader pebble.Reader) (err error) {
		recordedStarts, err = readTermStartRecords(reader, groupID, protocol.MaxTermStarts)
		return err
	})
	if err != nil {
		return nil, err
	}
	return protocol.MergeTermStarts(starts, recordedStarts), nil
}

// readTermStartRecords returns the last maxCount positions that recordTermStart has stored, in descending order.
func readTermStartRecords(reader pebble.Reader, groupID protocol.GroupID, maxCount int) ([]*protocol.TermStart, error) {
	// The highest byte of a term is 0.
	iterator, err := reader.NewIter(&pebble.IterOptions{
		LowerBound: append(makeTermStartPrefix(groupID), 0, 0), UpperBound: append(makeTermStartPrefix(groupID), 1),
	})
	if err != nil {
		return nil, err
	}
	var starts []*protocol.TermStart
	for iterator.Last(); iterator.Valid() && (len(starts) < maxCount); iterator.Prev() {
		record, err := newComparisonDecoder(iterator.Value())
		if err != nil {
			return nil, errors.Join(err, iterator.Close())
		}
		starts = append(starts, &protocol.TermStart{
			GroupId: groupID, Term: record.ReadUint(), Index: record.ReadUint(), PreviousTerm: record.ReadUint(),
		})
		if record.Err != nil {
			return nil, errors.Join(record.Err, iterator.Close())
		}
	}
	return starts, iterator.Close()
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

// makeUnverifiedWritesKey returns the key of the record that names a replica whose fence has applied commands that a
// later leader may have overwritten. It is in the range of deleteHistoryRecords.
func makeUnverifiedWritesKey(groupID protocol.GroupID) []byte {
	return append(makeLostCommitsKey(groupID), 0)
}

// isTermEndUnknown reports whether starts have a later term than term, but omit where the committed log passes term.
func isTermEndUnknown(starts []*protocol.TermStart, term uint64) bool {
	hasLaterTerm := false
	for _, start := range starts {
		if start.Term <= term {
			continue
		}
		if (start.PreviousTerm != 0) && (start.PreviousTerm <= term) {
			return false
		}
		hasLaterTerm = true
	}
	return hasLaterTerm
}

// recordUnverifiedWrites updates the record at makeUnverifiedWritesKey for entries, which a fence applies to batch.
func (g *group) recordUnverifiedWrites(
	batch *pebble.Batch, entries []*raftpb.Entry, commitIndex uint64, starts []*protocol.TermStart,
) error {
	key := makeUnverifiedWritesKey(g.GroupID)
	for _, entry := range slices.Backward(entries) {
		if (entry.GetIndex() <= commitIndex) || !isTermEndUnknown(starts, entry.GetTerm()) {
			// By log matching, this also verifies all earlier entries.
			return batch.Delete(key, nil)
		}
		if isCommand(entry) {
			return batch.Set(key, codec.AppendUints(nil, comparisonVersion, g.ReplicaID), nil)
		}
	}
	return nil
}
