package objectio

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// RunUploadInfo describes the files that an unfinished Publish has uploaded, and that are not yet visible.
// The cluster discards them once it has been idle for multipart_timeout at the latest.
type RunUploadInfo struct {
	// Prefix ends with a slash. Owner is the publisher's access key.
	Bucket, Prefix, Owner string
	// A running publisher advances ActiveAt at least once in each stage_timeout.
	CreatedAt, ActiveAt time.Time
	FileCount           int64
	Size                int64
}

// ListRunUploads returns the run uploads whose prefixes begin with prefix, in order of prefix and then of owner.
// It omits those on whose prefixes the caller has no create or write grant.
func (c *Client) ListRunUploads(ctx context.Context, bucket, prefix string) ([]RunUploadInfo, error) {
	incarnation, err := c.ResolveBucket(ctx, bucket, Incarnation{})
	if err != nil {
		return nil, WrapError("list run uploads in", bucket, "", err)
	}
	var mutex sync.Mutex
	infos := map[[2]string]RunUploadInfo{}
	addSummary := func(summary *protocol.RunUploadSummary) {
		mutex.Lock()
		defer mutex.Unlock()
		name := [2]string{summary.Name.GetPrefix(), summary.Name.GetOwnerKeyId()}
		createdAt := convertTime(summary.CreatedUnixMs)
		first := RunUploadInfo{Bucket: bucket, Prefix: name[0], Owner: name[1], CreatedAt: createdAt}
		info := cmp.Or(infos[name], first)
		info.CreatedAt = convertTime(min(summary.CreatedUnixMs, info.CreatedAt.UnixMilli()))
		info.ActiveAt = convertTime(max(summary.ActiveUnixMs, info.ActiveAt.UnixMilli()))
		info.FileCount += int64(summary.MemberCount)
		info.Size += int64(summary.MemberBytes)
		infos[name] = info
	}
	listShard := func(ctx context.Context, shardID protocol.ShardID) error {
		request := &protocol.ListRunUploadsRequest{ShardId: shardID, BucketId: incarnation.bucketID, Prefix: prefix}
		for {
			response := &protocol.ListRunUploadsResponse{}
			err := c.queryQueuedShard(ctx, request.BucketId, shardID, protocol.Method_LIST_RUN_UPLOADS,
				request, response)
			if err != nil {
				return err
			}
			for _, summary := range response.RunUploads {
				addSummary(summary)
			}
			if response.NextAfter == nil {
				return nil
			}
			request.After = response.NextAfter
		}
	}
	err = forEachShard(ctx, ListShardIDs(c.GetSettings().ShardCount), listShard)
	if err != nil {
		return nil, WrapError("list run uploads in", bucket, "", err)
	}
	return slices.SortedFunc(maps.Values(infos), func(a, b RunUploadInfo) int {
		return cmp.Or(cmp.Compare(a.Prefix, b.Prefix), cmp.Compare(a.Owner, b.Owner))
	}), nil
}

// AbortRunUpload discards the files of an element of ListRunUploads. A publisher that is still running uploads them
// again. Another owner's run upload needs a write grant on its prefix. After an error, repeat the call.
// In a write-once bucket, it fails with ErrPreconditionFailed once the publisher has begun its commit.
func (c *Client) AbortRunUpload(ctx context.Context, info RunUploadInfo) error {
	return c.RunWithKey(ctx, "abort run upload of", info.Bucket, info.Prefix, func(t Target) error {
		err := c.checkNoFinalCommit(ctx, info)
		if err != nil {
			return err
		}
		return c.abortRunUpload(ctx, t, info.Owner, ListShardIDs(c.GetSettings().ShardCount))
	})
}

// checkNoFinalCommit fails if only the run upload of info may be able to complete the visible files of its prefix.
func (c *Client) checkNoFinalCommit(ctx context.Context, info RunUploadInfo) error {
	if !c.router.View().BucketByName(info.Bucket).GetIsWriteOnce() {
		return nil
	}
	record, err := c.FindCommitRecord(ctx, info.Bucket, info.Prefix, cmp.Or(info.Owner, c.accessKey))
	if (err != nil) || (record == nil) {
		return err
	}
	return fmt.Errorf("%w: its commit has begun, and the write-once bucket accepts no other content for the visible "+
		"files; the cluster finishes it after stage_timeout, unless the prefix is removed", ErrPreconditionFailed)
}
