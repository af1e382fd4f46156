package multiraft

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxBackgroundReadCount is the part of maxPendingReadCount that background work may use. After a restart, every disk
// of the cluster asks every shard, and clients must keep the rest.
const maxBackgroundReadCount = protocol.MaxShardCount

// ConfirmBackgroundReads is ConfirmRead for each of up to protocol.MaxShardCount groups. It first waits, in the order
// of the calls, until they all fit within maxBackgroundReadCount. If ctx ends before that, it never calls done.
func (h *Host) ConfirmBackgroundReads(
	ctx context.Context, groupIDs []protocol.GroupID, done func(index int, err error),
) error {
	err := h.backgroundReadSlots.Acquire(ctx, int64(len(groupIDs)))
	if err != nil {
		return protocol.Errorf(protocol.Code_OVERLOADED,
			"this server has %d background reads pending", maxBackgroundReadCount)
	}
	for index, groupID := range groupIDs {
		h.ConfirmRead(groupID, func(err error) {
			h.backgroundReadSlots.Release(1)
			done(index, err)
		})
	}
	return nil
}
