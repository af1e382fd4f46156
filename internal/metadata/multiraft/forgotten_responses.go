package multiraft

// A rollback that undoes only unanimous decisions passes its verification. The replica then has forgotten terms and
// entries that its peers still attribute to it. This file keeps Raft from relying on those.

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
)

// grantedVote identifies the process that has received a replica's vote.
type grantedVote struct{ term, candidateIncarnation uint64 }

// stepVoteRequest remembers the process that gets the vote, unless an earlier request has got it.
func (l *eventLoop) stepVoteRequest(g *group, m *incomingMessage) {
	hasVote := func() bool {
		status := g.node.BasicStatus()
		return (status.GetTerm() == m.term) && (status.GetVote() == m.from)
	}
	hadVote := hasVote()
	l.step(g, &m.message)
	if !hadVote && hasVote() {
		g.grantedVote = grantedVote{term: m.term, candidateIncarnation: m.incarnation}
	}
}

// addressVote names the process that a granted vote is for, in the context that Raft does not use there.
func (g *group) addressVote(message *raftpb.Message) {
	if (message.GetType() == raftpb.MsgVoteResp) && !message.GetReject() && (message.GetTerm() == g.grantedVote.term) {
		message.Context = codec.AppendUints(nil, g.grantedVote.candidateIncarnation)
	}
}

// rejectForeignVote turns a vote for another process into a rejection. Raft grants a replica's request again, but that
// replica may have led the term before a rollback.
func (l *eventLoop) rejectForeignVote(m *incomingMessage) {
	h := l.host
	if h.options.Witnesses.Exist() && !bytes.Equal(m.message.Context, codec.AppendUints(nil, h.incarnation)) {
		m.isRejection = true
	}
}

// detectForgottenEntries ends the leadership if m rejects an entry that its sender acknowledged before a restart. Raft
// never lowers a replica's progress within a term, so it could not repair that log.
func (l *eventLoop) detectForgottenEntries(g *group, m *incomingMessage) {
	if (m.messageType != raftpb.MsgAppResp) || !g.expectsResponse(m.messageType, m.term) || !g.isTallyCurrent() {
		return
	}
	r := g.tally.findResponse(m.from)
	if (r != nil) && (m.index <= r.releasedIndex) && ((m.incarnation != r.incarnation) || (m.index > r.index)) {
		l.host.options.Logger.Warn("a peer has lost entries that it had acknowledged; a new term restores them",
			"group_id", g.GroupID, "peer_node_id", getNodeID(m.from))
		l.stepDown(g)
	}
}

// noteAcknowledgement remembers how much of the leader's log this process has compared with its own.
func (g *group) noteAcknowledgement(message *raftpb.Message) {
	if (message.GetType() != raftpb.MsgAppResp) || message.GetReject() || (message.GetTerm() < g.acknowledged.term) {
		return
	}
	if message.GetTerm() > g.acknowledged.term {
		g.acknowledged = logPosition{term: message.GetTerm()}
	}
	g.acknowledged.index = max(g.acknowledged.index, message.GetIndex())
}

// limitHeartbeatCommit keeps a heartbeat from committing entries that only an earlier process has acknowledged. Raft
// does not compare them, and after a rollback the log may lack them or hold others.
func (g *group) limitHeartbeatCommit(m *incomingMessage) {
	if m.term == g.acknowledged.term {
		m.commit = min(m.commit, g.acknowledged.index)
	} else {
		m.commit = 0
	}
}
