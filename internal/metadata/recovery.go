package metadata

import (
	"context"
	"math"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// handleListNonemptyBuckets lets a recovery find the buckets whose creation the map has lost.
func (s *Server) handleListNonemptyBuckets(
	ctx context.Context, _ *rpc.Call, request *protocol.ListNonemptyBucketsRequest,
) (rpc.Message, error) {
	err := s.shards.checkShardIDs(request.ShardId)
	if err != nil {
		return nil, err
	}
	err = s.host.WaitForRead(ctx, request.ShardId)
	if err != nil {
		return nil, err
	}
	read := s.shards[request.ShardId].beginRead()
	usages, err := read.machine.ReadUsage(s.host.DB(), 0, math.MaxUint32)
	response := &protocol.ListNonemptyBucketsResponse{}
	for bucketID, usage := range usages {
		if usage.ObjectCount+usage.RetainedCount > 0 {
			response.BucketIds = append(response.BucketIds, bucketID)
		}
	}
	return response, read.checkResult(err)
}
