package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestBatchFromUnlistedStoreIsRefused(t *testing.T) {
	const listedStoreID, unlistedStoreID = 7, 8
	host, err := Open(Options{
		FS: filesystem.NewMemory(), Directory: "raft", ClusterID: "test", Sizes: GetSmallSizes(),
		IsStoreListed: func(nodeID protocol.NodeID, storeID uint64) bool {
			return (nodeID == 2) && (storeID == listedStoreID)
		},
	})
	require.NoError(t, err)
	defer host.Close()
	host.nodeID.Store(1)
	encodeBatch := func(storeID uint64, kind byte, fields ...uint64) []byte {
		sender := &Host{storeID: storeID}
		sender.nodeID.Store(2)
		return sender.finishBatch(codec.AppendUints(startBatch(nil), fields...), 1, kind, 0)
	}

	require.NoError(t, host.Receive(encodeBatch(listedStoreID, kindMessages)))
	for _, kind := range []byte{kindMessages, kindConfirmRequest, kindConfirmResponse} {
		require.ErrorContains(t, host.Receive(encodeBatch(unlistedStoreID, kind)), "does not list store")
	}
	err = host.ReceiveSnapshotChunk(encodeBatch(unlistedStoreID, kindSnapshotChunk, 0, 1, 1, 0))
	require.ErrorContains(t, err, "does not list store")
}
