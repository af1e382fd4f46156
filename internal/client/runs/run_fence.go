package runs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// These are the client's requests in the protocol of package runfence.

const (
	// maxIntentCount bounds the tries to commit one manifest.
	maxIntentCount        = 4
	intentRefreshesPerAge = 4
)

// errCommitInterrupted means that a fence or a timeout has invalidated the renewals for a manifest's commit.
var errCommitInterrupted = fmt.Errorf("%w: a removal or a conflicting publish interrupted each of %d tries "+
	"to commit the run's manifest; repeat the command once that has ended", objectio.ErrUnavailable, maxIntentCount)

// errRunUnknown accompanies an ErrPermissionDenied for a manifest key that may also be absent.
var errRunUnknown = errors.New("the access key cannot check whether that manifest exists")

// getMapEpoch requires that a bucket has been resolved.
func (c *Client) getMapEpoch() uint64 { return c.objects.GetRouter().View().Epoch() }

// refreshFenceEpoch precedes a removal, whose deletes would all fail with a map from before a recovery.
// The requests that follow report an unavailable cluster.
func (c *Client) refreshFenceEpoch(ctx context.Context) {
	if c.objects.GetRouter().View() != nil {
		_, _, _ = c.objects.GetRecentView(ctx)
	}
}

// retryCommit calls commit again after errCommitInterrupted.
func (c *Client) retryCommit(ctx context.Context, commit func() error) error {
	err := commit()
	for tryCount := 1; errors.Is(err, errCommitInterrupted) && (tryCount < maxIntentCount); tryCount++ {
		// The map may predate a recovery. Without a newer one, the next try fails too.
		_, _, _ = c.objects.GetRecentView(ctx)
		err = commit()
	}
	return err
}

// proposeRunCommand proposes a command that changes nothing visible, and may therefore be repeated or arrive late.
func (c *Client) proposeRunCommand(
	ctx context.Context, operation, bucket, key string, command *protocol.Command,
) (result *protocol.CommandResult, err error) {
	err = c.objects.RunWithKey(ctx, operation, bucket, key, func(t objectio.Target) error {
		result, err = c.objects.ProposeCommand(ctx, t, command.CloneVT(), objectio.ErrUnavailable)
		return err
	})
	return result, err
}

// runWithIntent opens the intent of a manifest key, and keeps it from timing out while use runs.
// use must write or renew each of files, and then commit the manifest on the given condition.
func (c *Client) runWithIntent(
	ctx context.Context, bucket, key string, files []ManifestFile, use func(objectio.Condition) error,
) error {
	return c.runWithClaimedIntent(ctx, bucket, key, files, 0, 0, use)
}

// runWithClaimedIntent is runWithIntent with OpenIntent.source_id and holder_id. It fails with errPrefixClaimed.
func (c *Client) runWithClaimedIntent(
	ctx context.Context, bucket, key string, files []ManifestFile, sourceID, holderID uint64,
	use func(objectio.Condition) error,
) error {
	// One file represents its consecutive siblings.
	var paths []string
	for index, file := range files {
		if (index == 0) || (getParentPath(file.Path) != getParentPath(files[index-1].Path)) {
			paths = append(paths, file.Path)
		}
	}
	claimTimeout := c.getClaimTimeout(bucket)
	request := &protocol.OpenIntent{
		Directories: protocol.NewDirectorySet(paths), SourceId: sourceID, HolderId: holderID,
		ClaimTimeoutMs: uint64(claimTimeout.Milliseconds()),
	}
	command := &protocol.Command{Operation: &protocol.Command_OpenIntent{OpenIntent: request}}
	result, err := c.proposeRunCommand(ctx, "prepare the commit of", bucket, key, command)
	if errors.Is(err, objectio.ErrPreconditionFailed) {
		return errPrefixClaimed
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var refresher sync.WaitGroup
	defer refresher.Wait()
	defer cancel()
	refresher.Go(func() {
		for async.Sleep(ctx, claimTimeout/intentRefreshesPerAge) == nil {
			// If the intent is lost, the commit fails.
			_, _ = c.proposeRunCommand(ctx, "prepare the commit of", bucket, key, command)
		}
	})
	return use(objectio.NewIntentCondition(result.IntentIndex, c.getMapEpoch()))
}

// renewVersion makes the deletes fail whose senders have observed a current version before the call.
// isRenewed is false if the key no longer has that version.
func (c *Client) renewVersion(
	ctx context.Context, info objectio.ObjectInfo, makesImmutable bool,
) (isRenewed bool, err error) {
	return c.proposeRenewal(ctx, info, &protocol.RenewVersion{MakesImmutable: makesImmutable})
}

// renewFileVersion is renewVersion for a version with the content of file; see NewFileRenewal.
func (c *Client) renewFileVersion(
	ctx context.Context, info objectio.ObjectInfo, file *ManifestFile, makesImmutable bool,
) (isRenewed bool, err error) {
	checksum := NewFileRenewal(info.Key, info.Version, info.PartCount > 0, file).ContentChecksum
	request := &protocol.RenewVersion{MakesImmutable: makesImmutable, ContentChecksum: checksum}
	if makesImmutable {
		request.ManifestWait = protocol.ManifestWait_MANIFEST_WAIT_BEGIN
	}
	return c.proposeRenewal(ctx, info, request)
}

// proposeRenewal sets request.Version.
func (c *Client) proposeRenewal(
	ctx context.Context, info objectio.ObjectInfo, request *protocol.RenewVersion,
) (isRenewed bool, err error) {
	request.Version = info.Version
	command := &protocol.Command{Operation: &protocol.Command_RenewVersion{RenewVersion: request}}
	_, err = c.proposeRunCommand(ctx, "renew", info.Bucket, info.Key, command)
	if errors.Is(err, objectio.ErrNotFound) || errors.Is(err, objectio.ErrPreconditionFailed) {
		return false, nil
	}
	return err == nil, err
}

// newRemovalFence returns the fence of a manifest key that precedes the removal of objects below removedPrefix, which
// ends with a slash or is empty. It aborts no intent of an enclosing run that has no file there.
func newRemovalFence(key, removedPrefix string) *protocol.FenceManifest {
	request := &protocol.FenceManifest{}
	subdirectory, isEnclosed := strings.CutPrefix(removedPrefix, getManifestDirectory(key))
	if isEnclosed {
		request.Subdirectory = subdirectory
	}
	return request
}

func (c *Client) fenceManifest(ctx context.Context, bucket, key, removedPrefix string) (*protocol.FenceResult, error) {
	return c.proposeFence(ctx, bucket, key, newRemovalFence(key, removedPrefix))
}

func (c *Client) proposeFence(
	ctx context.Context, bucket, key string, request *protocol.FenceManifest,
) (*protocol.FenceResult, error) {
	command := &protocol.Command{Operation: &protocol.Command_FenceManifest{FenceManifest: request}}
	result, err := c.proposeRunCommand(ctx, "fence", bucket, key, command)
	return result.GetFence(), err
}

// readListedFiles returns the files of the manifest at key, sorted by path.
// There are none if the key is absent, or holds another program's file of that name.
// It fails for the manifest of a later release, which may list any file.
func (c *Client) readListedFiles(ctx context.Context, bucket, key string) ([]ManifestFile, error) {
	run, err := c.readCurrentRun(ctx, bucket, key)
	return run.Manifest.Files, err
}

// HasListedKey reports whether the manifest at manifestKey lists a file whose key satisfies match.
// An absent key, or another program's file of that name, lists none. It fails for the manifest of a later release.
func (c *Client) HasListedKey(
	ctx context.Context, bucket, manifestKey string, match func(key string) bool,
) (bool, error) {
	if !runfence.IsManifestKey(manifestKey) {
		return false, fmt.Errorf("%w: manifestKey %q does not name a %s", objectio.ErrInvalidArgument, manifestKey,
			ManifestName)
	}
	isListed := false
	directory := getManifestDirectory(manifestKey)
	_, err := c.readManifestObject(ctx, bucket, manifestKey, objectio.GetOptions{}, func(file *ManifestFile) bool {
		isListed = isListed || match(directory+file.Path)
		return true
	})
	if isAbsentOrForeign(err) {
		return false, nil
	}
	return isListed && (err == nil), err
}

// isAbsentOrForeign reports whether the error of a manifest's read shows that its key holds no run of any release.
func isAbsentOrForeign(err error) bool {
	isForeign := errors.Is(err, objectio.ErrInvalidManifest) && !errors.Is(err, errLaterFormat)
	return isForeign || errors.Is(err, objectio.ErrNotFound)
}

// readCurrentRun is readListedFiles for the whole run, which is zero if key holds no manifest.
func (c *Client) readCurrentRun(ctx context.Context, bucket, key string) (RunInfo, error) {
	run, err := c.readManifestVersion(ctx, bucket, key, 0)
	if isAbsentOrForeign(err) {
		return RunInfo{}, nil
	}
	return run, err
}

// readRunIfPresent is readCurrentRun, but needs no read grant on an absent key, given a create grant below it.
func (c *Client) readRunIfPresent(ctx context.Context, bucket, key string) (RunInfo, error) {
	run, readErr := c.readCurrentRun(ctx, bucket, key)
	if !errors.Is(readErr, objectio.ErrPermissionDenied) {
		return run, readErr
	}
	fence, err := c.proposeFence(ctx, bucket, key, &protocol.FenceManifest{KeepsIntent: true})
	switch {
	case errors.Is(err, objectio.ErrPermissionDenied):
		return RunInfo{}, fmt.Errorf("%w: %w", errRunUnknown, err)
	case fence.GetVersion() == 0:
		return RunInfo{}, err
	}
	return RunInfo{}, readErr
}

// getManifestDirectory returns the prefix of the keys that the manifest at key lists.
func getManifestDirectory(key string) string { return key[:len(key)-len(ManifestName)] }

func compareFilePath(file ManifestFile, path string) int { return cmp.Compare(file.Path, path) }

// findFile searches files, which are sorted by path.
func findFile(files []ManifestFile, path string) (_ ManifestFile, isFound bool) {
	index, isFound := slices.BinarySearchFunc(files, path, compareFilePath)
	if !isFound {
		return ManifestFile{}, false
	}
	return files[index], true
}
