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

// authorizeBucket checks a key's grant on a bucket that the map lists. The shard refuses a deleted bucket itself,
// since a retried write must still reach its recorded outcome. Every client request for a shard passes here,
// so it also checks the generation lease.
func (s *Server) authorizeBucket(
	view *clustermap.View, keyID string, bucketID protocol.BucketID,
	permission clustermap.Permission, target clustermap.Target,
) (clustermap.Scope, error) {
	err := s.lease.checkGenerationLease()
	if err != nil {
		return clustermap.Scope{}, err
	}
	scope, err := s.options.Router.Authorize(keyID, bucketID, permission, target)
	if (err == nil) && (view.Bucket(bucketID) == nil) {
		return clustermap.Scope{}, protocol.Errorf(protocol.Code_STALE_MAP,
			"bucket ID %d is not in the cluster map at epoch %d", bucketID, view.Epoch())
	}
	if err == nil {
		err = s.shardStates.bucketNames.CheckBucket(view.Bucket(bucketID))
	}
	return scope, err
}

// convertCallerError returns the refusal of a call's Caller. A gateway would take UNAUTHENTICATED, which means that
// its client's key is revoked, for a refusal of its own credential.
func convertCallerError(call *rpc.Call, err error) error {
	if (err != nil) && (call.KeyID() == protocol.NodeKeyID) &&
		(protocol.GetCode(err) == protocol.Code_UNAUTHENTICATED) {
		return protocol.Errorf(protocol.Code_PERMISSION_DENIED, "%v", err)
	}
	return err
}

// admitKey checks a request about one key, and returns the key's shard.
func (s *Server) admitKey(
	call *rpc.Call, bucketID protocol.BucketID, key string, permission clustermap.Permission,
) (*shardState, error) {
	_, err := s.requireGrant(call.GetCaller(nil), bucketID, permission, clustermap.RequireKey(key))
	if err != nil {
		return nil, err
	}
	return s.shards[s.shards.computeShardID(bucketID, key)], protocol.ValidateKey(key)
}

// queryKey runs a linearizable query on the shard of a key. It needs Create, because its subject is a write.
func (s *Server) queryKey(
	ctx context.Context, call *rpc.Call, bucketID protocol.BucketID, key string,
	query func(*shard.Shard) (rpc.Message, error),
) (rpc.Message, error) {
	state, err := s.admitKey(call, bucketID, key, clustermap.Create)
	if err != nil {
		return nil, err
	}
	return s.queryShard(ctx, state, query)
}

// queryShard runs a linearizable query that has been authorized.
func (s *Server) queryShard(
	ctx context.Context, state *shardState, query func(*shard.Shard) (rpc.Message, error),
) (rpc.Message, error) {
	err := s.host.WaitForRead(ctx, state.id)
	if err != nil {
		return nil, err
	}
	read := state.beginRead()
	response, err := query(read.machine)
	return response, read.checkResult(err)
}

func (s *Server) handleGetOutcome(
	ctx context.Context, call *rpc.Call, request *protocol.GetOutcomeRequest,
) (rpc.Message, error) {
	return s.queryKey(ctx, call, request.BucketId, request.Key, func(machine *shard.Shard) (rpc.Message, error) {
		outcome, err := machine.GetOutcome(s.host.DB(), request)
		shardID := s.shards.computeShardID(request.BucketId, request.Key)
		if (err == nil) && s.termStarts.hasUnsavedTermStarts(shardID) {
			err = s.termStarts.saveTermStarts(shardID)
		}
		return outcome, err
	})
}

func (s *Server) handleListParts(
	ctx context.Context, call *rpc.Call, request *protocol.ListPartsRequest,
) (rpc.Message, error) {
	request.Limit = min(request.Limit, protocol.MaxListEntries)
	return s.queryKey(ctx, call, request.BucketId, request.Key, func(machine *shard.Shard) (rpc.Message, error) {
		response, err := machine.ListParts(s.host.DB(), request)
		if (err == nil) && (len(request.PartId) > 0) && (response.Upload.OwnerKeyId != call.KeyID()) {
			// A located span gives access to its plaintext.
			_, err = s.admitKey(call, request.BucketId, request.Key, clustermap.Read)
		}
		err = cmp.Or(err, protocol.CheckAcceptsSpans(request.AcceptsSpans, response))
		if (err == nil) && (len(request.PartId) > 0) {
			err = s.recordRead(call.GetCaller(nil), "read_upload", request.BucketId, request.Key, nil)
		}
		return response, err
	})
}

func (s *Server) handleGetVerdicts(
	ctx context.Context, call *rpc.Call, request *protocol.GetVerdictsRequest,
) (rpc.Message, error) {
	count := len(request.FragmentIds) / protocol.FragmentIDSize
	if count > protocol.MaxBatchFragments {
		return nil, protocol.Errorf(
			protocol.Code_INVALID_ARGUMENT, "request names %d fragments, the limit is %d", count,
			protocol.MaxBatchFragments,
		)
	}
	if s.options.Router.View().Disk(request.DiskId).GetStoreId() != request.DiskStoreId {
		s.options.Router.PromptRefresh()
		return nil, protocol.Errorf(
			protocol.Code_STALE_MAP, "the cluster map does not list store %016x as disk %d", request.DiskStoreId,
			request.DiskId,
		)
	}
	fragmentIDs, err := protocol.ParseFragmentIDs(request.FragmentIds)
	if err != nil {
		return nil, err
	}
	indexesByShard := map[protocol.ShardID][]int{}
	for index, id := range fragmentIDs {
		shardID := id.AttemptID().ShardID(uint32(len(s.shards)))
		indexesByShard[shardID] = append(indexesByShard[shardID], index)
	}
	shardIDs := slices.Collect(maps.Keys(indexesByShard))
	queueCtx, cancel := call.LimitToDeadline(ctx)
	defer cancel()
	reads, redirects, err := s.confirmShardsWith(queueCtx, shardIDs, s.host.ConfirmBackgroundReads)
	if err != nil {
		return nil, err
	}
	response := &protocol.GetVerdictsResponse{Verdicts: make([]byte, len(fragmentIDs)), Redirects: redirects}
	// The epoch is read before the verdicts, so they account for every recovery up to it.
	response.MapEpoch = s.options.Router.View().Epoch()
	if len(reads) == 0 {
		return response, nil // A hung disk may hold every slot of the queue.
	}
	err = s.scans.verdicts.RunJob(ctx, newScanJob(call, iteratorBytes), func(yield func() error) error {
		for _, read := range reads {
			err := yield()
			if err == nil {
				err = s.readVerdicts(
					read, request.DiskId, fragmentIDs, indexesByShard[read.shard.id], response.Verdicts,
				)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	s.termStarts.saveTermStartsOrHoldVerdicts(indexesByShard, response.Verdicts)
	s.deletionGuard.holdUnconfirmedVerdicts(ctx, response)
	return response, nil
}

// readVerdicts sets results[index] to the verdict on fragmentIDs[index], for the indexes of one shard.
func (s *Server) readVerdicts(
	read shardRead, diskID protocol.DiskID, fragmentIDs []protocol.FragmentID, indexes []int, results []byte,
) error {
	shardFragmentIDs := make([]protocol.FragmentID, len(indexes))
	for position, index := range indexes {
		shardFragmentIDs[position] = fragmentIDs[index]
	}
	verdicts, err := read.machine.GetVerdicts(s.host.DB(), diskID, shardFragmentIDs)
	view := s.options.Router.View()
	isHeld := isReclamationHeld(s.host, view, read.shard.id) || view.Disk(diskID).IsReclamationHeld()
	err = read.checkResult(err)
	if err != nil {
		return err
	}
	for position, verdict := range verdicts {
		if isHeld && (verdict != protocol.Verdict_VERDICT_KEEP) {
			verdict = protocol.Verdict_VERDICT_HELD
		}
		results[indexes[position]] = byte(verdict)
	}
	return nil
}
