package admin

import (
	"context"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// BucketUsage holds the counters of a named bucket.
type BucketUsage struct {
	Name string
	*protocol.BucketUsage
}

// GetBucketUsage asks every shard for its counters of buckets.
func GetBucketUsage(ctx context.Context, router *routing.Router, buckets []*protocol.Bucket) ([]BucketUsage, error) {
	var usages []BucketUsage
	for batch := range slices.Chunk(buckets, protocol.MaxListEntries) {
		var bucketIDs []protocol.BucketID
		for _, bucket := range batch {
			bucketIDs = append(bucketIDs, bucket.Id)
		}
		sums, err := router.FetchBucketUsage(ctx, bucketIDs...)
		if err != nil {
			return nil, err
		}
		for index, sum := range sums {
			usages = append(usages, BucketUsage{Name: batch[index].Name, BucketUsage: sum})
		}
	}
	return usages, nil
}
