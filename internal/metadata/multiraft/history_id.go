package multiraft

// A rollback can forget a vote, so two leaders can use one term, and a term and an index no longer identify a log.
// From Revision3 on, each leader therefore appends a random ID before its first proposal. The history ID at an index
// derives from the last of these, and outlasts the truncation of the log.
// See docs/internals/formats/raft.md#history-ids.

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// historyEntryTag takes the place of the version in an entry of entryTypeComparison. With a type of its own, the
	// entry would keep v0.3.0 from reading a backup.
	historyEntryTag = 0
	// maxHistoryIDs covers 256 elections.
	maxHistoryIDs = 512
)

// historyRecord holds the latest history IDs of a group. It depends only on the log, so all replicas agree on it.
type historyRecord struct {
	lastTerm uint64
	// ids[i] applies from startIndexes[i] on. startIndexes is ascending.
	startIndexes, ids []uint64
}

func makeHistoryKey(groupID protocol.GroupID) []byte {
	return append(makeGroupKey(groupID, keyTagAppliedState), 6)
}

// decodeHistoryRecord returns the empty record if decoder is nil.
func decodeHistoryRecord(decoder *codec.Decoder) (historyRecord, error) {
	if decoder == nil {
		return historyRecord{}, nil
	}
	record := historyRecord{lastTerm: decoder.ReadUint(), startIndexes: decoder.ReadList(), ids: decoder.ReadList()}
	if len(record.startIndexes) != len(record.ids) {
		decoder.Fail()
	}
	return record, decoder.Err
}

func readHistoryRecord(reader pebble.Reader, groupID protocol.GroupID) (historyRecord, error) {
	decoder, err := readComparisonRecord(reader, makeHistoryKey(groupID))
	if err != nil {
		return historyRecord{}, err
	}
	return decodeHistoryRecord(decoder)
}

// listSpans returns at least one span. Only the last one has its term.
func (r historyRecord) listSpans() (spans historySpans) {
	if len(r.ids) < maxHistoryIDs {
		spans = append(spans, historySpan{})
	}
	for i, id := range r.ids {
		spans = append(spans, historySpan{startIndex: r.startIndexes[i], id: id})
	}
	spans[len(spans)-1].term = r.lastTerm
	return spans
}

// findID returns the history ID at index, or 0 if the record does not reach back to it.
func (r historyRecord) findID(index uint64) uint64 {
	startedCount, _ := slices.BinarySearch(r.startIndexes, index+1)
	if startedCount == 0 {
		return 0
	}
	return r.ids[startedCount-1]
}

func isHistoryEntry(entry *raftpb.Entry) bool {
	return (entry.GetType() == entryTypeComparison) && bytes.HasPrefix(entry.Data, []byte{historyEntryTag})
}

// proposeHistoryID precedes each proposal of commands or of a configuration change. It appends one ID per term.
func (l *eventLoop) proposeHistoryID(g *group) {
	// A candidate's own vote counts only after it is saved, so a leader's saved term is current.
	term := g.log.HardState().Term
	if (term == g.identifiedTerm) || (l.host.options.GetRevision() < protocol.Revision3) {
		return
	}
	data := codec.AppendUints(nil, historyEntryTag, newRandomID())
	entries := []*raftpb.Entry{{Type: entryTypeComparison.Enum(), Data: data}}
	// If Raft refuses the entry, as during a transfer, it also refuses the queued proposals.
	err := g.node.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &g.ReplicaID, Entries: entries})
	if err == nil {
		g.identifiedTerm = term
	}
}

// computeNextSpan returns the span of entry, which follows an entry of s. Only an entry of proposeHistoryID changes the
// ID, or an empty one that begins a term.
func (s historySpan) computeNextSpan(entry *raftpb.Entry) (historySpan, error) {
	next := historySpan{startIndex: entry.GetIndex(), term: entry.GetTerm()}
	if isHistoryEntry(entry) {
		decoder := codec.Decoder{Remaining: entry.Data[1:]}
		next.id = decoder.ReadUint()
		return next, decoder.Err
	}
	isEmpty := (entry.GetType() == raftpb.EntryNormal) && (len(entry.Data) == 0)
	if !isEmpty || (s.id == 0) || (next.term == s.term) {
		return s, nil
	}
	next.id = xxh3.HashSeed(codec.AppendUints(nil, next.term, next.startIndex), s.id) | 1
	return next, nil
}

// recordHistoryID applies an entry of proposeHistoryID, or an empty one.
func recordHistoryID(batch *pebble.Batch, groupID protocol.GroupID, entry *raftpb.Entry) error {
	record, err := readHistoryRecord(batch, groupID)
	if err != nil {
		return err
	}
	last := historySpan{term: record.lastTerm, id: record.findID(entry.GetIndex())}
	next, err := last.computeNextSpan(entry)
	if (err != nil) || (next == last) {
		return err
	}
	droppedCount := max(len(record.ids)+1-maxHistoryIDs, 0)
	encoded := codec.AppendUints(nil, comparisonVersion, next.term)
	encoded = codec.AppendList(encoded, append(record.startIndexes[droppedCount:], next.startIndex))
	encoded = codec.AppendList(encoded, append(record.ids[droppedCount:], next.id))
	return batch.Set(makeHistoryKey(groupID), encoded, nil)
}
