package agent

import (
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// getEnforcedEpoch returns HeartbeatRequest.enforced_epoch.
func (a *Agent) getEnforcedEpoch() uint64 { return min(a.checkedEpoch.Load(), a.durableEpoch.Load()) }

func (a *Agent) closeRevokedConnections(view *clustermap.View) {
	if (a.options.Server != nil) && view.MayHaveRevocationAfter(a.checkedEpoch.Load()) {
		a.options.Server.CloseConnections(a.isKeyRevoked)
	}
	a.checkedEpoch.Store(view.Epoch())
}

// isKeyRevoked takes the key of an authenticated connection. If the latest map lacks that key, it has dropped it.
func (a *Agent) isKeyRevoked(keyID string) bool {
	key := a.options.Router.View().Key(keyID)
	return (keyID != protocol.NodeKeyID) && ((key == nil) || key.IsRevoked)
}

// saveRevocations saves the map at once if the saved one has a key that view revokes, which a restart would accept.
func (a *Agent) saveRevocations(view *clustermap.View) {
	for view.MayHaveRevocationAfter(a.durableEpoch.Load()) {
		err := a.saveMap()
		a.logSaveError(err)
		if (err == nil) || !a.sleepWithJitter(mapSaveInterval) {
			return
		}
	}
}
