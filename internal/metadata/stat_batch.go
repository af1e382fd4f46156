package metadata

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// handleStatBatch confirms the leadership once, and then reads as a lookup does. It shares the queue of listings.
func (s *Server) handleStatBatch(
	ctx context.Context, call *rpc.Call, request *protocol.StatBatchRequest,
) (rpc.Message, error) {
	state, err := s.admitStatBatch(call, request)
	if err != nil {
		return nil, err
	}
	err = s.host.WaitForRead(ctx, state.id)
	if err != nil {
		return nil, err
	}
	read := state.beginRead()
	response := &protocol.StatBatchResponse{Results: make([]*protocol.StatResult, len(request.Keys))}
	err = s.listings.RunRequest(ctx, call, func(slot *admission.Slot) (err error) {
		lookup := &protocol.LookupRequest{BucketId: request.BucketId, DetectsTombstone: request.DetectsTombstones}
		for index, key := range request.Keys {
			lookup.Key = key
			response.Results[index], err = s.statKey(read.machine, lookup)
			if err == nil {
				err = slot.YieldIfDue(ctx)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return response, read.checkResult(err)
}

// admitStatBatch returns the shard of the keys. One refused key refuses the request.
func (s *Server) admitStatBatch(call *rpc.Call, request *protocol.StatBatchRequest) (state *shardState, _ error) {
	if (len(request.Keys) == 0) || (len(request.Keys) > protocol.MaxBatchMembers) {
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"the request has %d keys, expected 1 to %d", len(request.Keys), protocol.MaxBatchMembers)
	}
	for _, key := range request.Keys {
		keyState, err := s.admitKey(call, request.BucketId, key, clustermap.Read)
		if err != nil {
			return nil, err
		}
		if (state != nil) && (keyState != state) {
			return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
				"key %.100q belongs to shard %d, and the first key to shard %d", key, keyState.id, state.id)
		}
		state = keyState
	}
	return state, nil
}

func (s *Server) statKey(machine *shard.Shard, lookup *protocol.LookupRequest) (*protocol.StatResult, error) {
	response, err := machine.Lookup(s.host.DB(), lookup)
	if err == nil {
		response.Object.Attributes = nil
		response.Object.Tags = nil
		return &protocol.StatResult{Object: response.Object}, checkManifestAccess(s.options.Router.View(), lookup.Key)
	}
	code := protocol.GetCode(err)
	if (code == protocol.Code_NOT_FOUND) || (code == protocol.Code_PRECONDITION_FAILED) {
		return &protocol.StatResult{HasTombstone: code == protocol.Code_PRECONDITION_FAILED}, nil
	}
	return nil, multiraft.ConvertReadError(err)
}
