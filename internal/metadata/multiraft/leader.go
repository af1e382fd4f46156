package multiraft

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// responseTimeoutTicks without a response make a replica unhealthy.
	responseTimeoutTicks = 3 * ticksPerRaftTick
	// handOverGraceTicks is how long a host refuses leadership after HandOverAll.
	handOverGraceTicks = 100
	// transferPauseTicks follow a failed transfer, during which proposals were refused.
	transferPauseTicks = 20
)

// leadership is the event loop's state of one term as leader.
type leadership struct {
	term      uint64
	startTick int64
	// firstIndex is the term's empty entry; isEstablished is set once it is applied.
	firstIndex    uint64
	isEstablished bool
	startState    termStartState

	responseTicks     map[uint64]int64
	sendsEmptyAppends bool
	// tickedIndex and announcedIndex are the dispatched index at the last tick and at the last heartbeat.
	tickedIndex, announcedIndex uint64
	noQuorumTicks               int
	// progressTick is the last tick at which the dispatched index had advanced.
	progressTick int64
	// stalledTicks counts the consecutive ticks with entries in progress, and none dispatched.
	stalledTicks int
	// appendCommitIndex is the commit index that appends have carried since appendCommitTime.
	appendCommitIndex uint64
	appendCommitTime  time.Time

	// A replica has caught up if it has caughtUpIndex, which was committed one or two Raft ticks ago.
	caughtUpIndex, nextCaughtUpIndex uint64
	healthyVoterIDs                  []uint64

	// snapshotBytes holds what has been sent of the last snapshot for each replica.
	snapshotBytes map[uint64]*atomic.Int64

	// conflictBarrierIndex is the entry that confirmHistory waits for, or 0.
	conflictBarrierIndex uint64

	isChangingConfiguration bool
	isTransferring          bool
	transferTick            int64 // when the last transfer began
}

func (l *eventLoop) startLeadership(g *group, term uint64) {
	firstIndex := g.log.GetLastIndex()
	for ; ; firstIndex-- {
		previousTerm, err := g.log.Term(firstIndex - 1)
		if err != nil || previousTerm != term {
			break
		}
	}
	g.leadership = &leadership{
		term: term, firstIndex: firstIndex, caughtUpIndex: firstIndex, nextCaughtUpIndex: firstIndex,
		responseTicks: map[uint64]int64{}, snapshotBytes: map[uint64]*atomic.Int64{}, transferTick: neverTick,
		startTick: l.tickCount,
	}
	g.readIndex.Store(firstIndex)
	l.host.metrics.elections.Inc()
}

func (l *eventLoop) tickLeader(g *group, havePeersChanged bool) {
	leader := g.leadership
	if l.hasLiveQuorum(g) {
		leader.noQuorumTicks = 0
	} else {
		leader.noQuorumTicks++
		if leader.noQuorumTicks > quorumTimeoutTicks {
			l.stepDown(g)
			return
		}
	}
	// A group that stopped advancing gets a heartbeat now: it announces the commit
	// index, and its responses reveal lost appends.
	needsAnnouncement := leader.announcedIndex < g.dispatchedIndex && !g.mayFollowersLag()
	needsHeartbeat := g.dispatchedIndex == leader.tickedIndex &&
		(needsAnnouncement || g.dispatchedIndex < g.log.GetLastIndex())
	if g.dispatchedIndex > leader.tickedIndex {
		leader.progressTick = l.tickCount
	}
	leader.stalledTicks++
	if (g.dispatchedIndex > leader.tickedIndex) || (g.dispatchedIndex == g.log.GetLastIndex()) {
		leader.stalledTicks = 0
	}
	leader.tickedIndex = g.dispatchedIndex
	if havePeersChanged {
		for _, replicaID := range g.configuration.replicaIDs {
			p := l.peers[getNodeID(replicaID)]
			if p != nil && p.hasChanged {
				g.node.ReportUnreachable(replicaID)
				needsHeartbeat = true
			}
		}
	}
	if needsHeartbeat {
		l.stepLocal(g, raftpb.MsgBeat)
	}
	isRaftTick := l.tickCount%ticksPerRaftTick == 0
	if needsHeartbeat || isRaftTick {
		leader.announcedIndex = g.dispatchedIndex
	}
	if leader.isTransferring && l.tickCount-leader.transferTick > transferTimeoutTicks {
		leader.isTransferring = false
		g.node.TransferLeader(g.ReplicaID) // A transfer to the leader itself aborts the pending one.
	}
	if isRaftTick {
		leader.caughtUpIndex = leader.nextCaughtUpIndex
		leader.nextCaughtUpIndex = max(g.dispatchedIndex, leader.firstIndex)
	}
	if (isRaftTick || havePeersChanged || needsHeartbeat) && l.updateHealth(g) {
		l.publishView(g)
	}
	if g.isInMinority.Load() {
		l.resignLeadership(g)
		return
	}
	switch {
	case l.refusesLeadership():
		l.transferLeadership(g, g.configuration.isVoter)
	case l.lacksLease():
		l.transferLeadership(g, l.isOnLeaseHolder)
	case l.isOnDegradedHost(g.ReplicaID):
		l.transferLeadership(g, l.isPreferableLeader)
	}
	l.handOverIfPaused(g)
	l.advanceMembership(g)
	l.proposeComparison(g)
}

func (l *eventLoop) stepDown(g *group) {
	// The first check clears the followers' activity, so the second one steps down.
	l.stepLocal(g, raftpb.MsgCheckQuorum)
	l.stepLocal(g, raftpb.MsgCheckQuorum)
}

func (l *eventLoop) isReplicaResponsive(g *group, replicaID uint64) bool {
	responseTick, hasResponded := g.leadership.responseTicks[replicaID]
	return hasResponded && l.tickCount-responseTick <= responseTimeoutTicks && l.isReplicaLive(g, replicaID)
}

// listHealthyReplicas returns the leader and the replicas that respond and have caught up.
func (l *eventLoop) listHealthyReplicas(g *group) (replicaIDs []uint64) {
	g.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		hasCaughtUp := max(progress.Match, g.getAcknowledgedIndex(replicaID)) >= g.leadership.caughtUpIndex
		if (replicaID == g.ReplicaID) || (l.isReplicaResponsive(g, replicaID) && hasCaughtUp) {
			replicaIDs = append(replicaIDs, replicaID)
		}
	})
	return replicaIDs
}

// updateHealth recomputes the healthy voters and reports whether they changed.
func (l *eventLoop) updateHealth(g *group) bool {
	previous := g.leadership.healthyVoterIDs
	g.leadership.healthyVoterIDs = slices.DeleteFunc(l.listHealthyReplicas(g), func(replicaID uint64) bool {
		return !g.configuration.isVoter(replicaID)
	})
	return !slices.Equal(previous, g.leadership.healthyVoterIDs)
}

// refusesLeadership reports whether the disk hangs or HandOverAll is in effect.
func (l *eventLoop) refusesLeadership() bool {
	return l.isLogHung() || l.isDatabaseStalled() || (l.tickCount < l.handOverEndTick)
}

// hasVotingQuorum reports whether a quorum is expected to sync its votes. Without one, a transfer would depose
// a leader that can still serve reads, and elect no other.
func (l *eventLoop) hasVotingQuorum(g *group) bool {
	return g.configuration.hasQuorum(func(replicaID uint64) bool {
		if replicaID == g.ReplicaID {
			return !l.isLogSlow()
		}
		if !l.isReplicaLive(g, replicaID) {
			return false
		}
		// A full disk syncs until its log's last block is used up, so its commits do not predict its vote.
		contact := l.peers[getNodeID(replicaID)].contact
		mayHang := (contact.spaceFlags&flagIsFull != 0) && l.isLogHung()
		return !contact.refusesLeadership && !mayHang
	})
}

// listSuccessors returns the healthy, eligible voters whose hosts accept leadership, if one of them can be elected.
func (l *eventLoop) listSuccessors(g *group, isEligible func(replicaID uint64) bool) []uint64 {
	if !l.hasVotingQuorum(g) {
		return nil
	}
	return slices.DeleteFunc(l.listHealthyReplicas(g), func(replicaID uint64) bool {
		return replicaID == g.ReplicaID || !slices.Contains(g.configuration.voters, replicaID) ||
			!isEligible(replicaID) || g.exchange.received[replicaID].isInMinority ||
			l.peers[getNodeID(replicaID)].contact.refusesLeadership ||
			(l.needsLeaseHolder(g) && !l.isOnLeaseHolder(replicaID))
	})
}

func (l *eventLoop) transferLeadership(g *group, isEligible func(replicaID uint64) bool) {
	leader := g.leadership
	if leader == nil || l.tickCount-leader.transferTick <= transferTimeoutTicks+transferPauseTicks {
		return
	}
	// The status also covers a step-down that the next Ready will report.
	successors := l.listSuccessors(g, isEligible)
	if len(successors) == 0 || g.node.BasicStatus().RaftState != raft.StateLeader {
		return
	}
	if l.isLogHung() && (leader.progressTick < l.tickCount) {
		// A peer reports a hung disk only after diskTimeoutTicks. A commit proves that a quorum still syncs.
		if g.dispatchedIndex == g.log.GetLastIndex() {
			l.step(g, &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &g.ReplicaID, Entries: []*raftpb.Entry{{}}})
		}
		return
	}
	leader.isTransferring = true
	leader.transferTick = l.tickCount
	l.holdRedirects(g, transferTimeoutTicks)
	// The IDs of a host's led groups have a common stride, so a choice by ID would give them all to one successor.
	g.node.TransferLeader(successors[rand.IntN(len(successors))])
	l.markDirty(g)
}

// TransferLeadership asks the local leader of a group to hand over to the voter on
// nodeID. It never blocks, and does nothing unless that voter is healthy, and its host is not catching up, degraded,
// slow or fuller than this one. If nodeID is degraded and this host is slow, any other such voter may take over.
func (h *Host) TransferLeadership(groupID protocol.GroupID, nodeID protocol.NodeID) {
	h.postToGroup(groupID, func(g *group) {
		allowsSubstitute := h.options.IsDegraded(nodeID) && h.options.IsSlow(getNodeID(g.ReplicaID))
		h.loop.transferLeadership(g, func(replicaID uint64) bool {
			return (allowsSubstitute || (getNodeID(replicaID) == nodeID)) && h.loop.isPreferableLeader(replicaID)
		})
	})
}

// HandOverAll transfers every leadership that has a healthy successor, and returns
// when none is left or ctx ends. The host refuses leadership for five more seconds.
func (h *Host) HandOverAll(ctx context.Context) {
	for {
		isHandingOver := false
		err := h.runInLoop(func() error {
			l := h.loop
			l.handOverEndTick = l.tickCount + handOverGraceTicks
			for _, g := range *h.groups.Load() {
				if g.leadership != nil && len(l.listSuccessors(g, g.configuration.isVoter)) > 0 {
					isHandingOver = true
					l.transferLeadership(g, g.configuration.isVoter)
				}
				isHandingOver = isHandingOver || g.redirects.isHolding
			}
			return nil
		})
		if err != nil || !isHandingOver {
			return
		}
		if async.Sleep(ctx, tickInterval/5) != nil {
			return
		}
	}
}
