package routing

import (
	"context"
	"math/rand/v2"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// ReportRefusal sends request to the leader of a random shard; any metadata server accepts it.
// The router must have a view.
func (r *Router) ReportRefusal(ctx context.Context, request *protocol.ReportRefusalRequest) error {
	shardID := rand.N(protocol.ShardID(r.View().Settings().ShardCount))
	return r.CallGroup(ctx, shardID, rpc.Request{Method: protocol.Method_REPORT_REFUSAL, Message: request})
}
