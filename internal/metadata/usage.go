package metadata

import (
	"context"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

func (s *Server) handleGetBucketUsage(
	ctx context.Context, call *rpc.Call, request *protocol.GetBucketUsageRequest,
) (rpc.Message, error) {
	bucketCount := len(request.BucketIds)
	if (bucketCount == 0) || (bucketCount > protocol.MaxListEntries) {
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"bucket_ids has %d elements, expected 1 to %d", bucketCount, protocol.MaxListEntries)
	}
	for _, bucketID := range request.BucketIds {
		_, err := s.requireGrant(call.GetCaller(nil), bucketID, clustermap.Read, clustermap.RequireAllKeys(""))
		if err != nil {
			return nil, err
		}
	}
	slices.Sort(request.ShardIds)
	reads, redirects, err := s.confirmShards(ctx, slices.Compact(request.ShardIds))
	if err != nil {
		return nil, err
	}
	response := &protocol.GetBucketUsageResponse{Redirects: redirects}
	for range request.BucketIds {
		response.Usages = append(response.Usages, &protocol.BucketUsage{})
	}
	for _, read := range reads {
		usages, err := read.machine.ReadUsage(s.host.DB(), slices.Min(request.BucketIds), slices.Max(request.BucketIds))
		if err != nil {
			return nil, read.checkResult(err)
		}
		for index, bucketID := range request.BucketIds {
			response.Usages[index].AddUsage(usages[bucketID])
		}
	}
	return response, checkResults(reads, nil)
}
