package client

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A recovery of a shard can restore a version whose fragments were reclaimed, so its metadata proves no content.

// mayPredateRecovery reports whether the content of info may have been committed before its shard's latest recovery.
func mayPredateRecovery(view *clustermap.View, info ObjectInfo) bool {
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

// isLostByRecovery reads an object that may predate a recovery, and reports whether that fails for lack of fragments.
// It is false if the key no longer has the version of info.
func (p *publication) isLostByRecovery(ctx context.Context, info ObjectInfo) (bool, error) {
	view, isCurrent := p.getRecoveryView()
	if isCurrent && !mayPredateRecovery(view, info) {
		return false, nil
	}
	err := p.client.readAndDiscard(ctx, info.Bucket, info.Key, GetOptions{IfVersion: info.Version})
	switch {
	case errors.Is(err, ErrNotFound) || errors.Is(err, ErrPreconditionFailed):
		return false, nil
	case isContentUnreadable(err):
		return true, nil
	}
	return false, err
}

func (c *Client) readAndDiscard(ctx context.Context, bucket, key string, options GetOptions) error {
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
func (c *Client) checkRetainedVersion(ctx context.Context, t target, versionID VersionID) error {
	if c.router.View().Group(c.getShardID(t)).GetRecovery() == nil {
		return nil
	}
	for entry, err := range c.ListKeyVersions(ctx, t.bucket, t.key, MaxPageSize) {
		if err != nil {
			return fmt.Errorf("check the retained version after a recovery: %w", err)
		}
		if entry.IsDeleteMarker || ((versionID != 0) && (entry.VersionID != versionID)) {
			continue
		}
		if entry.IsLatest || !mayPredateRecovery(c.router.View(), entry.ObjectInfo) {
			return nil
		}
		return c.readAndDiscard(ctx, t.bucket, t.key, GetOptions{VersionID: entry.VersionID})
	}
	return nil
}

// commitRenamedRun is commitRun for a write-once key, which accepts only the bytes of its deleted manifest.
// It fails with errRunWasRemoved unless CheckRecoveredRuns has kept a copy of those.
func (p *publication) commitRenamedRun(ctx context.Context) (RunInfo, error) {
	key := joinKey(p.prefix, ManifestName)
	run, err := p.client.findRenamedRun(ctx, p.bucket, key)
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrPermissionDenied) {
		return RunInfo{}, errRunWasRemoved
	}
	if err != nil {
		return RunInfo{}, err
	}
	err = p.client.runWithIntent(ctx, p.bucket, key, run.Manifest.Files, func(condition Condition) error {
		err := p.restoreRun(ctx, run.Manifest)
		if err != nil {
			return err
		}
		condition.IfAbsent = true
		run.ManifestInfo, err = p.client.copyManifest(ctx, run.ManifestInfo, key, condition)
		if errors.Is(err, ErrPreconditionFailed) || errors.Is(err, ErrNotFound) {
			return errCommitInterrupted
		}
		return err
	})
	return run, err
}
