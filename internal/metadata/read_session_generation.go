package metadata

import (
	"time"

	"github.com/curlew-genomics/cpstore/internal/metadata/readsession"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A recovery may lose versions and sessions of any key without a trace. So it ends all sessions of the shard, and a
// reader must open a key before it continues, for as long as one of those could have lasted.

var errRecoveredSession = protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
	"a recovery of the key's shard within the last hour may have lost the version that this reader opened; %s",
	restartAdvice)

// getRecoveryUnixMs returns Recovery.unix_ms of the shard. It is part of the ID of each of its sessions.
func (r *readSessions) getRecoveryUnixMs(shardID protocol.ShardID) int64 {
	return r.getView().Group(shardID).GetRecovery().GetUnixMs()
}

func (r *readSessions) computeShardID(name objectName) protocol.ShardID {
	return protocol.ComputeShardID(name.bucketID, name.key, r.getView().Settings().ShardCount)
}

// isRecentlyRecovered reports whether the key's shard was recovered within readsession.IdleTimeout.
func (s *Server) isRecentlyRecovered(name objectName) bool {
	recoveryUnixMs := s.readSessions.getRecoveryUnixMs(s.readSessions.computeShardID(name))
	return (recoveryUnixMs != 0) &&
		(s.options.Clock.ReadTime().Sub(time.UnixMilli(recoveryUnixMs)) <= readsession.IdleTimeout)
}

// mayHaveOpenedBeforeRecovery reports whether a recovery may have ended a session that stored has not replaced.
func (l sessionLookup) mayHaveOpenedBeforeRecovery(stored readsession.Session) bool {
	return (stored.Version == 0) && l.server.isRecentlyRecovered(objectName{l.request.BucketId, l.request.Key})
}

// explainLoss returns the refusal for a lookup for which mayHaveLostOtherContent holds.
func (l sessionLookup) explainLoss(stored readsession.Session) error {
	if l.mayHaveOpenedBeforeRecovery(stored) {
		return errRecoveredSession
	}
	return errLostSession
}
