package multiraft

// Raft takes equal terms at an index as proof of equal logs, which is false once a rollback has reused a term. So each
// message also carries the sender's history ID, and one that contradicts the receiver's log never reaches Raft. Terms
// do not order such histories: the replica whose history a quorum contradicts is the one with the lost commits.
// See docs/internals/formats/raft.md#history-ids.

import (
	"bytes"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// messageTypeHistoryConflict extends raftpb.MessageType, and is never given to Raft. It answers a message of another
// history. Reject means that a quorum has accepted the sender's log since the conflict was found.
const messageTypeHistoryConflict raftpb.MessageType = 67

// unknownHistoryID replaces an ID that has been evicted. It conflicts with none. In contrast, 0 is a known ID: that of
// a log without any entry of proposeHistoryID.
const unknownHistoryID = math.MaxUint64

// historySpan is the history ID that applies from startIndex on.
type historySpan struct{ startIndex, term, id uint64 }

// historySpans is in ascending order of startIndex.
type historySpans []historySpan

// logHistory extends the applied historyRecord to the end of the log. The event loop owns all but loadedSpans.
type logHistory struct {
	// loadedSpans passes the record from loadCaches to startNode.
	loadedSpans atomic.Pointer[historySpans]
	spans       historySpans
	// unsavedSenderID is the replica whose entries Raft may hold, although the log and spans do not yet.
	unsavedSenderID   uint64
	hasLoggedConflict bool
}

// historyClaim describes the log of a message's sender. It is absent if commit.index is 0.
type historyClaim struct {
	commit logPosition
	// id applies from startIndex to commit.index.
	startIndex, id uint64
	// previousID is the ID at the index that precedes the entries of an append, and 0 in other messages.
	previousID uint64
}

func (spans historySpans) findSpan(index uint64) historySpan {
	for _, span := range slices.Backward(spans) {
		if span.startIndex <= index {
			return span
		}
	}
	return historySpan{id: unknownHistoryID}
}

func (spans historySpans) contradictsID(index, historyID uint64) bool {
	ownID := spans.findSpan(index).id
	return (ownID != historyID) && (ownID != unknownHistoryID) && (historyID != unknownHistoryID)
}

func (spans historySpans) makeClaim(commit logPosition) historyClaim {
	span := spans.findSpan(commit.index)
	return historyClaim{commit: commit, startIndex: span.startIndex, id: span.id}
}

func (g *group) loadHistoryRecord(reader pebble.Reader) error {
	record, err := readHistoryRecord(reader, g.GroupID)
	g.history.loadedSpans.Store(new(record.listSpans()))
	return err
}

// startHistory combines the loaded record, which ends at appliedIndex, with the later entries of the log.
func (g *group) startHistory(appliedIndex uint64) error {
	g.history.spans = slices.Clone(*g.history.loadedSpans.Load())
	g.history.unsavedSenderID = raft.None
	for index := appliedIndex + 1; index <= g.log.GetLastIndex(); index++ {
		if g.log.IsCommand(index) {
			continue
		}
		entries, err := g.log.Entries(index, index+1, logScanBytes)
		if err != nil {
			return err
		}
		g.extendHistory(entries)
	}
	return nil
}

// extendHistory follows each Save of entries, which replace any from their first index on.
func (g *group) extendHistory(entries []*raftpb.Entry) {
	g.history.unsavedSenderID = raft.None
	if len(entries) == 0 {
		return
	}
	// The first span is committed, so it remains.
	spans := g.history.spans
	for spans[len(spans)-1].startIndex >= entries[0].GetIndex() {
		spans = spans[:len(spans)-1]
	}
	for _, entry := range entries {
		last := spans[len(spans)-1]
		next, _ := last.computeNextSpan(entry) // The applier reports a malformed entry.
		if next != last {
			spans = append(spans, next)
		}
	}
	for (len(spans) > maxHistoryIDs) && (spans[1].startIndex <= g.log.HardState().Commit) {
		spans = spans[1:]
	}
	g.history.spans = spans
}

func (g *group) hasEntry(position logPosition) bool {
	term, err := g.log.Term(position.index)
	return (err == nil) && (term == position.term)
}

// hasComparableHistory is false for an empty replica, and for a passive one, whose fence has recorded no IDs.
func (g *group) hasComparableHistory() bool {
	return slices.Contains(g.configuration.replicaIDs, g.ReplicaID)
}

// makeHistoryClaim returns the claim of an outgoing message. isCurrent is false for an append whose preceding entry has
// left the log since Raft created it.
func (l *eventLoop) makeHistoryClaim(g *group, message *raftpb.Message) (claim historyClaim, isCurrent bool) {
	if !g.hasComparableHistory() || (l.host.options.GetRevision() < protocol.Revision3) {
		return historyClaim{}, true
	}
	commitIndex := g.log.HardState().Commit
	commitTerm, _ := g.log.Term(commitIndex) // The log is never truncated beyond the commit index.
	claim = g.history.spans.makeClaim(logPosition{term: commitTerm, index: commitIndex})
	if message.GetType() != raftpb.MsgApp {
		return claim, true
	}
	claim.previousID = g.history.spans.findSpan(message.GetIndex()).id
	return claim, g.hasEntry(logPosition{term: message.GetLogTerm(), index: message.GetIndex()})
}

// contradictsClaim reports whether g and the sender have different IDs at an index where Raft guarantees equal logs.
func (g *group) contradictsClaim(claim historyClaim) bool {
	lastIndex := g.log.GetLastIndex()
	if (g.leadership != nil) && (g.leadership.term == claim.commit.term) && (claim.startIndex > lastIndex) {
		return true // Another leader has written entries in g's term.
	}
	index := min(claim.commit.index, lastIndex)
	if !g.hasEntry(logPosition{term: claim.commit.term, index: index}) {
		index = min(index, g.log.HardState().Commit)
	}
	return (index >= claim.startIndex) && g.history.spans.contradictsID(index, claim.id)
}

// contradictsAppend reports whether Raft would take an entry of g for one of the sender that has another ID.
func (g *group) contradictsAppend(m *incomingMessage) bool {
	if !g.hasEntry(logPosition{term: m.logTerm, index: m.index}) {
		return false
	}
	if g.history.spans.contradictsID(m.index, m.claim.previousID) {
		return true
	}
	if m.index < g.log.HardState().Commit {
		return false // Raft ignores the entries. Only later spans are certain to be known, and to have their term.
	}
	span := g.history.spans.findSpan(m.index)
	for _, entry := range m.message.Entries {
		if !g.hasEntry(logPosition{term: entry.GetTerm(), index: entry.GetIndex()}) {
			return false
		}
		span, _ = span.computeNextSpan(entry) // The applier reports a malformed entry.
		if g.history.spans.contradictsID(entry.GetIndex(), span.id) {
			return true
		}
	}
	return false
}

// collectHistory keeps the record in a row of the snapshot, if key is historyKey.
func (s *incomingSnapshot) collectHistory(historyKey, key, value []byte) error {
	if !bytes.Equal(key, historyKey) {
		return nil
	}
	decoder, err := newComparisonDecoder(value)
	if err == nil {
		s.history, err = decodeHistoryRecord(decoder)
	}
	return err
}

// contradictsSnapshot reports whether the snapshot has other IDs than the entries that it would replace or continue.
func (g *group) contradictsSnapshot(snapshot *incomingSnapshot) bool {
	spans := snapshot.history.listSpans()
	index := min(snapshot.state.index, g.log.HardState().Commit)
	return spans.contradictsID(index, g.history.spans.findSpan(index).id) ||
		g.contradictsClaim(spans.makeClaim(logPosition{term: snapshot.state.term, index: snapshot.state.index}))
}

// admitHistory reports whether the sender's history permits m to be processed further.
func (l *eventLoop) admitHistory(g *group, m *incomingMessage) bool {
	isConflictReport := m.messageType == messageTypeHistoryConflict
	if (m.claim.commit.index == 0) || !g.hasComparableHistory() {
		return !isConflictReport
	}
	isAppend := m.messageType == raftpb.MsgApp
	if isConflictReport || g.contradictsClaim(m.claim) || (isAppend && g.contradictsAppend(m)) {
		l.handleHistoryConflict(g, m)
		return false
	}
	if (m.messageType == raftpb.MsgAppResp) && !m.isRejection && (m.term == g.log.HardState().Term) {
		// Raft acknowledges its commit index without comparing the entry there.
		isUnverified := (m.index <= m.claim.commit.index) && (m.index > g.log.HardState().Commit)
		return !isUnverified || g.hasEntry(m.claim.commit)
	}
	if !isAppend {
		return true
	}
	if (g.history.unsavedSenderID != raft.None) && (g.history.unsavedSenderID != m.from) {
		return false
	}
	if len(m.message.Entries) > 0 {
		g.history.unsavedSenderID = m.from
	}
	return true
}

// handleHistoryConflict is called for each message that shows or reports a conflict. The leader's heartbeats repeat it.
func (l *eventLoop) handleHistoryConflict(g *group, m *incomingMessage) {
	if !g.history.hasLoggedConflict {
		g.history.hasLoggedConflict = true
		l.host.options.Logger.Error("a peer's log has another history after a rollback; its messages are dropped",
			"group_id", g.GroupID, "peer_node_id", getNodeID(m.from))
	}
	isConflictReport := m.messageType == messageTypeHistoryConflict
	if isConflictReport && m.isRejection {
		l.recordLostCommits(g, m.claim.commit)
		return
	}
	hasQuorum := l.confirmHistory(g)
	if hasQuorum || !isConflictReport {
		l.sendMessage(g, &raftpb.Message{
			Type: messageTypeHistoryConflict.Enum(), To: &m.from, From: &g.ReplicaID, Term: new(g.log.HardState().Term),
			Reject: &hasQuorum,
		})
	}
}

// confirmHistory reports whether g leads, and has committed the empty entry that an earlier call has proposed. Recent
// responses would not prove a quorum, because a paused leader has them too.
func (l *eventLoop) confirmHistory(g *group) bool {
	leader := g.leadership
	if leader == nil {
		return false
	}
	if leader.conflictBarrierIndex == 0 {
		leader.conflictBarrierIndex = g.log.GetLastIndex() + 1
		l.step(g, &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &g.ReplicaID, Entries: []*raftpb.Entry{{}}})
	}
	if g.log.HardState().Commit < leader.conflictBarrierIndex {
		return false
	}
	leader.conflictBarrierIndex = 0
	return true
}
