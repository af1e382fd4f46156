package rangeguard

import (
	"cmp"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

var errLostSession = protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
	"the key was overwritten within the last hour, and an eviction or a restart of the metadata servers "+
		"may have lost which version this reader opened; %s", restartAdvice)

var errRecoveredSession = protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
	"a recovery of the key's shard within the last hour may have lost the version that this reader opened; %s",
	restartAdvice)

// lossCheck decides whether a reader may have had a session with other content, which the replicas have lost.
type lossCheck struct {
	guard *Guard
	// object is the key's current version, or nil if it was deleted since the request found current.
	object *protocol.Object
	// current has the content that the request opens or reads. stored is the table's session, or the zero value.
	current, stored Session
	// peerLostUnixMs is the latest time at which another replica may have lost the session.
	peerLostUnixMs int64
	comparesParts  bool
}

// getRecoveryUnixMs returns Recovery.unix_ms of the shard. A recovery may lose versions and sessions of any key without
// a trace, so this time is part of the ID of each session, and ends all earlier ones.
func (g *Guard) getRecoveryUnixMs(shardID protocol.ShardID) int64 {
	return g.getView().Group(shardID).GetRecovery().GetUnixMs()
}

// isRecentlyRecovered reports whether the shard of session was recovered within IdleTimeout.
func (g *Guard) isRecentlyRecovered(session Session) bool {
	return g.isRecent(g.getRecoveryUnixMs(protocol.ShardID(session.ShardID)))
}

// mayHaveOpenedBeforeRecovery reports whether a recovery may have ended a session that stored has not replaced.
func (c lossCheck) mayHaveOpenedBeforeRecovery() bool {
	return (c.stored.Version == 0) && c.guard.isRecentlyRecovered(c.current)
}

// findLoss reports whether a later session than stored may have been lost while the key existed.
// The last request of such a session followed oldestUnixMs.
func (c lossCheck) findLoss() (oldestUnixMs int64, mayBeLost bool) {
	g := c.guard
	createdUnixMs := cmp.Or(c.object.GetFirstVersionUnixMs(), c.object.GetModifiedUnixMs())
	oldestUnixMs = g.options.ReadTime().Add(-IdleTimeout).UnixMilli()
	if c.stored.ID != 0 {
		// The reader has opened no later version before its last request in stored.
		remainingSeconds := int64(c.stored.ExpirySeconds) - int64(g.getTable().GetSeconds())
		oldestUnixMs += (remainingSeconds - 1) * 1000
	}
	lostUnixMs := max(c.peerLostUnixMs, g.getLossUnixMs(protocol.ShardID(c.current.ShardID), c.current.ID))
	return oldestUnixMs, lostUnixMs >= max(oldestUnixMs, createdUnixMs)
}

// mayHaveLostOtherContent reports whether a lost session may have held other content than the current version.
func (c lossCheck) mayHaveLostOtherContent() bool {
	if c.stored.Version >= c.current.Version {
		return false
	}
	if c.mayHaveOpenedBeforeRecovery() {
		return true
	}
	oldestUnixMs, mayBeLost := c.findLoss()
	if c.object == nil {
		return mayBeLost
	}
	// No row records a change of only the part boundaries.
	mayHaveOtherParts := c.comparesParts && (c.object.FirstVersionUnixMs != 0) &&
		(c.object.ModifiedUnixMs > oldestUnixMs)
	return mayBeLost && ((c.object.ContentChangedUnixMs > oldestUnixMs) || mayHaveOtherParts)
}

// mayHaveLostLargeContent is mayHaveLostOtherContent for a whole GET. A key that has been small for as long as a
// session lasts is exempt, since any large listing evicts its sessions. A recovery may have lost a large version.
func (c lossCheck) mayHaveLostLargeContent() bool {
	mayHaveBeenLarge := c.guard.isRecentlyLarge(c.object) || c.mayHaveOpenedBeforeRecovery()
	return mayHaveBeenLarge && c.mayHaveLostOtherContent()
}

// newRefusal returns the error for a request for which mayHaveLostOtherContent holds.
func (c lossCheck) newRefusal() error {
	if c.mayHaveOpenedBeforeRecovery() {
		return errRecoveredSession
	}
	return errLostSession
}
