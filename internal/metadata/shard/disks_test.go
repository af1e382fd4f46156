package shard

import (
	"testing"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// The disk is drained at epoch 5, in service at 6, drained again at 7, and then removed.
func TestOnlyCurrentCancellationUnfencesDisk(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision1)
	diskIDs := []protocol.DiskID{1}
	unfenceAt := func(epoch uint64) {
		command := newCommand("", &protocol.FenceDisks{UnfencedDiskIds: diskIDs})
		command.PlacementEpoch = epoch
		r.requireSuccess(command)
	}
	newPut := func() *protocol.Command {
		command := r.newPut("key")
		command.PlacementEpoch = 9
		return command
	}
	r.requireSuccess(newCommand("", &protocol.FenceDisks{DrainingDiskIds: diskIDs, MinPlacementEpoch: 5}))
	unfenceAt(6)
	r.requireRefusal(protocol.Code_ATTEMPT_EXPIRED, newPut())
	r.revision = protocol.Revision2
	unfenceAt(6)
	r.requireSuccess(newPut())

	r.requireSuccess(newCommand("", &protocol.FenceDisks{DrainingDiskIds: diskIDs, MinPlacementEpoch: 7}))
	unfenceAt(6)
	r.requireRefusal(protocol.Code_ATTEMPT_EXPIRED, newPut())
	r.requireSuccess(newCommand("", &protocol.FenceDisks{RemovedDiskIds: diskIDs}))
	unfenceAt(8)
	r.requireRefusal(protocol.Code_ATTEMPT_EXPIRED, newPut())
}
