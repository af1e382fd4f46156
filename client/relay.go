package client

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// relayTimeout bounds the delay that a dead relay adds before the leader is asked directly.
const relayTimeout = 500 * time.Millisecond

// recentKeys holds a key hash and the time of its last lookup, in milliseconds, in each slot. A collision only changes a route.
type recentKeys [256]atomic.Uint64

// recordLookup reports whether the key was also looked up within the last second.
func (r *recentKeys) recordLookup(t target) bool {
	hash, nowMs := protocol.HashKey(t.bucketID, t.key), uint32(time.Now().UnixMilli())
	previous := r[hash%uint32(len(r))].Swap(uint64(hash)<<32 | uint64(nowMs))
	return uint32(previous>>32) == hash && nowMs-uint32(previous) < 1000
}

// relayLookup sends a lookup through a random metadata server. Unless it is answered, the caller asks the leader.
func (c *Client) relayLookup(ctx context.Context, request *protocol.LookupRequest) (_ *protocol.LookupResponse, isAnswered bool, _ error) {
	view := c.router.View()
	relay := view.Node(view.Group(rand.N(view.Settings().ShardCount)).GetPreferredLeaderNodeId())
	if relay == nil || relay.IsDown || !c.router.Pool().IsResponsive(relay.Address) {
		return nil, false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	relayed, response := request.CloneVT(), new(protocol.LookupResponse)
	relayed.IsRelayed = true
	_, err := c.router.Pool().Call(ctx, relay.Address, rpc.Request{Method: protocol.Method_LOOKUP, Message: relayed, Response: response})
	return response, err == nil || protocol.GetCode(err) == protocol.Code_NOT_FOUND, convertError(ctx, err, ErrUnavailable)
}
