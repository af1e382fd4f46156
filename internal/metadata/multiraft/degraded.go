package multiraft

// A host that Options.IsDegraded names hands over its leaderships, and no quorum waits for its vote. That is only a
// preference, and affects no safety rule: it still votes, campaigns, and leads a group without another healthy voter.

func (l *eventLoop) isOnDegradedHost(replicaID uint64) bool {
	return l.host.options.IsDegraded(getNodeID(replicaID))
}

// isPreferableLeader reports whether a transfer that is optional may choose replicaID, which is on a peer.
func (l *eventLoop) isPreferableLeader(replicaID uint64) bool {
	return !l.peers[getNodeID(replicaID)].contact.isCatchingUp && !l.isOnDegradedHost(replicaID) &&
		!l.host.options.IsSlow(getNodeID(replicaID)) && !l.isFullerThanHost(replicaID)
}
