package agent

import (
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// getEnforcedEpoch returns HeartbeatRequest.enforced_epoch.
func (a *Agent) getEnforcedEpoch() uint64 { return min(a.checkedEpoch.Load(), a.durableEpoch.Load()) }

// ConnectionCloser is a server whose connections belong to access keys.
type ConnectionCloser interface {
	CloseConnections(match func(keyID string) bool)
}

// SetS3Server makes each revocation close the key's connections to server. It must precede the first connection.
func (a *Agent) SetS3Server(server ConnectionCloser) { a.s3Server.Store(&server) }

func (a *Agent) closeRevokedConnections(view *clustermap.View) {
	if view.MayHaveRevocationAfter(a.checkedEpoch.Load()) {
		if a.options.Server != nil {
			a.options.Server.CloseConnections(a.isKeyRevoked)
		}
		s3Server := a.s3Server.Load()
		if s3Server != nil {
			(*s3Server).CloseConnections(a.isKeyRevoked)
		}
	}
	a.checkedEpoch.Store(view.Epoch())
}

// isKeyRevoked takes the key of an authenticated connection. If the latest map lacks that key, it has dropped it.
func (a *Agent) isKeyRevoked(keyID string) bool {
	key := a.options.Router.View().Key(keyID)
	return (keyID != protocol.NodeKeyID) && ((key == nil) || key.IsRevoked)
}

// saveRevocations saves the map at once if the saved one has a key that view revokes, which a restart would accept.
// It does the same for new settings, which may refuse plaintext.
func (a *Agent) saveRevocations(view *clustermap.View) {
	for view.MayHaveRevocationAfter(a.durableEpoch.Load()) || (view.Settings().GetEpoch() > a.durableEpoch.Load()) {
		err := a.saveMap()
		a.logSaveError(err)
		if (err == nil) || !a.sleepWithJitter(mapSaveInterval) {
			return
		}
	}
}
