package metadata

import (
	"context"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

func (s *Server) handleGetBucketUsage(
	ctx context.Context, _ *rpc.Call, request *protocol.GetBucketUsageRequest,
) (rpc.Message, error) {
	bucketCount := len(request.BucketIds)
	if bucketCount > protocol.MaxListEntries {
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"bucket_ids has %d elements, the limit is %d", bucketCount, protocol.MaxListEntries)
	}
	slices.Sort(request.ShardIds)
	reads, redirects, err := s.confirmShards(ctx, slices.Compact(request.ShardIds))
	if err != nil {
		return nil, err
	}
	response := &protocol.GetBucketUsageResponse{
		ObjectCounts: make([]uint64, bucketCount), ObjectBytes: make([]uint64, bucketCount), Redirects: redirects,
	}
	for _, read := range reads {
		for index, bucketID := range request.BucketIds {
			bucket, err := read.machine.ReadBucketRow(s.host.DB(), bucketID)
			if err != nil {
				return nil, read.checkResult(err)
			}
			response.ObjectCounts[index] += bucket.ObjectCount
			response.ObjectBytes[index] += bucket.ObjectBytes
		}
	}
	return response, checkResults(reads, nil)
}
