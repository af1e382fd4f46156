package objectio

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxMemberListShardCount keeps the after_keys of a request, which may be empty, within rpc.ComputeElementLimit.
const maxMemberListShardCount = 256

// memberListing is the state of one RunUpload.forEachStoredMember.
type memberListing struct {
	upload *RunUpload
	visit  func(key string, member stagedMember)

	mutex sync.Mutex
	// afterKeys holds the last listed key of each shard that may have further members.
	afterKeys map[protocol.ShardID]string
}

// forEachStoredMember lists the members in the given shards, with one request to each metadata server for some
// thousands of them. It calls visit serially.
func (u *RunUpload) forEachStoredMember(
	ctx context.Context, shardIDs []protocol.ShardID, visit func(key string, member stagedMember),
) (err error) {
	l := &memberListing{upload: u, visit: visit, afterKeys: map[protocol.ShardID]string{}}
	for _, shardID := range shardIDs {
		l.afterKeys[shardID] = ""
	}
	c := u.client
	listShard := func(ctx context.Context, shardID protocol.ShardID) error {
		return c.queryShards(ctx, u.target.bucketID, []protocol.ShardID{shardID}, l.fetchSinglePage)
	}
	for (err == nil) && (len(l.afterKeys) > 0) {
		shardIDs = slices.Collect(maps.Keys(l.afterKeys))
		if c.GetSettings().GetEffectiveRevision() >= protocol.Revision5 {
			err = c.queryShards(ctx, u.target.bucketID, shardIDs, l.fetchPages)
		} else {
			err = forEachShard(ctx, shardIDs, listShard)
		}
	}
	return err
}

func (u *RunUpload) newListMembersRequest() *protocol.ListMembersRequest {
	return &protocol.ListMembersRequest{BucketId: u.target.bucketID, Prefix: u.target.Key}
}

// fetchPages is a shardsQuery. The shards that get no page stay in afterKeys.
func (l *memberListing) fetchPages(send sendFunction, shardIDs []protocol.ShardID) ([]*protocol.Redirect, error) {
	shardIDs = shardIDs[:min(len(shardIDs), maxMemberListShardCount)]
	request := l.upload.newListMembersRequest()
	for _, shardID := range shardIDs {
		request.ShardIds = append(request.ShardIds, shardID)
		request.AfterKeys = append(request.AfterKeys, l.getAfterKey(shardID))
	}
	response := &protocol.ListMembersResponse{}
	err := send(protocol.Method_LIST_MEMBERS, request, response)
	if err != nil {
		return nil, err
	}
	if (len(response.Pages) == 0) && (len(response.Redirects) < len(shardIDs)) {
		return nil, fmt.Errorf("a metadata server returned no page of members for %d shards", len(shardIDs))
	}
	for _, page := range response.Pages {
		l.visitPage(page)
	}
	return response.Redirects, nil
}

// fetchSinglePage is a shardsQuery for one shard. v0.7.0 removes it.
func (l *memberListing) fetchSinglePage(send sendFunction, shardIDs []protocol.ShardID) ([]*protocol.Redirect, error) {
	request := l.upload.newListMembersRequest()
	request.ShardId = shardIDs[0]
	request.AfterKey = l.getAfterKey(request.ShardId)
	response := &protocol.ListMembersResponse{}
	err := send(protocol.Method_LIST_MEMBERS, request, response)
	if err == nil {
		l.visitPage(&protocol.MemberPage{
			ShardId: request.ShardId, RunUploadId: response.RunUploadId, Members: response.Members,
			IsTruncated: response.IsTruncated,
		})
	}
	return nil, err
}

func (l *memberListing) getAfterKey(shardID protocol.ShardID) string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.afterKeys[shardID]
}

func (l *memberListing) visitPage(page *protocol.MemberPage) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.upload.recordID(page.ShardId, page.RunUploadId)
	for _, listed := range page.Members {
		var member stagedMember
		member.runUploadID, member.uploadID = page.RunUploadId, listed.UploadId
		member.content.Size = int64(listed.Size)
		copy(member.content.Checksum[:], listed.Checksum)
		l.visit(listed.Key, member)
		l.afterKeys[page.ShardId] = listed.Key
	}
	if !page.IsTruncated {
		delete(l.afterKeys, page.ShardId)
	}
}

// MayDelete reports whether the caller's grants allow the delete of every key below the prefix.
// It asks the shard of key.
func (u *RunUpload) MayDelete(ctx context.Context, key string) (bool, error) {
	request := u.newListMembersRequest()
	request.ShardId = u.getShardID(key)
	response := &protocol.ListMembersResponse{}
	err := u.client.queryQueuedShard(ctx, u.target.bucketID, request.ShardId, protocol.Method_LIST_MEMBERS, request,
		response)
	return response.MayDelete, err
}
