package metadata

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// handleLookupBatch confirms the leadership of the keys' shards in one round, and then reads a snapshot of each.
// See journal/batched-reads.md.
func (s *Server) handleLookupBatch(
	ctx context.Context, call *rpc.Call, request *protocol.LookupBatchRequest,
) (rpc.Message, error) {
	keys, err := request.DecodeKeys()
	if err != nil {
		return nil, err
	}
	indexesByShard := map[protocol.ShardID][]int{}
	var scope clustermap.Scope
	for index, key := range keys {
		if !scope.ContainsKey(key) {
			target := clustermap.RequireKey(key)
			scope, err = s.requireGrant(call.GetCaller(nil), request.BucketId, clustermap.Read, target)
		}
		err = cmp.Or(err, protocol.ValidateKey(key))
		if err != nil {
			return nil, err
		}
		shardID := s.shards.computeShardID(request.BucketId, key)
		indexesByShard[shardID] = append(indexesByShard[shardID], index)
	}
	scan := &shardScan{workBytes: estimateLookupBatchBytes(request)}
	scan.reads, scan.redirects, err = s.confirmScanShards(ctx, call, slices.Collect(maps.Keys(indexesByShard)))
	if err != nil {
		return nil, err
	}
	var response *protocol.LookupBatchResponse
	var lookups map[protocol.ShardID][]shard.BatchedLookup
	scan.readShards = func(reads []shardRead, yield func() error) error {
		response, lookups = prepareLookupBatch(keys, indexesByShard)
		encoder := &protocol.LookupBatchEncoder{Response: response}
		for _, read := range reads {
			err := yield()
			if err == nil {
				err = read.machine.LookupBatch(s.host.DB(), request, lookups[read.shard.id], encoder)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	err = s.runShardScan(ctx, call, s.scans.batches, scan)
	if err != nil {
		return nil, err
	}
	response.Redirects = scan.redirects
	view := s.options.Router.View()
	for index := 0; (err == nil) && !request.IsRunCheck && (index < len(keys)); index++ {
		if response.Results[index].Object != nil {
			err = checkManifestAccess(view, keys[index])
		}
	}
	if err == nil {
		err = s.recordLookupBatch(call, request, scan.reads, lookups)
	}
	return response, err
}

// prepareLookupBatch returns a response with empty results, and the lookups of each shard that fill them.
func prepareLookupBatch(
	keys []string, indexesByShard map[protocol.ShardID][]int,
) (*protocol.LookupBatchResponse, map[protocol.ShardID][]shard.BatchedLookup) {
	response := &protocol.LookupBatchResponse{Results: make([]*protocol.LookupBatchResult, len(keys))}
	results := make([]protocol.LookupBatchResult, len(keys))
	lookups := make(map[protocol.ShardID][]shard.BatchedLookup, len(indexesByShard))
	for shardID, indexes := range indexesByShard {
		for _, index := range indexes {
			response.Results[index] = &results[index]
			lookups[shardID] = append(lookups[shardID], shard.BatchedLookup{Key: keys[index], Result: &results[index]})
		}
	}
	return response, lookups
}

func estimateLookupBatchBytes(request *protocol.LookupBatchRequest) int {
	keyCount := len(request.KeySizes)
	workBytes := iteratorBytes + keyCount*decodedRowBytes
	if request.LocatesContent || request.IncludesMetadata {
		const maxContentBytes = protocol.MaxInlineBytes + protocol.MaxAttributesBytes
		workBytes += min(keyCount*maxContentBytes, protocol.MaxLookupBatchContentBytes)
	}
	return workBytes
}
