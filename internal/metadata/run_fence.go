package metadata

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// authorizeFence is authorizeCommand for a FenceManifest. A caller that may store objects below the manifest's
// directory learns whether a run encloses them, but needs a create grant on the manifest to abort its intent.
func (s *Server) authorizeFence(view *clustermap.View, keyID string, command *protocol.Command) error {
	if !runfence.IsManifestKey(command.Key) {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"a fence has the key %.200q, expected one named %s", command.Key, runfence.ManifestName)
	}
	_, err := s.authorizeBucket(view, keyID, command.BucketId, clustermap.Create, clustermap.RequireKey(command.Key))
	if (err == nil) || (protocol.GetCode(err) != protocol.Code_PERMISSION_DENIED) {
		return err
	}
	command.GetFenceManifest().KeepsIntent = true
	directory := command.Key[:len(command.Key)-len(runfence.ManifestName)] + command.GetFenceManifest().Subdirectory
	_, err = s.authorizeBucket(view, keyID, command.BucketId, clustermap.Create, clustermap.RequireAnyKey(directory))
	return err
}

// handleReadFences confirms the leadership of the members' shards in one round, and then reads each key.
func (s *Server) handleReadFences(
	ctx context.Context, call *rpc.Call, request *protocol.ReadFencesRequest,
) (_ rpc.Message, err error) {
	members := request.Members
	if len(members) > protocol.MaxReadFenceCount {
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"the request has %d members, the limit is %d", len(members), protocol.MaxReadFenceCount)
	}
	view, caller := s.options.Router.View(), call.GetCaller(request.Caller)
	indexesByShard := map[protocol.ShardID][]int{}
	for index, member := range members {
		fence := &protocol.Command_FenceManifest{FenceManifest: cmp.Or(member.Fence, &protocol.FenceManifest{})}
		command := &protocol.Command{BucketId: request.BucketId, Key: member.Key, Operation: fence}
		err = cmp.Or(s.authorizeCommand(view, caller, command), protocol.ValidateKey(member.Key))
		if err != nil {
			return nil, convertCallerError(call, err)
		}
		shardID := s.shards.computeShardID(request.BucketId, member.Key)
		indexesByShard[shardID] = append(indexesByShard[shardID], index)
	}
	scan := &shardScan{workBytes: iteratorBytes + len(members)*decodedRowBytes}
	scan.reads, scan.redirects, err = s.confirmScanShards(ctx, call, slices.Collect(maps.Keys(indexesByShard)))
	if err != nil {
		return nil, err
	}
	response := &protocol.ReadFencesResponse{}
	scan.readShards = func(reads []shardRead, yield func() error) error {
		response.Results = slices.Repeat([]*protocol.FenceResult{{}}, len(members))
		for _, read := range reads {
			for _, index := range indexesByShard[read.shard.id] {
				err := yield()
				if err != nil {
					return err
				}
				response.Results[index], err = read.machine.ReadFence(s.host.DB(), request.BucketId, members[index].Key)
				if err != nil {
					return err
				}
			}
		}
		return nil
	}
	err = s.runShardScan(ctx, call, s.scans.batches, scan)
	response.Redirects = scan.redirects
	return response, err
}

// checkExpiryEpoch compares the rules that an expiry has read with the leader's map, which the shard may not have seen.
func checkExpiryEpoch(view *clustermap.View, command *protocol.Command) error {
	err := command.CheckExpiryEpoch(view.Bucket(command.BucketId).GetEpoch())
	if err != nil {
		return err
	}
	return nil
}
