package objectio

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// FenceBatch is a FenceManifest for each of some distinct keys; see package runfence. That command changes nothing
// unless its key has an intent, so for the other keys a linearizable read has its effect, without a log entry.
func (c *Client) FenceBatch(
	ctx context.Context, bucket string, members []*protocol.FenceMember,
) (fences []*protocol.FenceResult, err error) {
	fences = make([]*protocol.FenceResult, len(members))
	err = c.runWithBucket(ctx, bucket, func(current Incarnation) error {
		clear(fences)
		if c.GetSettings().GetEffectiveRevision() < protocol.Revision5 {
			return nil
		}
		read := &fenceRead{client: c, bucketID: current.bucketID, members: members, fences: fences}
		return read.readAll(ctx)
	})
	if err != nil {
		return nil, WrapError("fence", bucket, "", err)
	}
	var proposed []*protocol.FenceMember
	var indexes []int
	for index, fence := range fences {
		if (fence == nil) || fence.HasIntent {
			proposed, indexes = append(proposed, members[index]), append(indexes, index)
		}
	}
	buildCommand := func(batch []*protocol.FenceMember, _ *protocol.Write) *protocol.Command {
		request := &protocol.FenceBatch{Members: batch}
		return &protocol.Command{Operation: &protocol.Command_FenceBatch{FenceBatch: request}}
	}
	results, err := runBatches(ctx, c, "fence", bucket, proposed, buildCommand)
	for position, result := range results {
		err = cmp.Or(err, result.Err)
		fences[indexes[position]] = result.Fence
	}
	if err != nil {
		return nil, err
	}
	return fences, nil
}

// fenceRead sets each element of fences to the result of READ_FENCES for that of members.
type fenceRead struct {
	client   *Client
	bucketID protocol.BucketID
	members  []*protocol.FenceMember
	fences   []*protocol.FenceResult
}

// readAll divides the members in the order of their shards, so that few requests confirm each shard.
func (r *fenceRead) readAll(ctx context.Context) error {
	shards, err := r.client.sortByShard(r.bucketID, len(r.members), func(index int) string {
		return r.members[index].Key
	})
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookupBatches)
	for indexes := range slices.Chunk(slices.Concat(shards...), protocol.MaxReadFenceCount) {
		group.Go(func() error { return r.readGroup(ctx, indexes) })
	}
	return group.Wait()
}

func (r *fenceRead) readGroup(ctx context.Context, indexes []int) error {
	shardCount := r.client.GetSettings().ShardCount
	indexesByShard := map[protocol.ShardID][]int{}
	var shardIDs []protocol.ShardID
	for _, index := range indexes {
		shardID := protocol.ComputeShardID(r.bucketID, r.members[index].Key, shardCount)
		indexesByShard[shardID] = append(indexesByShard[shardID], index)
		shardIDs = append(shardIDs, shardID)
	}
	askServer := func(send sendFunction, shardIDs []protocol.ShardID) ([]*protocol.Redirect, error) {
		request := &protocol.ReadFencesRequest{BucketId: r.bucketID, Caller: protocol.GetCaller(ctx)}
		for _, shardID := range shardIDs {
			for _, index := range indexesByShard[shardID] {
				request.Members = append(request.Members, r.members[index])
			}
		}
		response := &protocol.ReadFencesResponse{}
		err := send(protocol.Method_READ_FENCES, request, response)
		if err != nil {
			return nil, err
		}
		results := response.Results
		if len(results) != len(request.Members) {
			return nil, fmt.Errorf("a metadata server returned %d fences for %d keys",
				len(results), len(request.Members))
		}
		for _, shardID := range shardIDs {
			for _, index := range indexesByShard[shardID] {
				if !isRedirected(response.Redirects, shardID) {
					r.fences[index] = results[0]
				}
				results = results[1:]
			}
		}
		return response.Redirects, nil
	}
	return r.client.queryShards(ctx, r.bucketID, slices.Compact(shardIDs), askServer)
}
