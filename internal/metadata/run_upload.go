package metadata

import (
	"cmp"
	"context"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// authorizeRunUpload sets the owner of the command's run upload, if it names one. A caller can only abort that of
// another access key, and needs a write grant on its whole prefix.
func (s *Server) authorizeRunUpload(view *clustermap.View, keyID string, command *protocol.Command) error {
	name := command.RunUpload
	if name == nil {
		return nil
	}
	if (command.GetAbortRunUpload() == nil) || (name.OwnerKeyId == "") || (name.OwnerKeyId == keyID) {
		name.OwnerKeyId = keyID
		return nil
	}
	return s.authorizePrefixDeletion(view, keyID, command.BucketId, name.Prefix)
}

func (s *Server) authorizePrefixDeletion(
	view *clustermap.View, keyID string, bucketID protocol.BucketID, prefix string,
) error {
	_, err := s.authorizeBucket(view, keyID, bucketID, clustermap.Write, clustermap.RequireAllKeys(prefix))
	return err
}

// addressesAnyShard reports whether the command's key is the prefix of a run upload, which every shard may hold.
func addressesAnyShard(command *protocol.Command) bool {
	return (command.GetRenewRunUpload() != nil) || (command.GetAbortRunUpload() != nil)
}

// runShardListing runs a linearizable query of one shard in the queue of the listings.
func (s *Server) runShardListing(
	ctx context.Context, call *rpc.Call, shardID protocol.ShardID, query func(*shard.Shard) (rpc.Message, error),
) (response rpc.Message, err error) {
	err = s.shards.checkShardIDs(shardID)
	if err != nil {
		return nil, err
	}
	return s.queryShard(ctx, s.shards[shardID], func(machine *shard.Shard) (rpc.Message, error) {
		err := s.listings.RunRequest(ctx, call, func(*admission.Slot) error {
			response, err = query(machine)
			return err
		})
		return response, err
	})
}

func (s *Server) handleListMembers(
	ctx context.Context, call *rpc.Call, request *protocol.ListMembersRequest,
) (rpc.Message, error) {
	_, err := s.admitKey(call, request.BucketId, request.Prefix, clustermap.Create)
	if err != nil {
		return nil, err
	}
	return s.runShardListing(ctx, call, request.ShardId, func(machine *shard.Shard) (rpc.Message, error) {
		response, err := machine.ListMembers(s.host.DB(), request, call.KeyID())
		if err == nil {
			response.MayDelete = s.authorizePrefixDeletion(s.options.Router.View(), call.KeyID(), request.BucketId,
				request.Prefix) == nil
		}
		if (err == nil) && (len(response.Members) > 0) {
			err = s.recordRead(call.GetCaller(nil), listUploadsAction, request.BucketId, request.Prefix, nil)
		}
		return response, err
	})
}

func (s *Server) handleListRunUploads(
	ctx context.Context, call *rpc.Call, request *protocol.ListRunUploadsRequest,
) (rpc.Message, error) {
	target := clustermap.RequireAnyKey(request.Prefix)
	scope, err := s.requireGrant(call.GetCaller(nil), request.BucketId, clustermap.Create, target)
	err = cmp.Or(err, protocol.ValidateKey(cmp.Or(request.Prefix, "/")))
	if err != nil {
		return nil, err
	}
	return s.runShardListing(ctx, call, request.ShardId, func(machine *shard.Shard) (rpc.Message, error) {
		response, err := machine.ListRunUploads(s.host.DB(), request, scope)
		if (err == nil) && (response.SizeVT() > 0) {
			err = s.recordRead(call.GetCaller(nil), listUploadsAction, request.BucketId, request.Prefix, nil)
		}
		return response, err
	})
}
