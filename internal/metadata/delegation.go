package metadata

import (
	"cmp"
	"context"
	"strings"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// computeRoutedShardID is computeShardID for a sender that assumes delegatedPrefix, which may be empty.
func (s *Server) computeRoutedShardID(bucketID protocol.BucketID, key, delegatedPrefix string) protocol.ShardID {
	return s.computeShardID(bucketID, protocol.GetRoutingKey(key, delegatedPrefix))
}

// handleBeginDelegation makes every shard delegate a prefix, and then its owner accept that.
func (s *Server) handleBeginDelegation(
	ctx context.Context, call *rpc.Call, request *protocol.DelegateRequest,
) (rpc.Message, error) {
	if !strings.HasSuffix(request.Prefix, "/") {
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "prefix %q has no final slash", request.Prefix)
	}
	owner, err := s.admitKey(call, request.BucketId, request.Prefix+protocol.DelegationOwnerName, clustermap.Create)
	if err == nil {
		err = s.host.WaitForRead(ctx, owner.id)
	}
	if err != nil {
		return nil, err
	}
	shardIDs := make([]protocol.ShardID, len(s.shards))
	for index := range shardIDs {
		shardIDs[index] = protocol.ShardID(index)
	}
	var mutex sync.Mutex
	acceptance := &protocol.Delegation{Prefix: request.Prefix, OwnerShardId: owner.id, IsAccepted: true}
	router := s.options.Router
	err = router.CallShards(ctx, shardIDs,
		func(ctx context.Context, address string, shardIDs []protocol.ShardID) ([]*protocol.Redirect, error) {
			message := &protocol.DelegateRequest{BucketId: request.BucketId, Prefix: request.Prefix, ShardIds: shardIDs}
			response := &protocol.DelegateResponse{}
			_, err := router.Pool().Call(ctx, address,
				rpc.Request{Method: protocol.Method_DELEGATE_SHARDS, Message: message, Response: response})
			mutex.Lock()
			defer mutex.Unlock()
			acceptance.LastVersion = max(acceptance.LastVersion, response.LastVersion)
			return response.Redirects, err
		})
	if err != nil {
		return nil, err
	}
	results := make(chan delegationResult, 1)
	s.proposeDelegation(owner.id, request.BucketId, acceptance, results)
	select {
	case result := <-results:
		return &protocol.DelegateResponse{IsNew: !result.value.GetIsReplayed()}, result.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type delegationResult struct {
	shardID protocol.ShardID
	value   *protocol.CommandResult
	err     error
}

func (s *Server) proposeDelegation(
	shardID protocol.ShardID, bucketID protocol.BucketID, delegation *protocol.Delegation,
	results chan<- delegationResult,
) {
	command := &protocol.Command{BucketId: bucketID, Operation: &protocol.Command_Delegate{Delegate: delegation}}
	s.proposeCommand(shardID, command, func(value *protocol.CommandResult, err error) {
		results <- delegationResult{shardID, value, err}
	})
}

// handleDelegateShards proposes a Delegate entry to each of the request's shards.
func (s *Server) handleDelegateShards(
	ctx context.Context, _ *rpc.Call, request *protocol.DelegateRequest,
) (rpc.Message, error) {
	err := s.checkShardIDs(request.ShardIds...)
	if err != nil {
		return nil, err
	}
	ownerID := s.computeShardID(request.BucketId, request.Prefix+protocol.DelegationOwnerName)
	delegation := &protocol.Delegation{Prefix: request.Prefix, OwnerShardId: ownerID}
	results := make(chan delegationResult, len(request.ShardIds))
	for _, shardID := range request.ShardIds {
		s.proposeDelegation(shardID, request.BucketId, delegation, results)
	}
	response := &protocol.DelegateResponse{}
	for range request.ShardIds {
		select {
		case result := <-results:
			response.LastVersion = max(response.LastVersion, result.value.GetOutcome().GetVersion())
			if (result.err != nil) && (protocol.GetCode(result.err) == protocol.Code_NOT_LEADER) {
				response.Redirects = append(response.Redirects, s.newRedirect(result.shardID))
			} else {
				err = cmp.Or(err, result.err)
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return response, err
}
