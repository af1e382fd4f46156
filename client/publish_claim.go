package client

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// In a write-once bucket, two publishers that each stored one of the other's keys could never finish. So the
// manifest's intent is claimed for one source directory at a time, and its holder stores nothing after a conflict.
// No safety property depends on the claim.

const claimPollInterval = time.Second

var errPrefixClaimed = fmt.Errorf("%w: another directory is being published to the prefix", ErrUnavailable)

// isWriteOnce requires that the bucket has been resolved.
func (p *publication) isWriteOnce() bool {
	return p.client.router.View().BucketByName(p.bucket).GetIsWriteOnce()
}

// computeSourceID returns OpenIntent.source_id. A repeated call has the same one, so it resumes without waiting.
func (p *publication) computeSourceID() (uint64, error) {
	if !p.isWriteOnce() {
		return 0, nil
	}
	hostname, hostnameErr := os.Hostname()
	directory, err := filepath.Abs(p.scan.directory)
	return xxh3.HashString(hostname+"\n"+directory) | 1, errors.Join(hostnameErr, err)
}

// commitRunWhenUnclaimed is commitRun, but waits until another source's intent has been committed or aborted.
func (p *publication) commitRunWhenUnclaimed(ctx context.Context) (RunInfo, error) {
	for tryIndex := 0; ; tryIndex++ {
		run, err := p.commitRun(ctx)
		if !errors.Is(err, errPrefixClaimed) {
			return run, err
		}
		if tryIndex == 0 {
			p.client.logger.Warn("waiting until the publish of another directory ends, or is idle for stage_timeout",
				"bucket", p.bucket, "prefix", p.prefix)
		}
		sleepErr := async.Sleep(ctx, claimPollInterval)
		if sleepErr != nil {
			return RunInfo{}, fmt.Errorf("%w: %w", err, sleepErr)
		}
	}
}

// releaseClaim spares the source of the stored objects a wait. After a failure, the intent times out instead.
func (p *publication) releaseClaim(ctx context.Context) {
	if p.client.supportsRunFence() {
		_, _ = p.client.proposeFence(ctx, p.bucket, joinKey(p.prefix, ManifestName), &protocol.FenceManifest{})
	}
}
