package metadata

import (
	"context"
	"math"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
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
	usages, err := s.usage.sumUsage(reads, request.BucketIds)
	return &protocol.GetBucketUsageResponse{Usages: usages, Redirects: redirects}, err
}

// usageReader sums the counters of buckets over the local shards.
type usageReader struct {
	host   *multiraft.Host
	router *routing.Router
	shards shardList
}

// sumUsage returns the usage of each of bucketIDs in the shards of reads.
func (u *usageReader) sumUsage(reads []shardRead, bucketIDs []protocol.BucketID) ([]*protocol.BucketUsage, error) {
	var sums []*protocol.BucketUsage
	for range bucketIDs {
		sums = append(sums, &protocol.BucketUsage{})
	}
	for _, read := range reads {
		usages, err := read.machine.ReadUsage(u.host.DB(), slices.Min(bucketIDs), slices.Max(bucketIDs))
		if err != nil {
			return nil, read.checkResult(err)
		}
		for index, bucketID := range bucketIDs {
			sums[index].AddUsage(usages[bucketID])
		}
	}
	return sums, checkResults(reads, nil)
}

// sumLedUsage returns the usage by bucket name. It omits a shard that cannot be read.
func (u *usageReader) sumLedUsage() map[string]*protocol.BucketUsage {
	view := u.router.View()
	sums := map[string]*protocol.BucketUsage{}
	for _, state := range u.shards {
		if !state.isLeader() {
			continue
		}
		read := state.beginRead()
		usages, err := read.machine.ReadUsage(u.host.DB(), 0, math.MaxUint32)
		if read.checkResult(err) != nil {
			continue
		}
		for bucketID, usage := range usages {
			bucket := view.Bucket(bucketID)
			if (bucket == nil) || bucket.IsDeleted {
				continue
			}
			usage.AddUsage(sums[bucket.Name])
			sums[bucket.Name] = usage
		}
	}
	return sums
}
