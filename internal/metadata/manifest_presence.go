package metadata

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// handleManifestPresence serves a lookup with detects_absent_manifest, and always fails. Like a fence for a create
// grant, it tells the holder of a read grant below the manifest's directory only whether that key is absent.
func (s *Server) handleManifestPresence(
	ctx context.Context, call *rpc.Call, request *protocol.LookupRequest,
) (rpc.Message, error) {
	err := protocol.ValidateKey(request.Key)
	if err != nil {
		return nil, err
	}
	if !runfence.IsManifestKey(request.Key) {
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"detects_absent_manifest has the key %.200q, expected one named %s", request.Key, runfence.ManifestName)
	}
	directory := request.Key[:len(request.Key)-len(runfence.ManifestName)]
	_, err = s.requireGrant(call.GetCaller(nil), request.BucketId, clustermap.Read, clustermap.RequireAnyKey(directory))
	if err != nil {
		return nil, err
	}
	state := s.shards[s.shards.computeShardID(request.BucketId, request.Key)]
	return s.queryShard(ctx, state, func(machine *shard.Shard) (rpc.Message, error) {
		_, err := machine.Lookup(s.host.DB(), &protocol.LookupRequest{BucketId: request.BucketId, Key: request.Key})
		if err != nil {
			return nil, multiraft.ConvertReadError(err)
		}
		return nil, protocol.Errorf(protocol.Code_PERMISSION_DENIED, "the manifest %.200q exists", request.Key)
	})
}
