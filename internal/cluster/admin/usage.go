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
	// QuotaBytes is 0 if the bucket has no quota.
	QuotaBytes uint64
	*protocol.BucketUsage
}

// ComputeQuotaRatio returns the used part of the quota, which may exceed 1. It requires a quota.
func (u BucketUsage) ComputeQuotaRatio() float64 {
	return float64(u.SumBytes()) / float64(u.QuotaBytes)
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
			bucket := batch[index]
			usages = append(usages, BucketUsage{Name: bucket.Name, QuotaBytes: bucket.QuotaBytes, BucketUsage: sum})
		}
	}
	return usages, nil
}
