package multiraft

import (
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// campaignStaggerTicks separates the campaigns of a group's candidates.
	campaignStaggerTicks = 2
	// campaignRetryTicks is the least time that an election gets to complete. It doubles with each attempt.
	campaignRetryTicks  = 4
	maxCampaignDoubling = 3
	// writesPerVote covers a voter's log write in progress, the write of its vote, and a slower disk than this host's.
	writesPerVote = 3
	// quickTermCount consecutive terms without a leader are attributed to split votes and lost messages. After more,
	// a voter's disk may be slow, and the wait for the votes doubles with each term, up to 51 s.
	quickTermCount      = 2
	maxVoteWaitDoubling = 8
)

// electionState schedules the campaigns of a replica that knows no leader. Raft's
// own election timeout is only the fallback.
type electionState struct {
	// delayTicks, plus the stagger for the replica's rank, must pass before the next campaign.
	delayTicks, elapsedTicks int
	attemptCount             int
	formerLeaderID           uint64
	// termCount is the number of terms entered since a leader was last known.
	termCount int
	// voteWaitTicks must pass after the replica's own vote is synced, before any election timer runs.
	voteWaitTicks int
	// unansweredRequests holds the replica's MsgVote messages of the current term that have no response.
	unansweredRequests []*raftpb.Message
	// isPreferred skips the stagger.
	isPreferred bool
}

// resetElection gives a starting replica time to receive from a leader. One that
// voted for itself probably was the leader, and campaigns as soon as it can.
func (g *group) resetElection() {
	g.election = electionState{delayTicks: campaignRetryTicks}
	if g.log.HardState().Vote == g.ReplicaID || len(g.configuration.replicaIDs) == 1 {
		g.election = electionState{isPreferred: true}
	}
}

// Campaign makes the local replica the first candidate of a group that has no
// leader. It never blocks.
func (h *Host) Campaign(groupID protocol.GroupID) {
	h.postToGroup(groupID, func(g *group) {
		if g.leaderID == raft.None && h.nodeID.Load() != 0 && !g.election.isPreferred {
			g.election = electionState{isPreferred: true}
			h.loop.tickFollower(g)
		} else if g.leaderID == raft.None {
			g.election.isPreferred = true
			g.election.delayTicks = min(g.election.delayTicks, campaignRetryTicks)
		}
	})
}

// updateRole follows a change of Raft's state, leader, term or vote.
func (l *eventLoop) updateRole(g *group) {
	status := g.node.BasicStatus()
	term := g.log.HardState().Term
	// A configuration change in the same Ready may already have ended the leadership.
	isLeader := status.RaftState == raft.StateLeader
	if g.leadership != nil && (!isLeader || g.leadership.term != term) {
		g.leadership = nil
		l.abandonProposals(g, len(g.proposals), "this server lost the leadership")
	}
	if isLeader && g.leadership == nil {
		l.startLeadership(g, term)
	}
	if status.Lead != raft.None {
		g.election = electionState{formerLeaderID: status.Lead}
	} else {
		view := g.view.Load()
		if term != view.term {
			// An election is under way, which a campaign would interrupt.
			g.election.elapsedTicks = 0
			g.election.delayTicks = max(g.election.delayTicks, campaignRetryTicks)
			l.startVoteWait(g)
			l.holdRedirects(g, campaignRetryTicks)
		}
	}
	hasLeaderChanged := g.leaderID != status.Lead
	g.leaderID = status.Lead
	l.publishView(g)
	if hasLeaderChanged && (status.Lead != raft.None) {
		l.releaseRedirects(g)
	}
	if hasLeaderChanged && isLeader {
		l.host.options.OnElection(g.GroupID)
	}
	if hasLeaderChanged && !isLeader {
		l.host.reads.abandonGroup(g)
	}
}

// startVoteWait gives the voters of a new term the time to sync their votes.
func (l *eventLoop) startVoteWait(g *group) {
	election := &g.election
	election.termCount++
	election.unansweredRequests = nil
	election.voteWaitTicks = writesPerVote * l.estimateWriteTicks()
	if election.termCount > quickTermCount {
		election.voteWaitTicks += campaignRetryTicks << min(election.termCount-quickTermCount, maxVoteWaitDoubling)
	}
}

// tickVoteWait ends the wait early if a replica has failed or returned, since the election may then need a new start.
func (l *eventLoop) tickVoteWait(g *group) {
	hasChanged := func(replicaID uint64) bool {
		p := l.peers[getNodeID(replicaID)]
		return (p != nil) && p.hasChanged
	}
	if slices.ContainsFunc(g.configuration.replicaIDs, hasChanged) {
		g.election.voteWaitTicks = 0
	} else if !l.hasUnsyncedRecords(g) {
		g.election.voteWaitTicks = max(g.election.voteWaitTicks-1, 0)
		l.tickCandidate(g)
	}
}

// tickCandidate keeps a candidate from waiting for votes that cannot arrive. It repeats the requests that may have
// been lost, and ends the wait once every live voter has answered.
func (l *eventLoop) tickCandidate(g *group) {
	if (g.election.voteWaitTicks == 0) || (g.node.BasicStatus().RaftState != raft.StateCandidate) {
		return
	}
	expectsResponse := false
	for _, request := range g.election.unansweredRequests {
		if !l.isReplicaLive(g, request.GetTo()) {
			continue
		}
		expectsResponse = true
		if l.tickCount%ticksPerRaftTick == 0 {
			l.sendVoteRequest(g, request)
		}
	}
	if !expectsResponse {
		g.election.voteWaitTicks = 0
	}
}

// sendVoteRequest waits for the log, since a candidate that won before its term was durable could lead that term twice.
func (l *eventLoop) sendVoteRequest(g *group, request *raftpb.Message) {
	l.runAfterSync(g.log.RequiredCount(), syncWaiter{group: g, node: g.node, messages: []*raftpb.Message{request}})
}

func (g *group) recordVoteResponse(m *incomingMessage) {
	isAnswered := func(request *raftpb.Message) bool {
		return (request.GetTo() == m.from) && (request.GetTerm() == m.term)
	}
	g.election.unansweredRequests = slices.DeleteFunc(g.election.unansweredRequests, isAnswered)
}

func (l *eventLoop) hasUnsyncedRecords(g *group) bool {
	return g.log.RequiredCount() > l.log.SyncCount()
}

// isAwaitingVotes reports whether a campaign of g would interrupt an election that only waits for disks or witnesses.
func (l *eventLoop) isAwaitingVotes(g *group) bool {
	hasHeldQuorum := g.isTallyCurrent() && (g.tally.quorumIndex > 0)
	return (g.leaderID == raft.None) && (l.hasUnsyncedRecords(g) || (g.election.voteWaitTicks > 0) || hasHeldQuorum)
}

func (l *eventLoop) tickFollower(g *group) {
	if g.leaderID != raft.None {
		if !l.hasLeaderFailed(g) {
			return
		}
		l.forgetLeader(g)
	}
	l.tickVoteWait(g)
	if !g.configuration.isVoter(g.ReplicaID) || l.isAwaitingVotes(g) || !l.hasLiveQuorum(g) || l.refusesLeadership() {
		return
	}
	g.election.elapsedTicks++
	if g.election.elapsedTicks > g.election.delayTicks+campaignStaggerTicks*l.computeCandidateRank(g) {
		l.campaign(g)
	}
}

// hasLeaderFailed is called once per tick. A leader that was never live gets a few
// ticks, because its first append can precede the first exchange of heartbeats.
func (l *eventLoop) hasLeaderFailed(g *group) bool {
	p := l.getPeer(getNodeID(g.leaderID))
	if p.isLive {
		g.silentLeaderTicks = 0
		return p.contact.incarnation != g.leaderIncarnation
	}
	g.silentLeaderTicks++
	return p.hasChanged || g.silentLeaderTicks > campaignRetryTicks
}

// noteLeaderIncarnation lets hasLeaderFailed distinguish a leader that restarted after its election from one that
// was elected after its restart.
func (g *group) noteLeaderIncarnation(m *incomingMessage) {
	if m.term >= g.log.HardState().Term {
		g.leaderIncarnation = m.incarnation
	}
}

// forgetLeader lets g grant pre-votes at once. A live leader's next message undoes it.
func (l *eventLoop) forgetLeader(g *group) {
	l.step(g, &raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
}

// computeCandidateRank orders the live voters. The order rotates with the group
// ID, which spreads a failed host's groups over the survivors.
func (l *eventLoop) computeCandidateRank(g *group) int {
	if l.yieldsToLeaseHolder(g) {
		return len(g.configuration.voters)
	}
	if g.election.isPreferred {
		return 0
	}
	candidates := slices.DeleteFunc(slices.Clone(g.configuration.voters), func(replicaID uint64) bool {
		return replicaID != g.ReplicaID && (replicaID == g.election.formerLeaderID || !l.isReplicaLive(g, replicaID))
	})
	position := slices.Index(candidates, g.ReplicaID)
	if position < 0 {
		return len(candidates)
	}
	return (position + int(uint32(g.GroupID)%uint32(len(candidates)))) % len(candidates)
}

func (l *eventLoop) campaign(g *group) {
	delayTicks := campaignRetryTicks << min(g.election.attemptCount, maxCampaignDoubling)
	g.election.delayTicks = delayTicks + rand.IntN(delayTicks/2)
	g.election.elapsedTicks = 0
	g.election.attemptCount++
	_ = g.node.Campaign() // It cannot fail.
	l.markDirty(g)
}

// pendingTakeover is a MsgTimeoutNow that Raft has not received yet.
type pendingTakeover struct {
	message *raftpb.Message // nil if there is none
	tick    int64
}

// startTakeover steps a pending MsgTimeoutNow once all committed configuration changes are applied. Until then Raft
// would ignore the message, and the leader would refuse proposals for transferTimeoutTicks.
func (l *eventLoop) startTakeover(g *group) {
	if g.takeover.message == nil || g.isDirty || g.dispatchedIndex < g.log.HardState().Commit {
		return
	}
	if slices.ContainsFunc(g.applyTasks, func(task *applyTask) bool { return task.hasConfigurationChange }) {
		return
	}
	if l.tickCount-g.takeover.tick <= transferTimeoutTicks {
		l.step(g, g.takeover.message)
	}
	g.takeover = pendingTakeover{}
}

// receiveVoteRequest steps a vote or pre-vote request, unless the replica awaits its first snapshot.
func (l *eventLoop) receiveVoteRequest(g *group, m *incomingMessage) {
	if !g.configuration.isInitialized() {
		return
	}
	candidateTerm := m.term
	if m.messageType == raftpb.MsgPreVote {
		candidateTerm-- // A pre-vote names the term that the candidate would enter.
	}
	if candidateTerm > g.log.HardState().Term {
		// The leader steps down when it hears of that term, but Raft would ignore candidates for an election timeout.
		l.forgetLeader(g)
	}
	if m.messageType == raftpb.MsgPreVote {
		l.receivePreVote(g, m)
	} else {
		l.stepVoteRequest(g, m)
	}
}

// receivePreVote steps a pre-vote request, and shortens the election where Raft would wait for a timeout.
func (l *eventLoop) receivePreVote(g *group, m *incomingMessage) {
	if g.leadership != nil {
		l.step(g, &m.message)
		l.stepLocal(g, raftpb.MsgBeat) // The candidate may only have missed a heartbeat.
		return
	}
	isLeaderless := g.leaderID == raft.None
	if !isLeaderless && m.term > g.log.HardState().Term {
		// The candidate's timeout can end a tick or two before this host's.
		p := l.peers[getNodeID(g.leaderID)]
		if m.from == g.leaderID || p == nil || l.hasTimedOut(p.nodeID, l.tickCount-p.contact.liveTick+3) {
			l.forgetLeader(g)
			isLeaderless = true
		}
	}
	l.step(g, &m.message)
	if !isLeaderless || g.election.attemptCount > 0 {
		return
	}
	lastIndex := g.log.GetLastIndex()
	lastTerm, _ := g.log.Term(lastIndex) // The last index always has a term.
	if lastTerm < m.logTerm || (lastTerm == m.logTerm && lastIndex <= m.index) {
		g.election.elapsedTicks = 0
		g.election.delayTicks = max(g.election.delayTicks, campaignRetryTicks)
	} else if g.election.delayTicks == 0 && len(g.configuration.voters) <= 3 && g.configuration.isVoter(g.ReplicaID) &&
		!l.refusesLeadership() {
		// The candidate's log is too short. With more voters, several would campaign here and split the vote.
		l.campaign(g)
	}
}
