package objectio

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxMemberListShardCount keeps the after_keys of a request, which may be empty, within rpc.ComputeElementLimit.
const maxMemberListShardCount = 256

// memberListing is the state of one listing of the members in some shards.
type memberListing struct {
	upload *RunUpload
	visit  func(key string, member stagedMember)

	mutex sync.Mutex
	// afterKeys holds the last listed key of each shard that may have further members.
	afterKeys map[protocol.ShardID]string
	// closedShardIDs holds the shards without an open run upload.
	closedShardIDs []protocol.ShardID
}

// forEachStoredMember lists the members in the given shards, with one request to each metadata server for some
// thousands of them. It calls visit serially.
func (u *RunUpload) forEachStoredMember(
	ctx context.Context, shardIDs []protocol.ShardID, visit func(key string, member stagedMember),
) error {
	return u.newMemberListing(shardIDs, "", visit).listMembers(ctx)
}

func (u *RunUpload) newMemberListing(
	shardIDs []protocol.ShardID, afterKey string, visit func(key string, member stagedMember),
) *memberListing {
	l := &memberListing{upload: u, visit: visit, afterKeys: map[protocol.ShardID]string{}}
	for _, shardID := range shardIDs {
		l.afterKeys[shardID] = afterKey
	}
	return l
}

func (l *memberListing) listMembers(ctx context.Context) (err error) {
	u := l.upload
	c := u.client
	listShard := func(ctx context.Context, shardID protocol.ShardID) error {
		return c.queryShards(ctx, u.target.bucketID, []protocol.ShardID{shardID}, l.fetchSinglePage)
	}
	for (err == nil) && (len(l.afterKeys) > 0) {
		shardIDs := slices.Collect(maps.Keys(l.afterKeys))
		if c.GetSettings().GetEffectiveRevision() >= protocol.Revision5 {
			err = c.queryShards(ctx, u.target.bucketID, shardIDs, l.fetchPages)
		} else {
			err = forEachShard(ctx, shardIDs, listShard)
		}
	}
	return err
}

func (u *RunUpload) newListMembersRequest() *protocol.ListMembersRequest {
	return &protocol.ListMembersRequest{BucketId: u.target.bucketID, Prefix: u.target.Key, Caller: u.owner}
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
	return convertNotLeader(request.ShardId, err)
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
		l.afterKeys[page.ShardId] = listed.Key
		if (l.upload.isSelected != nil) && !l.upload.isSelected(listed.Key) {
			continue
		}
		var member stagedMember
		member.runUploadID, member.uploadID = page.RunUploadId, listed.UploadId
		member.content.Size = int64(listed.Size)
		copy(member.content.Checksum[:], listed.Checksum)
		l.visit(listed.Key, member)
		if listed.IsUnrecorded || listed.AwaitsDisks {
			l.upload.recordMemberFlags(listed)
		}
	}
	if page.RunUploadId == 0 {
		l.closedShardIDs = append(l.closedShardIDs, page.ShardId)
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

// ForgetLostMembers precedes a commit, which checks no fragment. It forgets the members of each shard that has closed
// the run upload, and those that have lost a stripe. Only renewals may run beside it.
func (u *RunUpload) ForgetLostMembers(ctx context.Context) error {
	var view *clustermap.View
	var refresher errgroup.Group
	refresher.Go(func() (err error) {
		view, _, err = u.client.GetRecentView(ctx)
		return err
	})
	// Unless a disk was lost, the IDs suffice. This key follows all that begin with the prefix and its slash.
	err := u.forgetLostMembersAfter(ctx, strings.TrimSuffix(u.target.Key, "/")+"0")
	err = cmp.Or(refresher.Wait(), err)
	if (err == nil) && view.MayHaveLostDiskSince(u.checkedView) {
		err = u.forgetLostMembersAfter(ctx, "")
	}
	if err == nil {
		u.checkedView = view
	}
	return err
}

// forgetLostMembersAfter finds the closed shards, and the members after afterKey that have lost a stripe.
func (u *RunUpload) forgetLostMembersAfter(ctx context.Context, afterKey string) error {
	l := u.newMemberListing(u.listUsedShards(), afterKey, func(key string, listed stagedMember) {
		if (listed.uploadID == nil) && (listed.content == Content{}) {
			u.forgetMember(key)
		}
	})
	u.mutex.Lock()
	earlierIDs := slices.Clone(u.ids)
	u.mutex.Unlock()
	err := l.listMembers(ctx)
	if err != nil {
		return err
	}
	for _, shardID := range l.closedShardIDs {
		u.recordClosing(shardID, earlierIDs[shardID])
	}
	return nil
}
