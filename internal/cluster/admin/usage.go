package admin

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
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
	var bucketIDs []protocol.BucketID
	for _, bucket := range buckets {
		bucketIDs = append(bucketIDs, bucket.Id)
	}
	sums, err := router.FetchBucketUsage(ctx, bucketIDs...)
	var usages []BucketUsage
	for index, sum := range sums {
		usages = append(usages, BucketUsage{Name: buckets[index].Name, BucketUsage: sum})
	}
	return usages, err
}
