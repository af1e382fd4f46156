package runs

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/localfile"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Two publishers that each stored one of the other's keys would both fail. So the manifest's intent is claimed for the
// files of one source at a time, until its holders have released it or are idle for getClaimTimeout.
// Overlapping runs have different intents. Each publisher opens its own before it looks for the other's, so at least
// one of them finds the other. The enclosing one waits with its claim. The nested one removes only its holder ID,
// since a running publisher of the same files may share its claim.
// No safety property depends on the claim.

const (
	claimPollInterval = time.Second
	// shortClaimTimeout bounds the wait for an interrupted publisher.
	shortClaimTimeout = 15 * time.Second
)

var errPrefixClaimed = fmt.Errorf("%w: other files are being published to the prefix, "+
	"or that was interrupted within stage_timeout", objectio.ErrUnavailable)

var errEnclosingPrefixClaimed = fmt.Errorf("%w; they are a part of an enclosing run", errPrefixClaimed)

// isWriteOnce requires that the bucket has been resolved.
func (p *publication) isWriteOnce() bool {
	return p.client.objects.GetRouter().View().BucketByName(p.bucket).GetIsWriteOnce()
}

// getClaimTimeout requires that the bucket has been resolved. In a write-once bucket, a conflict is final,
// so there a paused publisher keeps its claim for as long as its intent.
func (c *Client) getClaimTimeout(bucket string) time.Duration {
	view := c.objects.GetRouter().View()
	if view.BucketByName(bucket).GetIsWriteOnce() {
		return view.Settings().StageTimeout()
	}
	return min(shortClaimTimeout, view.Settings().StageTimeout())
}

// computeSourceID returns OpenIntent.source_id. It identifies the content of the files by their state, without a read.
// A repeated call resumes without waiting, also on another host that mounts the directory.
func (p *publication) computeSourceID() (uint64, error) {
	info, err := os.Stat(p.scan.directory)
	if err != nil {
		return 0, err
	}
	// The inode number distinguishes directories that were written within one tick of the file system's clock.
	record := binary.BigEndian.AppendUint64(nil, localfile.GetInodeNumber(info))
	hasher := xxh3.New()
	for index, file := range p.scan.manifest.Files {
		record = p.scan.states[index].AppendFingerprint(record)
		record = append(append(record, file.Path...), 0)
		_, _ = hasher.Write(record) // It never fails.
		record = record[:0]
	}
	return hasher.Sum64() | 1, nil
}

// commitRunWhenUnclaimed is commitRun, but waits until another source's intent has been committed or aborted.
func (p *publication) commitRunWhenUnclaimed(ctx context.Context) (RunInfo, error) {
	for tryIndex := 0; ; tryIndex++ {
		run, err := p.commitRun(ctx)
		if !errors.Is(err, errPrefixClaimed) {
			return run, err
		}
		if tryIndex == 0 {
			p.reportWait(p.prefix)
		}
		sleepErr := async.Sleep(ctx, claimPollInterval)
		if sleepErr != nil {
			return RunInfo{}, fmt.Errorf("%w: %w", err, sleepErr)
		}
	}
}

func (p *publication) reportWait(prefix string) {
	p.client.objects.GetLogger().Warn(
		"waiting until the publish of other files ends, or is idle for the timeout",
		"bucket", p.bucket, "prefix", prefix, "timeout", p.client.getClaimTimeout(p.bucket))
	if p.options.OnWait != nil {
		p.waitReport.Do(p.options.OnWait)
	}
}

// listEnclosingFences returns the fences that find the enclosing intents with files below the prefix.
func (p *publication) listEnclosingFences() (members []*protocol.FenceMember) {
	prefix := joinKey(p.prefix, "")
	for directory := range runfence.ListDirectories(prefix) {
		if (directory != "") && (directory != prefix) {
			request := &protocol.FenceManifest{KeepsIntent: true, Subdirectory: prefix[len(directory):]}
			members = append(members, &protocol.FenceMember{Key: directory + ManifestName, Fence: request})
		}
	}
	return members
}

// listNestedFences returns the fences that find the intents in the run's own directories.
func (p *publication) listNestedFences() (members []*protocol.FenceMember) {
	prefix := joinKey(p.prefix, "")
	previousKey := prefix
	previousParent := ""
	for _, file := range p.scan.manifest.Files {
		if getParentPath(file.Path) == previousParent {
			continue
		}
		previousParent = getParentPath(file.Path)
		key := prefix + file.Path
		for directory := range runfence.ListDirectories(key) {
			// The keys below a directory are adjacent.
			if !strings.HasPrefix(previousKey, directory) {
				request := &protocol.FenceManifest{KeepsIntent: true}
				members = append(members, &protocol.FenceMember{Key: directory + ManifestName, Fence: request})
			}
		}
		previousKey = key
	}
	return members
}

// checkEnclosingIntents fails with errEnclosingPrefixClaimed if an enclosing intent has files below the prefix.
func (p *publication) checkEnclosingIntents(ctx context.Context) error {
	fences, err := p.client.objects.FenceBatch(ctx, p.bucket, p.listEnclosingFences())
	if (err == nil) && slices.ContainsFunc(fences, p.isIntentActive) {
		return errEnclosingPrefixClaimed
	}
	return err
}

// waitForOverlappingRuns requires the open intent of the prefix. It is checkEnclosingIntents, and also waits for the
// intents in the run's own directories. hasOverlap is set if it has found any intent or manifest.
func (p *publication) waitForOverlappingRuns(ctx context.Context) (hasOverlap bool, _ error) {
	members := p.listEnclosingFences()
	enclosingCount := len(members)
	members = append(members, p.listNestedFences()...)
	fences, err := p.client.objects.FenceBatch(ctx, p.bucket, members)
	for index := 0; (err == nil) && (index < len(fences)); index++ {
		hasOverlap = hasOverlap || fences[index].GetHasIntent() || (fences[index].GetVersion() != 0)
		switch {
		case !p.isIntentActive(fences[index]):
		case index < enclosingCount:
			err = errEnclosingPrefixClaimed
		case p.isInPlace:
			// The listing lacks either that run's manifest or its remaining files, whatever a wait would show.
			err = errPrefixClaimed
		default:
			err = p.waitForIntent(ctx, getManifestDirectory(members[index].Key))
		}
	}
	return hasOverlap, err
}

// isIntentActive also counts an idle claim in place, since its publisher may have stored only a part of its files.
func (p *publication) isIntentActive(fence *protocol.FenceResult) bool {
	return fence.GetHasIntent() && (p.isInPlace || !fence.GetIsClaimIdle())
}

// waitForIntent returns once the manifest of directory has no active intent.
func (p *publication) waitForIntent(ctx context.Context, directory string) error {
	for tryIndex := 0; ; tryIndex++ {
		request := &protocol.FenceManifest{KeepsIntent: true}
		fence, err := p.client.proposeFence(ctx, p.bucket, directory+ManifestName, request)
		if !p.isIntentActive(fence) {
			return err
		}
		if tryIndex == 0 {
			p.reportWait(directory)
		}
		err = async.Sleep(ctx, claimPollInterval)
		if err != nil {
			return fmt.Errorf("%w: wait for the publish to %q: %w", objectio.ErrUnavailable, directory, err)
		}
	}
}

// releaseClaim spares another source a wait. After an interruption, the claim times out instead.
// holderID is FenceManifest.holder_id.
func (p *publication) releaseClaim(ctx context.Context, holderID uint64) {
	request := &protocol.FenceManifest{HolderId: holderID}
	_, _ = p.client.proposeFence(ctx, p.bucket, joinKey(p.prefix, ManifestName), request)
}
