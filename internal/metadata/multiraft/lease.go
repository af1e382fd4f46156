package multiraft

// A host without its lease answers no client, so it leaves the leadership to voters that have theirs. That is only a
// preference, and affects no safety rule: a group in which no voter has a lease still elects a leader, since the
// remedies need one.

import (
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// leaseGraceTicks covers the first renewal after a start or a pause, which a transfer would not beat.
const leaseGraceTicks = 10

// pollLease is called once per tick.
func (l *eventLoop) pollLease() {
	if l.host.options.HasLease() || (l.host.options.GetRevision() < protocol.Revision4) {
		l.leaseTick = l.tickCount
	}
}

func (l *eventLoop) lacksLease() bool { return l.tickCount-l.leaseTick > leaseGraceTicks }

// isOnLeaseHolder reports whether replicaID is on a live peer that has its lease.
func (l *eventLoop) isOnLeaseHolder(replicaID uint64) bool {
	p := l.peers[getNodeID(replicaID)]
	return (p != nil) && p.isLive && !p.contact.lacksLease
}

// needsLeaseHolder reports whether g serves as a leader here, and so must not move to a host without a lease.
func (l *eventLoop) needsLeaseHolder(g *group) bool {
	return !l.lacksLease() && !l.refusesLeadership() && !g.isInMinority.Load()
}

// yieldsToLeaseHolder reports whether this host lacks its lease, and another voter of g has one.
func (l *eventLoop) yieldsToLeaseHolder(g *group) bool {
	return l.lacksLease() && slices.ContainsFunc(g.configuration.voters, l.isOnLeaseHolder)
}
