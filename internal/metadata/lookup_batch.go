package metadata

import (
	"context"
	"maps"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// handleLookupBatch confirms the leadership of the keys' shards in one round, and then reads a snapshot of each.
// It shares the queue of listings. See journal/batched-reads.md.
func (s *Server) handleLookupBatch(
	ctx context.Context, call *rpc.Call, request *protocol.LookupBatchRequest,
) (rpc.Message, error) {
	keys, err := request.DecodeKeys()
	if err != nil {
		return nil, err
	}
	response := &protocol.LookupBatchResponse{Results: make([]*protocol.LookupBatchResult, len(keys))}
	results := make([]protocol.LookupBatchResult, len(keys))
	lookups := map[protocol.ShardID][]shard.BatchedLookup{}
	for index, key := range keys {
		state, err := s.admitKey(call, request.BucketId, key, clustermap.Read)
		if err != nil {
			return nil, err
		}
		response.Results[index] = &results[index]
		lookups[state.id] = append(lookups[state.id], shard.BatchedLookup{Key: key, Result: &results[index]})
	}
	reads, redirects, err := s.confirmShards(ctx, slices.Collect(maps.Keys(lookups)))
	response.Redirects = redirects
	if (err != nil) || (len(reads) == 0) {
		return response, err // A hung disk may hold every slot of the queue.
	}
	encoder := &protocol.LookupBatchEncoder{Response: response}
	err = s.listings.RunRequest(ctx, call, func(slot *admission.Slot) error {
		for _, read := range reads {
			err := slot.YieldIfDue(ctx)
			if err != nil {
				return err
			}
			err = read.machine.LookupBatch(s.host.DB(), request, lookups[read.shard.id], encoder)
			if err != nil {
				return multiraft.ConvertReadError(err)
			}
		}
		return nil
	})
	err = checkResults(reads, err)
	view := s.options.Router.View()
	for index := 0; (err == nil) && !request.IsRunCheck && (index < len(keys)); index++ {
		if results[index].Object != nil {
			err = checkManifestAccess(view, keys[index])
		}
	}
	if err == nil {
		err = s.recordLookupBatch(call, request, reads, lookups)
	}
	return response, err
}
