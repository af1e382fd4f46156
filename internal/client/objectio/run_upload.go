package objectio

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxDroppedKeys keeps a RenewRunUpload with the longest keys within the size limit of a command.
const maxDroppedKeys = 48

// RunUpload holds files below one prefix that are durable but invisible, until CommitMembers makes them objects.
// The cluster identifies it by the prefix and the access key, and keeps it for multipart_timeout after its last use,
// unless UseStageTimeout shortens that.
//
// It caches what the shards hold. The cache decides only what is uploaded: a commit names the content that it expects.
// Concurrent calls must have distinct keys.
type RunUpload struct {
	client *Client
	// target has the prefix as its key.
	target Target
	// owner is set if a node uses the run upload on behalf of an access key; see protocol.WithCaller.
	owner  *protocol.Caller
	window PackWindow
	// checkedView is a map at which every cached member was readable.
	checkedView *clustermap.View
	// usesStageTimeout is RunUploadName.uses_stage_timeout.
	usesStageTimeout bool
	// recordedID is that of the run upload which has accepted the latest RecordCommit, or 0.
	recordedID uint64
	// isSelected is nil, or the argument of SelectMembers.
	isSelected func(key string) bool

	mutex sync.Mutex
	// ids holds the highest known ID of the run upload in each shard, or 0 if the shard is known to have none.
	ids []uint64
	// isLoaded is set for each shard whose members have been listed.
	isLoaded []bool
	// A run has millions of members, of which few are uploads. Each key of uploads is in members.
	members map[string]memberContent
	uploads map[string]memberUpload
	// unrecordedKeys holds those of the listed members with StagedMember.is_unrecorded.
	unrecordedKeys []string
	// awaitedKeys holds those of the listed members with StagedMember.awaits_disks.
	awaitedKeys map[string]bool
}

// stagedMember is the cached state of one member.
type stagedMember struct {
	memberContent
	memberUpload
}

// memberContent is lost once its shard has reported a higher ID than runUploadID.
type memberContent struct {
	runUploadID uint64
	// content is unset for an upload that StageParts has not compared with a whole file.
	content Content
}

// memberUpload is zero for a member of a pack.
type memberUpload struct {
	uploadID []byte
	// parts holds the finished parts of uploadID by number. It is nil until they have been listed.
	parts map[uint32]*protocol.Part
	// contentParts are those of parts that hold content.
	contentParts []*protocol.Part
}

// Content identifies the bytes of a file.
type Content struct {
	Size     int64
	Checksum Checksum
}

// SupportsRunUploads requires that a bucket has been resolved.
func (c *Client) SupportsRunUploads() bool { return c.supportsBatches() }

// OpenRunUpload returns the caller's run upload for prefix, which ends with a slash. Its first use creates it.
func (c *Client) OpenRunUpload(ctx context.Context, bucket, prefix string) (*RunUpload, error) {
	t, err := c.resolveTarget(ctx, bucket, prefix)
	if err != nil {
		return nil, err
	}
	if !c.SupportsRunUploads() {
		return nil, fmt.Errorf("%w: a run upload needs v0.5.0 on every metadata server", ErrInvalidArgument)
	}
	u := &RunUpload{client: c, target: t, members: map[string]memberContent{}, uploads: map[string]memberUpload{}}
	u.owner = protocol.GetCaller(ctx)
	u.awaitedKeys = map[string]bool{}
	u.ids = make([]uint64, c.GetSettings().ShardCount)
	u.isLoaded = make([]bool, len(u.ids))
	u.checkedView = c.router.View()
	return u, nil
}

// UseStageTimeout precedes every other use of u. The cluster then discards it after stage_timeout of idleness, unless
// it has a commit record. It has no effect without SupportsCommitRecords.
func (u *RunUpload) UseStageTimeout() { u.usesStageTimeout = u.client.SupportsCommitRecords() }

// SelectMembers precedes every other use of u. Its listings then omit the keys that do not satisfy isSelected.
func (u *RunUpload) SelectMembers(isSelected func(key string) bool) { u.isSelected = isSelected }

// ForgetMembers empties the cache, since another process may have replaced members. LoadMembers fills it again.
func (u *RunUpload) ForgetMembers() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	clear(u.members)
	clear(u.uploads)
	clear(u.isLoaded)
}

// LoadMembers finds what an earlier process has staged in the shards of keys. It lists each shard once.
func (u *RunUpload) LoadMembers(ctx context.Context, keys []string) error {
	shardIDs := make([]protocol.ShardID, len(keys))
	for index, key := range keys {
		shardIDs[index] = u.getShardID(key)
	}
	slices.Sort(shardIDs)
	return u.loadShards(ctx, slices.Compact(shardIDs))
}

// LoadAllMembers is LoadMembers for every shard. It also shows the run upload to operators before it has a member.
func (u *RunUpload) LoadAllMembers(ctx context.Context) error {
	err := u.renewShard(ctx, u.getShardID(u.target.Key), nil)
	if err != nil {
		return err
	}
	return u.loadShards(ctx, ListShardIDs(uint32(len(u.ids))))
}

// forEachShard calls visit concurrently, and returns its first error.
func forEachShard(
	ctx context.Context, shardIDs []protocol.ShardID, visit func(context.Context, protocol.ShardID) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentBatches)
	for _, shardID := range shardIDs {
		group.Go(func() error { return visit(ctx, shardID) })
	}
	return group.Wait()
}

func (u *RunUpload) loadShards(ctx context.Context, shardIDs []protocol.ShardID) error {
	shardIDs = slices.DeleteFunc(shardIDs, func(shardID protocol.ShardID) bool { return u.isLoaded[shardID] })
	err := u.forEachStoredMember(ctx, shardIDs, u.setMember)
	for _, shardID := range shardIDs {
		u.isLoaded[shardID] = err == nil
	}
	return err
}

// reloadMember replaces the cached member of key by the shard's, which another process may have staged.
func (u *RunUpload) reloadMember(ctx context.Context, key string) error {
	u.forgetMember(key)
	shardIDs := []protocol.ShardID{u.getShardID(key)}
	return u.forEachStoredMember(ctx, shardIDs, func(storedKey string, member stagedMember) {
		if storedKey == key {
			u.setMember(key, member)
		}
	})
}

func (u *RunUpload) makeTarget(key string) Target {
	t := u.target
	t.Key = key
	return t
}

func (u *RunUpload) getShardID(key string) protocol.ShardID {
	return protocol.ComputeShardID(u.target.bucketID, key, uint32(len(u.ids)))
}

func (u *RunUpload) makeName() *protocol.RunUploadName {
	return &protocol.RunUploadName{
		Prefix: u.target.Key, UsesStageTimeout: u.usesStageTimeout, SupportsCommitRecords: true,
	}
}

func (u *RunUpload) recordID(shardID protocol.ShardID, runUploadID uint64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.ids[shardID] = max(u.ids[shardID], runUploadID)
}

// recordClosing keeps the ID of a later run upload, which a renewal may have created.
func (u *RunUpload) recordClosing(shardID protocol.ShardID, runUploadID uint64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.ids[shardID] <= runUploadID {
		u.ids[shardID] = 0
	}
}

func (u *RunUpload) listUsedShards() (shardIDs []protocol.ShardID) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for shardID, runUploadID := range u.ids {
		if runUploadID != 0 {
			shardIDs = append(shardIDs, protocol.ShardID(shardID))
		}
	}
	return shardIDs
}

func (u *RunUpload) getMember(key string) (_ stagedMember, isStaged bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	member, isStaged := u.members[key]
	if !isStaged || (member.runUploadID != u.ids[u.getShardID(key)]) {
		return stagedMember{}, false
	}
	return stagedMember{member, u.uploads[key]}, true
}

func (u *RunUpload) setMember(key string, member stagedMember) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.members[key] = member.memberContent
	if member.uploadID == nil {
		delete(u.uploads, key)
	} else {
		u.uploads[key] = member.memberUpload
	}
}

func (u *RunUpload) forgetMember(key string) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	delete(u.members, key)
	delete(u.uploads, key)
}

// GetContent returns what a commit of key would store. It is zero for a member that has only some parts of a file.
func (u *RunUpload) GetContent(key string) (_ Content, isStaged bool) {
	member, isStaged := u.getMember(key)
	return member.content, isStaged
}

// AwaitsDisks reports whether LoadMembers has found a member of key that is unreadable until some disks return.
func (u *RunUpload) AwaitsDisks(key string) bool {
	_, isStaged := u.getMember(key)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return isStaged && u.awaitedKeys[key]
}

// proposeCommand sends a command that creates or renews the run upload of a shard, and returns its ID there.
func (u *RunUpload) proposeCommand(
	ctx context.Context, shardID protocol.ShardID, key string, command *protocol.Command,
) (runUploadID uint64, err error) {
	command.RunUpload = cmp.Or(command.RunUpload, u.makeName())
	result, err := u.client.proposeToShard(ctx, shardID, u.makeTarget(key), command, ErrUnavailable)
	if err != nil {
		return 0, err
	}
	u.recordID(shardID, result.RunUploadId)
	return result.RunUploadId, nil
}

func (u *RunUpload) renewShard(ctx context.Context, shardID protocol.ShardID, droppedKeys []string) error {
	renewal := &protocol.Command_RenewRunUpload{RenewRunUpload: &protocol.RenewRunUpload{DroppedKeys: droppedKeys}}
	_, err := u.proposeCommand(ctx, shardID, u.target.Key, &protocol.Command{Operation: renewal})
	return err
}

// RenewUntilDone keeps the run upload open until ctx ends. It also detects the shards that have lost their members.
func (u *RunUpload) RenewUntilDone(ctx context.Context) {
	for {
		settings := u.client.GetSettings()
		multipartTimeout := time.Duration(settings.MultipartTimeoutMs) * time.Millisecond
		interval := min(settings.StageTimeout(), multipartTimeout/renewalsPerTimeout)
		if u.usesStageTimeout {
			interval = min(interval, settings.StageTimeout()/renewalsPerTimeout)
		}
		if async.Sleep(ctx, interval) != nil {
			return
		}
		_ = forEachShard(ctx, u.listUsedShards(), func(ctx context.Context, shardID protocol.ShardID) error {
			// An unavailable shard must not cancel the renewals of the others.
			_ = u.renewShard(ctx, shardID, nil)
			return nil
		})
	}
}

// DropMembers removes the members whose keys do not satisfy isKept.
func (u *RunUpload) DropMembers(ctx context.Context, isKept func(key string) bool) error {
	keysByShard := map[protocol.ShardID][]string{}
	var shardIDs []protocol.ShardID
	u.mutex.Lock()
	for key := range u.members {
		if !isKept(key) {
			shardID := u.getShardID(key)
			if keysByShard[shardID] == nil {
				shardIDs = append(shardIDs, shardID)
			}
			keysByShard[shardID] = append(keysByShard[shardID], key)
			// After a failure, the shard releases the member with the run upload.
			delete(u.members, key)
			delete(u.uploads, key)
		}
	}
	u.mutex.Unlock()
	return forEachShard(ctx, shardIDs, func(ctx context.Context, shardID protocol.ShardID) error {
		for keys := range slices.Chunk(keysByShard[shardID], maxDroppedKeys) {
			err := u.renewShard(ctx, shardID, keys)
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// Abort discards the members that are not committed, in the shards that u has used or listed.
func (u *RunUpload) Abort(ctx context.Context) error {
	return u.client.abortRunUpload(ctx, u.target, "", u.listUsedShards())
}

// AbortInAllShards is Abort, and then finds those of an earlier process in the other shards. It ends the use of u.
func (u *RunUpload) AbortInAllShards(ctx context.Context) error {
	err := u.Abort(ctx)
	if err != nil {
		return err
	}
	clear(u.ids)
	err = u.loadShards(ctx, ListShardIDs(uint32(len(u.ids))))
	return cmp.Or(u.Abort(ctx), err)
}

func (c *Client) abortRunUpload(ctx context.Context, t Target, ownerKeyID string, shardIDs []protocol.ShardID) error {
	return forEachShard(ctx, shardIDs, func(ctx context.Context, shardID protocol.ShardID) error {
		command := &protocol.Command{
			RunUpload: &protocol.RunUploadName{Prefix: t.Key, OwnerKeyId: ownerKeyID},
			Operation: &protocol.Command_AbortRunUpload{AbortRunUpload: &protocol.AbortRunUpload{}},
		}
		_, err := c.proposeToShard(ctx, shardID, t, command, ErrUnavailable)
		return err
	})
}
