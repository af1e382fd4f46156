package objectio

import (
	"context"
	"fmt"
	"io"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A recovery of a shard can restore a version whose fragments were reclaimed, so its metadata proves no content.

// MayPredateRecovery reports whether the content of info may have been committed before its shard's latest recovery.
func MayPredateRecovery(view *clustermap.View, info ObjectInfo) bool {
	if view.BucketByName(info.Bucket) == nil {
		return true
	}
	bucket := view.BucketByName(info.Bucket)
	shardID := protocol.ComputeShardID(bucket.Id, info.Key, view.Settings().ShardCount)
	// An undelete gives old content a new version. It keeps the version ID, but the null ID is no log index.
	commitIndex := min(info.Version, uint64(info.VersionID))
	if (info.VersionID == NullVersionID) && (bucket.RetentionPolicy != nil) {
		commitIndex = 0
	}
	return commitIndex < view.Group(shardID).GetRecovery().GetFirstIndex()
}

// ReadAndDiscard verifies that a whole version is readable.
func (c *Client) ReadAndDiscard(ctx context.Context, bucket, key string, options GetOptions) error {
	reader, err := c.Get(ctx, bucket, key, options)
	if err != nil {
		return err
	}
	defer reader.Close()
	_, err = reader.WriteTo(io.Discard)
	return err
}

// checkRetainedVersion reads the version that an Undelete selects, if a recovery may have restored it without its
// fragments. It leaves every other refusal to the shard.
func (c *Client) checkRetainedVersion(ctx context.Context, t Target, versionID VersionID) error {
	if c.router.View().Group(c.GetShardID(t)).GetRecovery() == nil {
		return nil
	}
	for entry, err := range c.ListKeyVersions(ctx, t.bucket, t.Key, MaxPageSize) {
		if err != nil {
			return fmt.Errorf("check the retained version after a recovery: %w", err)
		}
		if entry.IsDeleteMarker || ((versionID != 0) && (entry.VersionID != versionID)) {
			continue
		}
		if entry.IsLatest || !MayPredateRecovery(c.router.View(), entry.ObjectInfo) {
			return nil
		}
		return c.ReadAndDiscard(ctx, t.bucket, t.Key, GetOptions{VersionID: entry.VersionID})
	}
	return nil
}
