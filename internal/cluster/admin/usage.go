package admin

import (
	"context"
	"fmt"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// BucketUsage holds the counters of a named bucket.
type BucketUsage struct {
	Name string
	*protocol.BucketUsage
}

// GetBucketUsage asks every shard for its counters of at most protocol.MaxListEntries buckets.
func GetBucketUsage(ctx context.Context, router *routing.Router, buckets []*protocol.Bucket) ([]BucketUsage, error) {
	if len(buckets) == 0 {
		return nil, nil
	}
	var usages []BucketUsage
	var bucketIDs []protocol.BucketID
	var allShardIDs []protocol.ShardID
	for _, bucket := range buckets {
		usages = append(usages, BucketUsage{Name: bucket.Name, BucketUsage: &protocol.BucketUsage{}})
		bucketIDs = append(bucketIDs, bucket.Id)
	}
	for shardID := range protocol.ShardID(router.View().Settings().ShardCount) {
		allShardIDs = append(allShardIDs, shardID)
	}
	var mutex sync.Mutex
	addUsage := func(ctx context.Context, address string, shardIDs []protocol.ShardID) ([]*protocol.Redirect, error) {
		message := &protocol.GetBucketUsageRequest{ShardIds: shardIDs, BucketIds: bucketIDs}
		response := new(protocol.GetBucketUsageResponse)
		request := rpc.Request{Method: protocol.Method_GET_BUCKET_USAGE, Message: message, Response: response}
		_, err := router.Pool().Call(ctx, address, request)
		if err != nil {
			return nil, err
		}
		if len(response.Usages) != len(usages) {
			return nil, fmt.Errorf("%s did not report the usage of exactly %d buckets", address, len(usages))
		}
		mutex.Lock()
		defer mutex.Unlock()
		for index := range usages {
			usages[index].AddUsage(response.Usages[index])
		}
		return response.Redirects, nil
	}
	err := router.CallShards(ctx, allShardIDs, addUsage)
	if err != nil {
		return nil, err
	}
	return usages, nil
}
