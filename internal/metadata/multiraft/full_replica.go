package multiraft

// A group grows while a quorum of its voters has space. Its other replicas stop following it before their disks have
// no free byte, since such a host could no longer compact, install a snapshot or remove a replica.
// See docs/internals/formats/raft.md#full-disks.

import (
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// healthGraceTicks is how long a new leader waits for its followers' responses before it needs a full replica.
const healthGraceTicks = 2 * ticksPerRaftTick

// spaceLevel orders hosts by their lack of space.
type spaceLevel int

const (
	spaceLevelFree spaceLevel = iota
	spaceLevelFull
	spaceLevelExhausted
)

func computeSpaceLevel(flags byte) spaceLevel {
	switch {
	case flags&flagIsExhausted != 0:
		return spaceLevelExhausted
	case flags&flagIsFull != 0:
		return spaceLevelFull
	}
	return spaceLevelFree
}

// getSpaceFlags returns the flags that describe this host's disk to its peers.
func (l *eventLoop) getSpaceFlags() (flags byte) {
	space := l.host.GetSpace()
	if !space.IsFull() {
		return 0
	}
	flags = flagIsFull
	if space.isExhausted {
		flags |= flagIsExhausted
	}
	if space.needsCompaction {
		flags |= flagNeedsCompaction
	}
	return flags
}

func (l *eventLoop) getOwnSpaceLevel() spaceLevel { return computeSpaceLevel(l.getSpaceFlags()) }

// isBelowSpaceLevel reports whether replicaID is on a live peer with a working disk and a lower level.
func (l *eventLoop) isBelowSpaceLevel(replicaID uint64, level spaceLevel) bool {
	p := l.peers[getNodeID(replicaID)]
	return (p != nil) && p.isLive && !p.contact.refusesLeadership && (computeSpaceLevel(p.contact.spaceFlags) < level)
}

// hasQuorumBelow reports whether other replicas with a lower level can commit without g.
// The control group is small, and the remedies for a full disk need it, so it always follows.
func (l *eventLoop) hasQuorumBelow(g *group, level spaceLevel) bool {
	isNeeded := g.isNeededByLeader && (g.leadership == nil)
	if isNeeded || (g.GroupID == protocol.ControlGroupID) {
		return false
	}
	return g.configuration.hasQuorum(func(replicaID uint64) bool {
		return (replicaID != g.ReplicaID) && l.isBelowSpaceLevel(replicaID, level)
	})
}

// needsFullReplica reports whether g leads, followerID is on a full host, and the healthy voters with a lower level
// are no quorum. The follower cannot tell: a live host may have lost its replica, or be cut off from the leader.
func (l *eventLoop) needsFullReplica(g *group, followerID uint64) bool {
	level := computeSpaceLevel(l.getPeer(getNodeID(followerID)).contact.spaceFlags)
	if (level == spaceLevelFree) || (g.leadership == nil) || (l.tickCount-g.leadership.startTick < healthGraceTicks) {
		return false
	}
	return !g.configuration.hasQuorum(func(replicaID uint64) bool {
		if replicaID == g.ReplicaID {
			return (l.getOwnSpaceLevel() < level) && !l.isLogHung()
		}
		return slices.Contains(g.leadership.healthyVoterIDs, replicaID) && l.isBelowSpaceLevel(replicaID, level)
	})
}

// noteHeartbeat records the leader's needsFullReplica, which a heartbeat carries in its otherwise unused Reject field.
func (g *group) noteHeartbeat(m *incomingMessage) {
	if m.term >= g.log.HardState().Term {
		g.isNeededByLeader = m.isRejection
	}
}

// isPausedForSpace reports whether g should neither lead nor log new entries. The levels are strictly ordered, so
// the replicas that are not paused include a quorum.
func (l *eventLoop) isPausedForSpace(g *group) bool {
	return l.host.GetSpace().IsSlackLow && l.hasQuorumBelow(g, l.getOwnSpaceLevel())
}

// dropsAppend reports whether a paused replica ignores m, as if the network had lost it.
// Raft stores nothing of an append below the commit index, and its answer tells the leader of an installed snapshot.
func (l *eventLoop) dropsAppend(g *group, m *incomingMessage) bool {
	return (len(m.message.Entries) > 0) && (m.index >= g.log.HardState().Commit) && l.isPausedForSpace(g)
}

// handOverIfPaused transfers g's leadership to a voter with more space, if g should stop logging.
func (l *eventLoop) handOverIfPaused(g *group) {
	if l.isPausedForSpace(g) {
		level := l.getOwnSpaceLevel()
		l.transferLeadership(g, func(replicaID uint64) bool { return l.isBelowSpaceLevel(replicaID, level) })
	}
}

// isFullerThanHost reports whether the peer of replicaID has a higher level than this host.
func (l *eventLoop) isFullerThanHost(replicaID uint64) bool {
	p := l.peers[getNodeID(replicaID)]
	return (p != nil) && (computeSpaceLevel(p.contact.spaceFlags) > l.getOwnSpaceLevel())
}
