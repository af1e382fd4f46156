package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
)

func TestOnlyBackgroundWriteOfANodeStoresAStripeHeader(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage-1", 1)
		fragment := newTestFragment(1, 0, 1)
		attemptID := fragment.id.AttemptID()
		fragment.data = (&protocol.StripeHeader{AttemptId: attemptID[:]}).Encode()
		fragment.table = checksum.AppendTable(nil, 7, fragment.data)
		newWrite := func(isBackground bool) rpc.Request {
			write := fragment.newWrite()
			write.Message.(*protocol.WriteFragmentRequest).IsBackground = isBackground
			return write
		}
		n.requireCode(protocol.Code_PERMISSION_DENIED, "writer", newWrite(false))
		n.requireCode(protocol.Code_PERMISSION_DENIED, "writer", newWrite(true))
		n.requireCode(protocol.Code_PERMISSION_DENIED, protocol.NodeKeyID, newWrite(false))
		n.requireAbsent(fragment)

		_, err := n.call(protocol.NodeKeyID, newWrite(true))
		require.NoError(t, err)
		n.requirePresent(fragment)
	})
}

func TestClientCannotStoreAFragmentOfRewrittenSize(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		n := c.startNode("storage-1", 1)
		fragment := newTestFragment(1, 0, protocol.MaxFragmentBytes+1)
		n.requireCode(protocol.Code_INVALID_ARGUMENT, "writer", fragment.newWrite())
		n.requireAbsent(fragment)
	})
}

func TestRewriteStepsRefuseEmptyRequests(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		n := c.startNode("storage-1", 1)
		for _, method := range []protocol.Method{
			protocol.Method_HASH_RANGES, protocol.Method_STAGE_REWRITE, protocol.Method_CHECK_REWRITE,
		} {
			n.requireCode(protocol.Code_INVALID_ARGUMENT, protocol.NodeKeyID, rpc.Request{Method: method})
		}
	})
}
