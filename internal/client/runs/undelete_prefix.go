package runs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
)

var errContentNotRetained = errors.New("no version with the content in the manifest is retained")

// UndeletePrefixOptions are the options of UndeletePrefix.
type UndeletePrefixOptions struct {
	// IsDryRun changes nothing, and reports what would be restored.
	IsDryRun bool
	// ManifestVersionID, if set, selects the run of that version of PREFIX/manifest.json instead of the newest one.
	// Another current manifest is deleted first, but only if every file of the selected run is retained. It is
	// restored with its files if the selected run then loses a version.
	ManifestVersionID objectio.VersionID
	// OnRestored receives each restored version, as it was listed. It is never called concurrently.
	OnRestored func(objectio.ObjectInfo)
}

// RestoredObjects counts what UndeletePrefix has restored.
type RestoredObjects struct {
	ObjectCount int
	TotalBytes  int64
	// UnchangedCount is the number of objects that were already current.
	UnchangedCount int
}

// prefixRestoration is the state of one UndeletePrefix call.
type prefixRestoration struct {
	client *Client
	// prefix is empty or ends with a slash.
	bucket, prefix string
	options        UndeletePrefixOptions
	problemList

	// commitSlots is weighted by countCommitSlots.
	commitSlots *semaphore.Weighted
	contents    contentCache
	orphans     orphanCheck
	// currentFiles is the cache of readCurrentFiles.
	currentFiles sync.Map

	resultMutex sync.Mutex
	result      RestoredObjects
	// restoredManifests is in the order of restoration, and so has no manifest before a deeper one.
	restoredManifests []objectio.ObjectInfo
}

// UndeletePrefix gives every deleted key below PREFIX/ its newest retained version. The files of a run get the content
// that its manifest describes instead, even if they were overwritten. Keys that were deleted before
// the manifest above them was written belong to an earlier run, and stay deleted.
//
// The manifests come last, so no run appears published while it lacks files. A run with a file that is no longer
// retained gets its other files but no manifest, and the error is an ErrNotFound with a *RunError.
// So it is if it restores an immutable object that no retained manifest lists, which may be a part of a run.
// If files are retained but unreadable, and none is missing, it is an ErrUnreadable instead.
// It changes no current run, above or below the prefix, and destroys no version. It skips a run or a key for which
// that is impossible, and reports it likewise, with ErrPreconditionFailed. It needs a read grant on the whole prefix,
// and on each current manifest above it.
// The call is not atomic: after an error, it returns what it has restored, and may be repeated.
func (c *Client) UndeletePrefix(
	ctx context.Context, bucket, prefix string, options UndeletePrefixOptions,
) (RestoredObjects, error) {
	r := c.newPrefixRestoration(bucket, prefix, options)
	ctx = admission.WithoutQueueBound(ctx)
	if !options.IsDryRun {
		c.refreshFenceEpoch(ctx)
	}
	deletedID, err := r.deleteOtherManifest(ctx)
	if err == nil {
		err = r.restoreAll(ctx)
	}
	if (deletedID != 0) && (err != nil) {
		err = r.rollBack(ctx, deletedID, err)
	}
	return r.result, objectio.WrapError("undelete", bucket, prefix, err)
}

func (c *Client) newPrefixRestoration(bucket, prefix string, options UndeletePrefixOptions) *prefixRestoration {
	return &prefixRestoration{
		client: c, bucket: bucket, prefix: joinKey(prefix, ""), options: options,
		commitSlots: semaphore.NewWeighted(deleteConcurrency),
	}
}

// summarizeProblems returns an ErrNotFound if any problem is a missing version,
// or else an ErrUnreadable if any is an unreadable one.
func (r *prefixRestoration) summarizeProblems() error {
	sentinel := objectio.ErrPreconditionFailed
	for _, problem := range r.problems {
		if errors.Is(problem.Err, objectio.ErrUnreadable) {
			sentinel = objectio.ErrUnreadable
		} else if !errors.Is(problem.Err, objectio.ErrPreconditionFailed) {
			sentinel = objectio.ErrNotFound
			break
		}
	}
	return newRunError(sentinel, "these keys could not be restored, and so neither their manifests", r.problems)
}

// deleteOtherManifest keeps a later run from appearing published while its files are replaced.
// It returns the ID of the version that it has deleted, or 0.
func (r *prefixRestoration) deleteOtherManifest(ctx context.Context) (objectio.VersionID, error) {
	if (r.options.ManifestVersionID == 0) || r.options.IsDryRun {
		return 0, nil
	}
	other, err := r.findOtherManifest(ctx)
	if other == nil {
		return 0, err
	}
	dryRun := UndeletePrefixOptions{IsDryRun: true, ManifestVersionID: r.options.ManifestVersionID}
	_, err = r.client.UndeletePrefix(ctx, r.bucket, r.prefix, dryRun)
	if err == nil {
		err = r.retireCurrent(ctx, *other, nil)
	}
	if isStateConflict(err) {
		// A concurrent call may have deleted it.
		remaining, findErr := r.findOtherManifest(ctx)
		if remaining == nil {
			return 0, findErr
		}
	}
	if err != nil {
		return 0, err
	}
	return other.VersionID, nil
}

// findOtherManifest returns the current manifest of the prefix, or nil if there is none or it is the selected one,
// perhaps undeleted.
func (r *prefixRestoration) findOtherManifest(ctx context.Context) (*objectio.ListEntry, error) {
	current, err := r.findCurrentEntry(ctx, r.prefix+ManifestName)
	if (current == nil) || (current.VersionID == r.options.ManifestVersionID) {
		return nil, err
	}
	selection := objectio.StatOptions{VersionID: r.options.ManifestVersionID}
	selected, err := r.client.objects.StatWithOptions(ctx, r.bucket, current.Key, selection)
	if (err != nil) || objectio.HaveSameOrigin(current.ObjectInfo, selected) {
		return nil, err
	}
	return current, nil
}

// findCurrentEntry returns nil for an absent key. Unlike Stat, it returns the renewal index.
func (r *prefixRestoration) findCurrentEntry(ctx context.Context, key string) (*objectio.ListEntry, error) {
	var newest objectio.VersionEntry
	var err error
	for newest, err = range r.client.objects.ListKeyVersions(ctx, r.bucket, key, 1) {
		break
	}
	if (err != nil) || !newest.IsLatest || newest.IsDeleteMarker {
		return nil, err
	}
	return &newest.ListEntry, nil
}

func (r *prefixRestoration) restoreAll(ctx context.Context) error {
	manifestsByDepth := map[int][]*keyRestoration{}
	err := r.restoreConcurrently(ctx, func(ctx context.Context, start func(*keyRestoration)) error {
		return r.planRestorations(ctx, func(plan *keyRestoration) {
			if !runfence.IsManifestKey(plan.key) {
				start(plan)
				return
			}
			depth := strings.Count(plan.key, "/")
			manifestsByDepth[depth] = append(manifestsByDepth[depth], plan)
		})
	})
	// A deeper key of that name may be a file of an enclosing run.
	for _, depth := range slices.Backward(slices.Sorted(maps.Keys(manifestsByDepth))) {
		if err != nil {
			break
		}
		err = r.restoreConcurrently(ctx, func(_ context.Context, start func(*keyRestoration)) error {
			for _, plan := range manifestsByDepth[depth] {
				start(plan)
			}
			return nil
		})
	}
	if err != nil {
		return err
	}
	return cmp.Or(r.summarizeProblems(), r.summarizeOrphans())
}

// restoreConcurrently executes the plans that produce passes to start.
func (r *prefixRestoration) restoreConcurrently(
	parent context.Context, produce func(ctx context.Context, start func(*keyRestoration)) error,
) error {
	group, ctx := errgroup.WithContext(parent)
	group.SetLimit(deleteConcurrency)
	start := func(plan *keyRestoration) {
		group.Go(func() error { return r.restoreKey(ctx, plan) })
	}
	group.Go(func() error { return produce(ctx, start) })
	return group.Wait()
}

// restoreKey records a failure that concerns only this key as a problem.
func (r *prefixRestoration) restoreKey(ctx context.Context, plan *keyRestoration) error {
	if (plan.describedRun != nil) && plan.describedRun.isIncomplete.Load() {
		plan.markRunsIncomplete()
		return nil
	}
	hasDisagreement, err := plan.checkInnerRuns()
	var selected *objectio.VersionEntry
	if err == nil {
		selected, err = plan.selectVersion(ctx, r.client)
	}
	if errors.Is(err, errContentNotRetained) && plan.requirements[0].isPublished {
		// The run may have been published after the key's page was listed.
		selected, err = r.selectFromPresentHistory(ctx, plan)
	}
	if selected != nil {
		err = r.restoreVersion(ctx, plan, selected)
	}
	switch {
	case isStateConflict(err), errors.Is(err, errContentNotRetained), errors.Is(err, objectio.ErrUnreadable):
		r.addProblem(plan.key, err)
		plan.markRunsIncomplete()
	case (err != nil) && (ctx.Err() != nil):
		// The caller repeats the whole call. A manifest that arrives late fails once a removal has fenced it.
		return ctx.Err()
	case err != nil:
		return err
	case selected != nil:
		if hasDisagreement {
			r.addProblem(plan.key, fmt.Errorf("%w; it has that of the enclosing run", errManifestsDisagree))
		}
		r.recordResult(*selected)
		return r.checkOrphan(ctx, plan, *selected)
	}
	return nil
}

// isStateConflict reports whether a request has failed because of the versions that its key has.
func isStateConflict(err error) bool {
	return errors.Is(err, objectio.ErrNotFound) || errors.Is(err, objectio.ErrPreconditionFailed)
}

// restoreVersion makes selected current, unless other content has been written since the key was listed. It continues
// from the steps of a concurrent call: the delete of the listed current version, and the undelete of selected.
func (r *prefixRestoration) restoreVersion(
	ctx context.Context, plan *keyRestoration, selected *objectio.VersionEntry,
) error {
	if (selected.PartCount > 0) && (len(plan.requirements) > 0) {
		r.contents.recordChecksum(selected.ObjectInfo, plan.requirements[0].file.Checksum)
	}
	for {
		err := r.writeVersion(ctx, plan, selected)
		if !isStateConflict(err) {
			return err
		}
		info, statErr := r.client.objects.Stat(ctx, r.bucket, plan.key)
		// Each retry follows another change of the key.
		switch {
		case errors.Is(statErr, objectio.ErrNotFound) && (plan.current != nil):
			plan.current = nil
		case (statErr == nil) && objectio.HaveSameOrigin(info, selected.ObjectInfo) &&
			(info.Version != selected.Version):
			*selected = newCurrentEntry(info)
		case (statErr == nil) || errors.Is(statErr, objectio.ErrNotFound):
			return err
		default:
			return statErr
		}
	}
}

// writeVersion makes selected current if the key has the state in plan. It renews a selected
// version that is current, since the delete of an earlier removal may be in transit, and updates its IsLatest.
func (r *prefixRestoration) writeVersion(
	ctx context.Context, plan *keyRestoration, selected *objectio.VersionEntry,
) error {
	err := r.checkReplacement(ctx, plan, selected)
	if (err != nil) || r.options.IsDryRun {
		return err
	}
	condition := objectio.Condition{IfAbsent: true}
	switch {
	case selected.IsLatest:
		selected.IsLatest, err = r.client.renewVersion(ctx, selected.ObjectInfo, false)
	case plan.current == nil:
	case plan.current.IsImmutable:
		err = r.retireCurrent(ctx, plan.current.ListEntry, selected)
	default:
		condition, err = r.fenceReplacement(ctx, plan.current.ListEntry, selected)
	}
	if selected.IsLatest || (err != nil) {
		return err
	}
	objectio.RequireChecksum(&condition, selected.Checksum)
	if runfence.IsManifestKey(selected.Key) {
		return r.commitRun(ctx, selected.ObjectInfo, plan.needsFileCheck(), condition)
	}
	options := objectio.UndeleteOptions{Condition: condition, VersionID: selected.VersionID}
	_, err = r.client.objects.Undelete(ctx, r.bucket, selected.Key, options)
	return err
}

// retireCurrent deletes a current version, if the bucket will retain it. selected is as in fenceReplacement.
func (r *prefixRestoration) retireCurrent(
	ctx context.Context, current objectio.ListEntry, selected *objectio.VersionEntry,
) error {
	condition, err := r.fenceReplacement(ctx, current, selected)
	if err == nil {
		_, err = r.client.objects.Delete(ctx, r.bucket, current.Key, objectio.DeleteOptions{Condition: condition})
	}
	return err
}

// checkReplacement fails if selected would replace the manifest of a current run, or if that would destroy a version.
func (r *prefixRestoration) checkReplacement(
	ctx context.Context, plan *keyRestoration, selected *objectio.VersionEntry,
) error {
	if selected.IsLatest || (plan.current == nil) {
		return nil
	}
	// Outside a dry run, deleteOtherManifest has deleted the only manifest that the caller asked to replace.
	isOtherManifest := r.options.IsDryRun && r.isSelectedManifest(plan.key)
	if runfence.IsManifestKey(plan.key) && !isOtherManifest {
		current, err := r.client.readCurrentRun(ctx, r.bucket, plan.key)
		if err != nil {
			return err
		}
		if (len(plan.requirements) == 0) || (GetManifestOrigin(current.ManifestInfo) != OriginFile) {
			return newManifestConflictError(plan.key)
		}
	}
	needsDelete := plan.current.IsImmutable || isOtherManifest
	err := r.client.checkRetainable(plan.current.ObjectInfo, needsDelete && plan.hasRetainedNull)
	if (err == nil) && r.options.IsDryRun {
		if isOtherManifest {
			// deleteOtherManifest would delete it, not replace it.
			selected = nil
		}
		_, err = r.fenceReplacement(ctx, plan.current.ListEntry, selected)
	}
	return err
}

// checkRetainable fails if a replacement would lose the current version, or a null version that a delete would replace.
// It names the cause before any write. The shard enforces the same with its own policy; see RequireHistoryKept.
func (c *Client) checkRetainable(current objectio.ObjectInfo, deletesOverNull bool) error {
	policy := c.objects.GetRouter().View().BucketByName(current.Bucket).GetRetentionPolicy()
	isSuspended := objectio.Versioning(policy.GetEffectiveVersioning()) == objectio.VersioningSuspended
	switch {
	case !policy.RetainsVersions() || (isSuspended && (current.VersionID == objectio.NullVersionID)):
		return fmt.Errorf("%w: the bucket would not retain the current version of %q",
			objectio.ErrPreconditionFailed, current.Key)
	case isSuspended && deletesOverNull:
		return fmt.Errorf("%w: versioning is suspended, so deleting the current version of %q would destroy "+
			"its null version; enable versioning first", objectio.ErrPreconditionFailed, current.Key)
	}
	return nil
}

func (r *prefixRestoration) recordResult(selected objectio.VersionEntry) {
	r.resultMutex.Lock()
	defer r.resultMutex.Unlock()
	if selected.IsLatest {
		r.result.UnchangedCount++
		return
	}
	if runfence.IsManifestKey(selected.Key) {
		r.restoredManifests = append(r.restoredManifests, selected.ObjectInfo)
	}
	r.result.ObjectCount++
	r.result.TotalBytes += selected.Size
	if r.options.OnRestored != nil {
		r.options.OnRestored(selected.ObjectInfo)
	}
}
