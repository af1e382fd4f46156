package runs

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// These are the steps of UndeletePrefix in the protocol of package runfence.
// It is a committer of the manifests that it restores, and a deleter of the versions that it replaces.

// manifestBytesPerSlot is about the size of one file's entry.
const manifestBytesPerSlot = 128

// keyVersion names one current version.
type keyVersion struct {
	key     string
	version uint64
}

// countCommitSlots returns the concurrency of one manifest's commit. All commits share deleteConcurrency.
func countCommitSlots(manifest objectio.ObjectInfo) int64 {
	return min(1+manifest.Size/manifestBytesPerSlot, deleteConcurrency)
}

// commitRun is restoreManifest within the limit on concurrency.
func (r *prefixRestoration) commitRun(
	ctx context.Context, manifest objectio.ObjectInfo, isRun bool, condition objectio.Condition,
) error {
	slotCount := countCommitSlots(manifest)
	err := r.commitSlots.Acquire(ctx, slotCount)
	if err != nil {
		return err
	}
	defer r.commitSlots.Release(slotCount)
	return r.restoreManifest(ctx, manifest.Key, manifest.VersionID, isRun, condition)
}

// restoreManifest makes a retained manifest current on condition, if every file that it lists is current.
// Unless isRun is set, a version that was not published is an ordinary file.
func (r *prefixRestoration) restoreManifest(
	ctx context.Context, key string, versionID objectio.VersionID, isRun bool, condition objectio.Condition,
) error {
	run, err := r.client.readManifestVersion(ctx, r.bucket, key, versionID)
	if (err != nil) && !errors.Is(err, objectio.ErrInvalidManifest) {
		return err
	}
	if run.ManifestInfo.Checksum != (objectio.Checksum{}) {
		objectio.RequireChecksum(&condition, run.ManifestInfo.Checksum)
	}
	if (err != nil) || (!isRun && !GetManifestOrigin(run.ManifestInfo).IsPublished()) {
		_, err = r.client.objects.Undelete(
			ctx, r.bucket, key, objectio.UndeleteOptions{Condition: condition, VersionID: versionID},
		)
		return err
	}
	commit := func(intent objectio.Condition) error {
		err := r.renewFiles(ctx, getManifestDirectory(key), run.Manifest.Files, int(countCommitSlots(run.ManifestInfo)),
			func(ctx context.Context, key string, file ManifestFile) error {
				return r.renewFile(ctx, key, file, true)
			})
		if err != nil {
			return err
		}
		objectio.RequireIntent(&condition, intent)
		_, err = r.client.objects.Undelete(
			ctx, r.bucket, key, objectio.UndeleteOptions{Condition: condition, VersionID: versionID},
		)
		if errors.Is(err, objectio.ErrPreconditionFailed) && !isVersionReplaced(err, condition.IfVersion) {
			return errCommitInterrupted
		}
		return err
	}
	return r.client.retryCommit(ctx, func() error {
		return r.client.runWithIntent(ctx, r.bucket, key, run.Manifest.Files, commit)
	})
}

// renewFiles renews a version with the content of each file below directory, in batches.
// It calls renewOther concurrently for each file whose current version they have not renewed.
func (r *prefixRestoration) renewFiles(
	ctx context.Context, directory string, files []ManifestFile, concurrency int,
	renewOther func(ctx context.Context, key string, file ManifestFile) error,
) error {
	lookup := fileLookup{bucket: r.bucket, directory: directory, files: files}
	return r.client.forEachFileWindow(ctx, lookup, func(window fileWindow) error {
		var members []*protocol.RenewMember
		var memberFiles, otherFiles []*ManifestFile
		for index, file := range window.files {
			info := window.states[index].Info
			if r.contents.matchFile(info, *file) == FileMatches {
				members = append(members, NewFileRenewal(info.Key, info.Version, info.PartCount > 0, file))
				memberFiles = append(memberFiles, file)
			} else {
				otherFiles = append(otherFiles, file)
			}
		}
		isRenewed, err := r.client.objects.RenewBatch(ctx, r.bucket, members, false)
		if err != nil {
			return err
		}
		for index, file := range memberFiles {
			if !isRenewed[index] {
				otherFiles = append(otherFiles, file)
			}
		}
		getSize := func(**ManifestFile) int64 { return 0 }
		renew := func(ctx context.Context, file **ManifestFile) error {
			return renewOther(ctx, directory+(*file).Path, **file)
		}
		return forEachTransfer(ctx, otherFiles, getSize, concurrency, renew)
	})
}

// renewFile renews the version with the content of file. If mayRestore is set, it first restores a deleted one.
func (r *prefixRestoration) renewFile(ctx context.Context, key string, file ManifestFile, mayRestore bool) error {
	for {
		info, err := r.client.objects.Stat(ctx, r.bucket, key)
		isRenewed := false
		switch {
		case mayRestore && errors.Is(err, objectio.ErrNotFound):
			err = r.restoreDeletedFile(ctx, key, file)
		case err == nil:
			err = r.checkContent(ctx, info, file)
			if err == nil {
				isRenewed, err = r.client.renewFileVersion(ctx, info, &file, false)
			}
		}
		if isRenewed || (err != nil) {
			return err
		}
	}
}

// restoreDeletedFile also succeeds if the key is no longer absent.
func (r *prefixRestoration) restoreDeletedFile(ctx context.Context, key string, file ManifestFile) error {
	retained, err := r.client.findRetainedFile(ctx, r.bucket, key, file, false)
	versionID := retained.VersionID
	condition := objectio.Condition{IfAbsent: true}
	objectio.RequireChecksum(&condition, retained.Checksum)
	switch {
	case err != nil:
	case versionID == 0:
		_, err = r.client.objects.Stat(ctx, r.bucket, key)
	case runfence.IsManifestKey(key):
		err = r.restoreManifest(ctx, key, versionID, false, condition)
	default:
		_, err = r.client.objects.Undelete(
			ctx, r.bucket, key, objectio.UndeleteOptions{Condition: condition, VersionID: versionID},
		)
	}
	if isKeyOccupied(err) {
		return nil
	}
	return err
}

// checkContent fails unless a current version has the content of file.
func (r *prefixRestoration) checkContent(ctx context.Context, info objectio.ObjectInfo, file ManifestFile) error {
	match, err := r.contents.readAndMatchFile(ctx, r.client, info, file)
	if match == FileDiffers {
		return fmt.Errorf("%w: %q has other content than the manifest describes", objectio.ErrPreconditionFailed,
			info.Key)
	}
	return err
}

// fenceReplacement precedes the replacement of current by selected, or its deletion if selected is nil. It returns
// the condition of that write, or fails if a current run needs the content of current. A dry run only checks that.
func (r *prefixRestoration) fenceReplacement(
	ctx context.Context, current objectio.ListEntry, selected *objectio.VersionEntry,
) (objectio.Condition, error) {
	var keptErr error
	deleter := runfence.Deleter{
		Concurrency: 1, GetMapEpoch: r.client.getMapEpoch,
		Fence: runfence.NewSingleFencer(1, func(ctx context.Context, key string) (*protocol.FenceResult, error) {
			return r.fenceManifest(ctx, key, current.Key[:strings.LastIndexByte(current.Key, '/')+1])
		}),
		SelectAction: func(ctx context.Context, manifest runfence.Object) (runfence.Action, error) {
			if manifest.Key == current.Key {
				return runfence.IgnoreManifest, nil
			}
			files, err := r.readCurrentFiles(ctx, manifest)
			file, isListed := findFile(files, current.Key[len(getManifestDirectory(manifest.Key)):])
			if isListed && ((selected == nil) || (r.contents.matchFile(selected.ObjectInfo, file) != FileMatches)) {
				return runfence.KeepRun, nil
			}
			return runfence.IgnoreManifest, err
		},
		OnKept: func(_ runfence.Object, manifestKey string) {
			keptErr = fmt.Errorf("%w: the current version of %q belongs to the run of %q",
				objectio.ErrPreconditionFailed, current.Key, manifestKey)
		},
	}
	released, err := deleter.FenceObjects(ctx, []runfence.Object{objectio.NewObservedObject(current)})
	if len(released) == 0 {
		return objectio.Condition{}, errors.Join(err, keptErr)
	}
	condition := objectio.NewUnchangedCondition(released[0])
	objectio.RequireHistoryKept(&condition)
	return condition, nil
}

// fenceManifest only looks the key up in a dry run, and takes the manifest for absent that deleteOtherManifest deletes.
func (r *prefixRestoration) fenceManifest(
	ctx context.Context, key, removedPrefix string,
) (*protocol.FenceResult, error) {
	if !r.options.IsDryRun {
		return r.client.fenceManifest(ctx, r.bucket, key, removedPrefix)
	}
	info, err := r.client.objects.Stat(ctx, r.bucket, key)
	// openEnclosingRuns has checked the keys outside the grant.
	if r.isSelectedManifest(key) || errors.Is(err, objectio.ErrNotFound) ||
		errors.Is(err, objectio.ErrPermissionDenied) {
		return &protocol.FenceResult{}, nil
	}
	return &protocol.FenceResult{Version: info.Version}, err
}

// readCurrentFiles is readListedFiles, once for each version of a manifest.
func (r *prefixRestoration) readCurrentFiles(ctx context.Context, manifest runfence.Object) ([]ManifestFile, error) {
	read := async.OnceValues(func() ([]ManifestFile, error) {
		return r.client.readListedFiles(ctx, r.bucket, manifest.Key)
	})
	stored, _ := r.currentFiles.LoadOrStore(keyVersion{manifest.Key, manifest.Version}, read)
	return stored.(func() ([]ManifestFile, error))()
}
