package multiraft

// Raft assumes that a voter never forgets a response, but a store can return as an old copy. So Raft receives a vote or
// an acknowledgement only once a rollback can no longer undo the decision unnoticed:
//
//   - All voters have given it, and they are several. Any later quorum then has a voter that remembers.
//   - Or the witnesses have recorded a sync count of its store that covers it. An older copy then fails its
//     verification.
//
// See docs/internals/formats/raft.md#old-disks.

import (
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/raftlog"
)

// voteIndex is the index of every granted vote, so that a tally treats votes like acknowledgements.
const voteIndex = 1

// tally holds the votes of a candidate, or the acknowledgements of a leader, in one term. The event loop owns it.
type tally struct {
	// messageType is MsgVoteResp or MsgAppResp.
	messageType raftpb.MessageType
	term        uint64
	responses   []*response
	// A quorum has had quorumIndex since quorumTime. It is 0 unless the witnesses could release a response.
	quorumIndex uint64
	quorumTime  time.Time
}

// response is the latest vote or acknowledgement of one replica.
type response struct {
	replicaID, storeID, incarnation uint64
	index                           uint64
	// syncCount covers the log write behind index. It is unverifiedCount if the witnesses cannot record it.
	syncCount uint64
	// Raft has received releasedIndex. No rollback can undo safeIndex unnoticed.
	releasedIndex, safeIndex uint64
}

// findResponse returns nil if the replica has not responded.
func (t *tally) findResponse(replicaID uint64) *response {
	for _, r := range t.responses {
		if r.replicaID == replicaID {
			return r
		}
	}
	return nil
}

func (t *tally) getIndex(replicaID uint64) uint64 {
	r := t.findResponse(replicaID)
	if r == nil {
		return 0
	}
	return r.index
}

// addResponse merges m. Only counts with one start number cover each other's responses.
func (t *tally) addResponse(m *incomingMessage, index uint64) *response {
	r := t.findResponse(m.from)
	if r == nil {
		r = &response{replicaID: m.from}
		t.responses = append(t.responses, r)
	}
	isSameStart := (r.incarnation == m.incarnation) &&
		((r.syncCount == unverifiedCount) == (m.syncCount == unverifiedCount)) &&
		(raftlog.GetStartNumber(r.syncCount) == raftlog.GetStartNumber(m.syncCount))
	if !isSameStart {
		r.storeID, r.incarnation, r.index, r.syncCount = m.storeID, m.incarnation, 0, unverifiedCount
	}
	r.index = max(r.index, index)
	r.syncCount = max(r.syncCount, m.syncCount)
	return r
}

// computeUnanimousIndex returns the highest index that every voter has, or 0 if that does not suffice.
func (t *tally) computeUnanimousIndex(members *configuration) uint64 {
	if !members.allowsUnanimity() {
		return 0
	}
	index := uint64(math.MaxUint64)
	for _, replicaID := range members.replicaIDs {
		if members.isVoter(replicaID) {
			index = min(index, t.getIndex(replicaID))
		}
	}
	return index
}

// getWitnessableIndex returns what r adds to a quorum if the witnesses record its count.
func (r *response) getWitnessableIndex() uint64 {
	if r.syncCount == unverifiedCount {
		return r.safeIndex
	}
	return max(r.index, r.safeIndex)
}

// computeQuorumIndex returns the highest index that gets a quorum only with the help of the witnesses, or 0.
func (t *tally) computeQuorumIndex(members *configuration) (quorumIndex uint64) {
	for _, candidate := range t.responses {
		index := candidate.getWitnessableIndex()
		hasIndex := func(replicaID uint64) bool {
			r := t.findResponse(replicaID)
			return (r != nil) && (r.getWitnessableIndex() >= index)
		}
		if (index > quorumIndex) && members.hasQuorum(hasIndex) {
			quorumIndex = index
		}
	}
	if t.hasSafeQuorum(members, quorumIndex) {
		return 0
	}
	return quorumIndex
}

func (t *tally) hasSafeQuorum(members *configuration, index uint64) bool {
	return (index == 0) || members.hasQuorum(func(replicaID uint64) bool {
		r := t.findResponse(replicaID)
		return (r != nil) && (r.safeIndex >= index)
	})
}

// getAcknowledgedIndex returns a replica's last acknowledgement to this leader, whether or not Raft has received it.
func (g *group) getAcknowledgedIndex(replicaID uint64) uint64 {
	if !g.isTallyCurrent() || (g.leadership == nil) {
		return 0
	}
	return g.tally.getIndex(replicaID)
}

// getDecidedIndex returns the index up to which no response can affect a decision.
func (g *group) getDecidedIndex() uint64 {
	if g.tally.messageType == raftpb.MsgVoteResp {
		return 0
	}
	return g.log.HardState().Commit
}

// isTallyCurrent reports whether g still campaigns or leads in the term of its tally.
func (g *group) isTallyCurrent() bool {
	return (g.tally != nil) && g.expectsResponse(g.tally.messageType, g.tally.term)
}

// expectsResponse uses the state of the last Ready, since no request leaves before that is processed.
func (g *group) expectsResponse(messageType raftpb.MessageType, term uint64) bool {
	state := g.log.HardState()
	if (g.node == nil) || (term != state.Term) {
		return false
	}
	if messageType == raftpb.MsgAppResp {
		return g.leadership != nil
	}
	return (g.leadership == nil) && (state.Vote == g.ReplicaID)
}

// receiveResponse takes the place of step for MsgVoteResp and MsgAppResp.
func (l *eventLoop) receiveResponse(g *group, m *incomingMessage) {
	if m.isRejection {
		l.detectForgottenEntries(g, m)
		l.step(g, &m.message)
		return
	}
	if !g.expectsResponse(m.messageType, m.term) {
		// A follower answers a deposed leader with a higher term and no index.
		if m.term > g.log.HardState().Term {
			l.step(g, &m.message)
		}
		return
	}
	if !g.isTallyCurrent() {
		g.tally = &tally{messageType: m.messageType, term: m.term}
	}
	index := m.index
	if m.messageType == raftpb.MsgVoteResp {
		index = voteIndex
	}
	r := g.tally.addResponse(m, index)
	// Raft's flow control needs repeated acknowledgements too.
	if (index <= g.getDecidedIndex()) || !l.host.options.Witnesses.Exist() {
		r.safeIndex = max(r.safeIndex, index)
	}
	if (index <= r.releasedIndex) || (index <= min(r.safeIndex, l.getReleaseLimit(g))) {
		r.releasedIndex = max(r.releasedIndex, index)
		l.step(g, &m.message)
		return
	}
	l.finishTransferWithoutWitnesses(g, r)
	l.markDirty(g)
}

// receiveOwnResponse steps a message from g's log to its Raft node.
func (l *eventLoop) receiveOwnResponse(g *group, message *raftpb.Message) {
	messageType := message.GetType()
	if (messageType != raftpb.MsgVoteResp) && (messageType != raftpb.MsgAppResp) {
		l.step(g, message)
		return
	}
	h := l.host
	m := l.makeResponse(g, messageType, g.ReplicaID, message.GetTerm(), message.GetIndex())
	m.storeID, m.incarnation, m.syncCount = h.storeID, h.incarnation, h.getAnnouncedCount()
	l.receiveResponse(g, m)
}

// makeResponse returns a message that is valid until the next call. Raft retains no response.
func (l *eventLoop) makeResponse(
	g *group, messageType raftpb.MessageType, from, term, index uint64,
) *incomingMessage {
	m := &l.responseBuffer
	m.messageType, m.to, m.from, m.term, m.index = messageType, g.ReplicaID, from, term, index
	m.message.Type, m.message.To, m.message.From = &m.messageType, &m.to, &m.from
	m.message.Term, m.message.Index = &m.term, &m.index
	return m
}

// releaseResponses gives Raft the responses that have become safe, and leaves the rest to the witnesses.
// A Ready must follow.
func (l *eventLoop) releaseResponses(g *group) {
	if !g.isTallyCurrent() {
		g.tally = nil
		return
	}
	t := g.tally
	safeIndex := max(g.getDecidedIndex(), t.computeUnanimousIndex(g.configuration))
	for _, r := range t.responses {
		if r.replicaID == g.ReplicaID {
			r.syncCount = l.host.getAnnouncedCount()
		}
		r.safeIndex = max(r.safeIndex, min(r.index, safeIndex))
	}
	l.advanceTermStart(g)
	for _, r := range t.responses {
		index := min(r.safeIndex, l.getReleaseLimit(g))
		if index > r.releasedIndex {
			r.releasedIndex = index
			// Raft refuses only a removed replica's response.
			_ = g.node.Step(&l.makeResponse(g, t.messageType, r.replicaID, t.term, index).message)
		}
	}
	if t.hasSafeQuorum(g.configuration, t.quorumIndex) {
		t.quorumIndex = t.computeQuorumIndex(g.configuration)
		t.quorumTime = l.wakeTime
	}
	if t.quorumIndex > 0 {
		l.awaitWitnesses(g)
	}
}

// finishTransferWithoutWitnesses lets a leader that is cut off from the witnesses hand over to a voter that has its
// whole log. Raft would wait for that voter's acknowledgement.
func (l *eventLoop) finishTransferWithoutWitnesses(g *group, r *response) {
	if (g.leadership == nil) || !g.leadership.isTransferring || !l.witnessRequests.isStalled(l.wakeTime) {
		return
	}
	if (r.index == g.log.GetLastIndex()) && (g.node.BasicStatus().LeadTransferee == r.replicaID) {
		l.sendMessage(g, &raftpb.Message{
			Type: raftpb.MsgTimeoutNow.Enum(), From: &g.ReplicaID, To: &r.replicaID, Term: &g.tally.term,
		})
	}
}
