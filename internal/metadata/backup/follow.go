package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/base/async"
)

const (
	// followInterval is the mean time between two reads of a group's log.
	followInterval       = 4 * time.Second
	followRequestTimeout = 10 * time.Second
	minManifestInterval  = time.Second
)

type snapshotResult struct {
	next groupCopy
	err  error
}

// followGroup keeps the group's copy current until ctx ends or a failure is not retryable. Snapshots and the
// verification run in tasks, so the current copy goes on following the log however long they take.
func (c *groupCopier) followGroup(ctx context.Context, tasks *errgroup.Group) error {
	tasks.Go(func() error { return c.wrapError(c.verifyCopy(ctx)) })
	// pending is nil unless a snapshot is being read.
	var pending chan snapshotResult
	err := c.updateCopy(ctx)
	for ctx.Err() == nil {
		switch {
		case errors.Is(err, errNeedsSnapshot):
			if pending == nil {
				pending = c.startSnapshot(ctx, tasks)
			}
		case isRetryable(err) && c.Router.HasGenesisMismatch():
			return fmt.Errorf("the cluster has formed anew: no server with genesis ID %d answers", c.genesisID)
		case isRetryable(err) || errors.Is(err, errUnconfirmedRecovery):
			c.failureLog.Do(func() { c.Logger.Warn("the backup is delayed", "error", c.wrapError(err)) })
		case err != nil:
			return c.wrapError(err)
		}
		select {
		case result := <-pending:
			pending = nil
			err = result.err
			if err == nil {
				err = c.replaceCopy(ctx, result.next)
			}
		case <-time.After(async.AddJitter(followInterval, 50, 150)):
			err = c.updateCopy(ctx)
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (c *groupCopier) startSnapshot(ctx context.Context, tasks *errgroup.Group) chan snapshotResult {
	result := make(chan snapshotResult, 1)
	tasks.Go(func() error {
		next, err := c.readSnapshot(ctx)
		result <- snapshotResult{next: next, err: err}
		return nil
	})
	return result
}

// replaceCopy commits a new copy, unless it cannot be extended as far as the current one. The shard may already have
// reclaimed the fragments of an older state.
func (c *groupCopier) replaceCopy(ctx context.Context, next groupCopy) error {
	err := c.prepareReplacement(ctx, next)
	if err != nil {
		return err
	}
	if (next.RecoveryEpoch != c.current.RecoveryEpoch) || (next.Index >= c.current.Index) {
		return c.commitCopy(ctx, next)
	}
	extended, err := c.readLog(ctx, next)
	if err != nil {
		return cmp.Or(c.directory.removeFiles(next.listFileNames()...), err)
	}
	return c.commitCopy(ctx, extended)
}
