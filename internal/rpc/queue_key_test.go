package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestOnlyNodesChooseTheirQueueKey(t *testing.T) {
	newCall := func(keyID string) *Call { return &Call{connection: &serverConnection{keyID: keyID}} }
	require.Equal(t, "other", newCall(protocol.NodeKeyID).GetQueueKeyID("other"))
	require.Equal(t, protocol.NodeKeyID, newCall(protocol.NodeKeyID).GetQueueKeyID(""))
	require.Equal(t, "own", newCall("own").GetQueueKeyID("other"))
}
