package routing

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// FetchBucketUsage sums the counters of every shard for each of at most protocol.MaxListEntries buckets.
func (r *Router) FetchBucketUsage(
	ctx context.Context, bucketIDs ...protocol.BucketID,
) ([]*protocol.BucketUsage, error) {
	sums := make([]*protocol.BucketUsage, len(bucketIDs))
	for index := range sums {
		sums[index] = &protocol.BucketUsage{}
	}
	var allShardIDs []protocol.ShardID
	for shardID := range protocol.ShardID(r.View().Settings().ShardCount) {
		allShardIDs = append(allShardIDs, shardID)
	}
	var mutex sync.Mutex
	addUsage := func(ctx context.Context, address string, shardIDs []protocol.ShardID) ([]*protocol.Redirect, error) {
		if slices.ContainsFunc(bucketIDs, r.View().IsBucketDeleted) {
			return nil, protocol.Errorf(protocol.Code_BUCKET_NOT_FOUND, "the bucket was deleted")
		}
		message := &protocol.GetBucketUsageRequest{ShardIds: shardIDs, BucketIds: bucketIDs}
		response := new(protocol.GetBucketUsageResponse)
		request := rpc.Request{Method: protocol.Method_GET_BUCKET_USAGE, Message: message, Response: response}
		_, err := r.Pool().Call(ctx, address, request)
		if err != nil {
			return nil, err
		}
		if len(response.Usages) != len(sums) {
			return nil, fmt.Errorf("%s did not report the usage of exactly %d buckets", address, len(sums))
		}
		mutex.Lock()
		defer mutex.Unlock()
		for index, sum := range sums {
			sum.AddUsage(response.Usages[index])
		}
		return response.Redirects, nil
	}
	err := r.CallShards(ctx, allShardIDs, addUsage)
	if err != nil {
		return nil, err
	}
	return sums, nil
}
