package simcluster

import (
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// LookUpSpans returns the first spans of a key's current version.
func (c *Cluster) LookUpSpans(router *routing.Router, bucket, key string) []*protocol.LocatedSpan {
	view, err := router.Refresh(c.t.Context())
	require.NoError(c.t, err)
	request := &protocol.LookupRequest{
		BucketId: view.BucketByName(bucket).Id, Key: key, Length: protocol.MaxObjectBytes, AcceptsSpans: true,
	}
	response := &protocol.LookupResponse{}
	call := rpc.Request{Method: protocol.Method_LOOKUP, Message: request, Response: response}
	shardID := protocol.ComputeShardID(request.BucketId, key, view.Settings().ShardCount)
	require.NoError(c.t, router.CallGroup(c.t.Context(), shardID, call))
	return protocol.DecodeLocations(response)
}

// FlipFragmentBit corrupts the first stored byte of a fragment that follows its header, and returns its server.
func (c *Cluster) FlipFragmentBit(router *routing.Router, stripe *protocol.Stripe, fragmentIndex int) *Node {
	view, err := router.Refresh(c.t.Context())
	require.NoError(c.t, err)
	holder := view.NodeByDisk(stripe.DiskIds[fragmentIndex])
	fragmentID := stripe.FragmentID(fragmentIndex)
	request := &protocol.ReadFragmentRequest{
		DiskId: stripe.DiskIds[fragmentIndex], FragmentId: fragmentID[:], BlockCount: 1,
		ByteOffset: stripe.HeaderSize, ByteCount: 64,
	}
	pattern, err := router.Pool().Call(c.t.Context(), holder.Address, rpc.Request{
		Method: protocol.Method_READ_FRAGMENT, Message: request, Response: &protocol.ReadFragmentResponse{},
	})
	require.NoError(c.t, err)
	defer pattern.Release()
	node := c.GetNode(holder.Name)
	require.True(c.t, node.FlipBit(pattern.Bytes), "no file of %s holds fragment %s", holder.Name, fragmentID)
	return node
}
