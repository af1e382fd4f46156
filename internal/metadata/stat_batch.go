package metadata

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// handleStatBatch confirms the leadership once, and then reads a snapshot. It shares the queue of listings.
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
	var response *protocol.StatBatchResponse
	err = s.listings.RunRequest(ctx, call, func(*admission.Slot) (err error) {
		response, err = read.machine.StatBatch(s.host.DB(), request)
		return multiraft.ConvertReadError(err)
	})
	err = read.checkResult(err)
	view := s.options.Router.View()
	for index := 0; (err == nil) && (index < len(request.Keys)); index++ {
		if response.Results[index].Object != nil {
			err = checkManifestAccess(view, request.Keys[index])
		}
	}
	return response, err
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
