package runs

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/localfile"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// In a write-once bucket, two publishers that each stored one of the other's keys could never finish. So the
// manifest's intent is claimed for one source directory at a time, and its holder stores nothing after a conflict.
// Overlapping runs have different intents. Each publisher opens its own before it looks for the other's, so at least
// one of them finds the other. The enclosing one waits with its claim. The nested one removes only its holder ID,
// since a running publisher of the same directory may share its claim.
// No safety property depends on the claim.

const claimPollInterval = time.Second

var errPrefixClaimed = fmt.Errorf("%w: another directory is being published to the prefix", objectio.ErrUnavailable)

var errEnclosingPrefixClaimed = fmt.Errorf("%w, as a part of an enclosing run", errPrefixClaimed)

// isWriteOnce requires that the bucket has been resolved.
func (p *publication) isWriteOnce() bool {
	return p.client.objects.GetRouter().View().BucketByName(p.bucket).GetIsWriteOnce()
}

// computeSourceID returns OpenIntent.source_id. A repeated call has the same one, so it resumes without waiting.
func (p *publication) computeSourceID() (uint64, error) {
	if !p.isWriteOnce() {
		return 0, nil
	}
	hostname, hostnameErr := os.Hostname()
	directory, pathErr := filepath.Abs(p.scan.directory)
	info, statErr := os.Stat(p.scan.directory)
	err := errors.Join(hostnameErr, pathErr, statErr)
	if err != nil {
		return 0, err
	}
	// Containers with one host name may mount different directories at one path.
	return xxh3.HashString(hostname+"\n"+directory+"\n"+localfile.GetFileID(info)) | 1, nil
}

// commitRunWhenUnclaimed is commitRun, but waits until another source's intent has been committed or aborted.
func (p *publication) commitRunWhenUnclaimed(ctx context.Context) (RunInfo, error) {
	for tryIndex := 0; ; tryIndex++ {
		run, err := p.commitRun(ctx)
		if !errors.Is(err, errPrefixClaimed) {
			return run, err
		}
		if tryIndex == 0 {
			p.logWait(p.prefix)
		}
		sleepErr := async.Sleep(ctx, claimPollInterval)
		if sleepErr != nil {
			return RunInfo{}, fmt.Errorf("%w: %w", err, sleepErr)
		}
	}
}

func (p *publication) logWait(prefix string) {
	p.client.objects.GetLogger().Warn(
		"waiting until the publish of another directory ends, or is idle for stage_timeout",
		"bucket", p.bucket, "prefix", prefix)
}

// checkEnclosingIntents fails with errEnclosingPrefixClaimed if an enclosing intent has files below the prefix.
func (p *publication) checkEnclosingIntents(ctx context.Context) error {
	prefix := joinKey(p.prefix, "")
	for directory := range runfence.ListDirectories(prefix) {
		if (directory == "") || (directory == prefix) {
			continue
		}
		hasIntent, err := p.hasIntent(ctx, directory, prefix[len(directory):])
		if err != nil {
			return err
		}
		if hasIntent {
			return errEnclosingPrefixClaimed
		}
	}
	return nil
}

// waitForOverlappingRuns requires the open intent of the prefix.
// It is checkEnclosingIntents, and then waits for the intents in the run's own directories.
func (p *publication) waitForOverlappingRuns(ctx context.Context) error {
	err := p.checkEnclosingIntents(ctx)
	if err != nil {
		return err
	}
	prefix := joinKey(p.prefix, "")
	nestedDirectories := map[string]ManifestFile{}
	for _, file := range p.manifest.Files {
		for directory := range runfence.ListDirectories(prefix + file.Path) {
			if len(directory) > len(prefix) {
				nestedDirectories[directory] = ManifestFile{Path: directory}
			}
		}
	}
	waitForEntry := func(ctx context.Context, entry *ManifestFile) error { return p.waitForIntent(ctx, entry.Path) }
	return forEachFile(ctx, slices.Collect(maps.Values(nestedDirectories)), p.options.Concurrency, waitForEntry)
}

// waitForIntent returns once the manifest of directory has no open intent.
func (p *publication) waitForIntent(ctx context.Context, directory string) error {
	for tryIndex := 0; ; tryIndex++ {
		hasIntent, err := p.hasIntent(ctx, directory, "")
		if !hasIntent {
			return err
		}
		if tryIndex == 0 {
			p.logWait(directory)
		}
		err = async.Sleep(ctx, claimPollInterval)
		if err != nil {
			return fmt.Errorf("%w: wait for the publish to %q: %w", objectio.ErrUnavailable, directory, err)
		}
	}
}

// hasIntent reports whether the manifest of directory has an open intent with files below subdirectory.
func (p *publication) hasIntent(ctx context.Context, directory, subdirectory string) (bool, error) {
	request := &protocol.FenceManifest{KeepsIntent: true, Subdirectory: subdirectory}
	fence, err := p.client.proposeFence(ctx, p.bucket, directory+ManifestName, request)
	return fence.GetHasIntent(), err
}

// releaseClaim spares another source a wait. After a failure, the intent times out instead.
// holderID is FenceManifest.holder_id.
func (p *publication) releaseClaim(ctx context.Context, holderID uint64) {
	request := &protocol.FenceManifest{HolderId: holderID}
	_, _ = p.client.proposeFence(ctx, p.bucket, joinKey(p.prefix, ManifestName), request)
}
