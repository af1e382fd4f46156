package client

import (
	"context"
	"errors"
	"io"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A recovery of a shard can restore a version whose fragments were reclaimed, so its metadata proves no content.

// getRecoveryView returns a map with every recovery before the first call, or nil if the control group is unavailable.
func (p *publication) getRecoveryView(ctx context.Context) *clustermap.View {
	p.recoveryViewOnce.Do(func() {
		view, isCurrent, err := p.client.getRecentView(ctx)
		if (err == nil) && isCurrent {
			p.recoveryView = view
		}
	})
	return p.recoveryView
}

// mayPredateRecovery reports whether the content of info may have been committed before its shard's latest recovery.
func (p *publication) mayPredateRecovery(ctx context.Context, info ObjectInfo) bool {
	view := p.getRecoveryView(ctx)
	if (view == nil) || (view.BucketByName(info.Bucket) == nil) {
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
	if !p.mayPredateRecovery(ctx, info) {
		return false, nil
	}
	reader, err := p.client.Get(ctx, info.Bucket, info.Key, GetOptions{IfVersion: info.Version})
	if err == nil {
		defer reader.Close()
		_, err = reader.WriteTo(io.Discard)
	}
	switch {
	case errors.Is(err, ErrNotFound) || errors.Is(err, ErrPreconditionFailed):
		return false, nil
	case errors.Is(err, ErrUnreadable) || errors.Is(err, ErrChecksumMismatch):
		return true, nil
	}
	return false, err
}
