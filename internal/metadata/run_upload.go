package metadata

import (
	"cmp"
	"context"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// maxListedMemberCount is the number of members after which a response takes no page of a further shard.
const maxListedMemberCount = 4 * protocol.MaxListEntries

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

// runShardListing runs a linearizable query of one shard, for up to MaxListEntries rows, in class.
func (s *Server) runShardListing(
	ctx context.Context, call *rpc.Call, class *admission.JobClass, shardID protocol.ShardID,
	query func(*shard.Shard) error,
) (err error) {
	scan := &shardScan{workBytes: iteratorBytes + estimatePageBytes(protocol.MaxListEntries)}
	scan.reads, scan.redirects, err = s.confirmScanShards(ctx, call, []protocol.ShardID{shardID})
	if err != nil {
		return err
	}
	scan.readShards = func(reads []shardRead, _ func() error) error {
		if len(reads) > 0 {
			return query(reads[0].machine)
		}
		refusal := protocol.Errorf(protocol.Code_NOT_LEADER, "this server does not lead shard %d", shardID)
		refusal.LeaderNodeId = scan.redirects[0].LeaderNodeId
		return refusal
	}
	return s.runShardScan(ctx, call, class, scan)
}

func (s *Server) handleListMembers(
	ctx context.Context, call *rpc.Call, request *protocol.ListMembersRequest,
) (rpc.Message, error) {
	caller := call.GetCaller(request.Caller)
	_, err := s.requireGrant(caller, request.BucketId, clustermap.Create, clustermap.RequireKey(request.Prefix))
	err = cmp.Or(convertCallerError(call, err), protocol.ValidateKey(request.Prefix))
	if err != nil {
		return nil, err
	}
	var response *protocol.ListMembersResponse
	unreadableDisks := findUnreadableDisks(s.options.Router.View())
	if len(request.ShardIds) > 0 {
		response, err = s.listMemberPages(ctx, call, request, unreadableDisks)
	} else {
		err = s.runShardListing(ctx, call, s.scans.batches, request.ShardId, func(machine *shard.Shard) (err error) {
			if request.RecordChunkIndex != nil {
				response, err = machine.ReadCommitRecord(s.host.DB(), request, caller.KeyId)
			} else {
				response, err = machine.ListMembers(s.host.DB(), request, caller.KeyId, unreadableDisks)
			}
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	view := s.options.Router.View()
	response.MayDelete = s.authorizePrefixDeletion(view, caller.KeyId, request.BucketId, request.Prefix) == nil
	hasMembers := func(page *protocol.MemberPage) bool { return len(page.Members) > 0 }
	if (len(response.Members)+len(response.RecordChunk) > 0) || slices.ContainsFunc(response.Pages, hasMembers) {
		err = s.recordRead(caller, listUploadsAction, request.BucketId, request.Prefix, nil)
	}
	return response, err
}

func findUnreadableDisks(view *clustermap.View) shard.UnreadableDisks {
	disks := shard.UnreadableDisks{All: view.FindUnreadableDisks(), Replaced: map[protocol.DiskID]bool{}}
	for diskID := range disks.All {
		// An operator gives up a destroyed disk by draining it, which clears is_replaced.
		if view.IsDiskGone(diskID, false) || (view.GetDiskState(view.Disk(diskID)) == protocol.State_STATE_DRAINING) {
			disks.Replaced[diskID] = true
		}
	}
	return disks
}

// listMemberPages answers request.ShardIds, with one page after another until it has maxListedMemberCount members.
func (s *Server) listMemberPages(
	ctx context.Context, call *rpc.Call, request *protocol.ListMembersRequest, unreadableDisks shard.UnreadableDisks,
) (_ *protocol.ListMembersResponse, err error) {
	afterKeys := map[protocol.ShardID]string{}
	for index := range min(len(request.ShardIds), len(request.AfterKeys)) {
		afterKeys[request.ShardIds[index]] = request.AfterKeys[index]
	}
	if len(afterKeys) != max(len(request.ShardIds), len(request.AfterKeys)) {
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"the request has %d shard_ids and %d after_keys, expected equally many, and distinct shards",
			len(request.ShardIds), len(request.AfterKeys))
	}
	const maxMemberCount = maxListedMemberCount + protocol.MaxListEntries
	scan := &shardScan{workBytes: iteratorBytes + maxMemberCount*(decodedRowBytes+protocol.MaxKeyBytes)}
	scan.reads, scan.redirects, err = s.confirmScanShards(ctx, call, request.ShardIds)
	if err != nil {
		return nil, err
	}
	ownerKeyID := call.GetCaller(request.Caller).KeyId
	response := &protocol.ListMembersResponse{}
	scan.readShards = func(reads []shardRead, yield func() error) error {
		response.Pages = nil
		for index, memberCount := 0, 0; (index < len(reads)) && (memberCount < maxListedMemberCount); index++ {
			err := yield()
			if err != nil {
				return err
			}
			shardID := reads[index].shard.id
			request.AfterKey = afterKeys[shardID]
			page, err := reads[index].machine.ListMembers(s.host.DB(), request, ownerKeyID, unreadableDisks)
			if err != nil {
				return err
			}
			memberCount += len(page.Members)
			response.Pages = append(response.Pages, &protocol.MemberPage{
				ShardId: shardID, RunUploadId: page.RunUploadId, Members: page.Members, IsTruncated: page.IsTruncated,
			})
		}
		return nil
	}
	err = s.runShardScan(ctx, call, s.scans.batches, scan)
	response.Redirects = scan.redirects
	return response, err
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
	var response *protocol.ListRunUploadsResponse
	if len(request.RecordShardIds) > 0 {
		response, err = s.listCommitRecords(ctx, call, request, scope)
	} else {
		err = s.runShardListing(ctx, call, s.scans.listings, request.ShardId, func(machine *shard.Shard) (err error) {
			response, err = machine.ListRunUploads(s.host.DB(), request, scope)
			return err
		})
	}
	if (err == nil) && (len(response.RunUploads) > 0) {
		err = s.recordRead(call.GetCaller(nil), listUploadsAction, request.BucketId, request.Prefix, nil)
	}
	return response, err
}

// listCommitRecords answers request.RecordShardIds with the first MaxListEntries records of those shards.
func (s *Server) listCommitRecords(
	ctx context.Context, call *rpc.Call, request *protocol.ListRunUploadsRequest, scope shard.KeyScope,
) (_ *protocol.ListRunUploadsResponse, err error) {
	scan := &shardScan{workBytes: iteratorBytes + 2*estimatePageBytes(protocol.MaxListEntries)}
	scan.reads, scan.redirects, err = s.confirmScanShards(ctx, call, request.RecordShardIds)
	if err != nil {
		return nil, err
	}
	var records []*protocol.RunUploadSummary
	scan.readShards = func(reads []shardRead, yield func() error) error {
		records = nil
		for _, read := range reads {
			if read.machine.GetStats().CommitRecordCount == 0 {
				continue
			}
			err := yield()
			if err != nil {
				return err
			}
			page, err := read.machine.ListRunUploads(s.host.DB(), request, scope)
			if err != nil {
				return err
			}
			records = append(records, page.RunUploads...)
			slices.SortFunc(records, func(a, b *protocol.RunUploadSummary) int {
				return cmp.Or(
					cmp.Compare(a.Name.Prefix, b.Name.Prefix), cmp.Compare(a.Name.OwnerKeyId, b.Name.OwnerKeyId))
			})
			records = records[:min(len(records), protocol.MaxListEntries)]
		}
		return nil
	}
	err = s.runShardScan(ctx, call, s.scans.listings, scan)
	response := &protocol.ListRunUploadsResponse{RunUploads: records, Redirects: scan.redirects}
	if len(records) == protocol.MaxListEntries {
		response.NextAfter = records[len(records)-1].Name
	}
	return response, err
}

// ListIdleCommits returns those of the shards that this server leads, for a runs.CommitResolver.
func (s *Server) ListIdleCommits() (commits []protocol.IdleCommit) {
	for shardID := range protocol.ShardID(s.options.Router.View().Settings().GetShardCount()) {
		s.runQuery(func() {
			if s.IsShardLeader(shardID) {
				commits = append(commits, s.listShardIdleCommits(shardID)...)
			}
		})
	}
	return commits
}

func (s *Server) listShardIdleCommits(shardID protocol.ShardID) []protocol.IdleCommit {
	read := s.shardStates.getState(shardID).beginRead()
	commits, err := read.machine.ListIdleCommits(s.host.DB(), s.options.Router.View().Settings().StageTimeoutMs)
	err = read.checkResult(err)
	if err != nil {
		s.options.Logger.Warn("cannot list the idle commits of runs", "shard_id", shardID, "error", err)
		return nil
	}
	for index := range commits {
		commits[index].ShardID = shardID
	}
	return commits
}
