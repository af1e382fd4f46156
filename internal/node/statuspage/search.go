package statuspage

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxShownBuckets bounds the cost of a reload, which reads one row per bucket and shard.
const maxShownBuckets = 50

// search is the result of the page's form.
type search struct {
	// Query is a prefix of bucket names, or BUCKET/KEY.
	Query              string
	Buckets            []admin.BucketUsage
	OmittedBucketCount int
	UsageError         error
	// Location and LocationError are both nil unless Query has a key.
	Location      *admin.Location
	LocationError error
}

func runSearch(ctx context.Context, router *routing.Router, status *admin.Status, query string) search {
	result := search{Query: query}
	name, key, isExactName := strings.Cut(query, "/")
	if key != "" {
		result.Location, result.LocationError = status.LocateObject(ctx, router, name, key)
	}
	view := router.View()
	var buckets []*protocol.Bucket
	for _, bucket := range view.Buckets() {
		isMatch := (bucket.Name == name) || (!isExactName && strings.HasPrefix(bucket.Name, name))
		if isMatch && !bucket.IsDeleted {
			buckets = append(buckets, bucket)
		}
	}
	slices.SortFunc(buckets, func(a, b *protocol.Bucket) int { return cmp.Compare(a.Name, b.Name) })
	shownCount := min(len(buckets), maxShownBuckets)
	result.OmittedBucketCount = len(buckets) - shownCount
	if len(status.LeaderlessShardIDs) > 0 {
		result.UsageError = fmt.Errorf("%d shards have no leader", len(status.LeaderlessShardIDs))
		return result
	}
	result.Buckets, result.UsageError = admin.GetBucketUsage(ctx, router, buckets[:shownCount])
	return result
}
