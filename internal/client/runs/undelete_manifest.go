package runs

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// unassignedVersion is neither a version nor a version ID of any object.
const unassignedVersion = protocol.NullVersionID - 1

// ErrRunIncomplete is the ErrPreconditionFailed of UndeleteWithRunCheck for a manifest that lacks a file.
var ErrRunIncomplete = fmt.Errorf("%w: the manifest would be current without its files", objectio.ErrPreconditionFailed)

// UndeleteWithRunCheck is Undelete, but fails with ErrRunIncomplete for the manifest of a run unless every file that
// it lists is current. For a key named like a manifest, it needs a read grant on that key and on the listed files.
func (c *Client) UndeleteWithRunCheck(
	ctx context.Context, bucket, key string, options objectio.UndeleteOptions,
) (objectio.Outcome, error) {
	if !runfence.IsManifestKey(key) {
		return c.objects.Undelete(ctx, bucket, key, options)
	}
	if options.Identity == (objectio.Identity{}) {
		return c.checkAndUndelete(ctx, bucket, key, options)
	}
	outcome, err := c.replayUndelete(ctx, bucket, key, options)
	if (err != nil) || (outcome.Kind != objectio.OutcomeUnrecorded) {
		return outcome, err
	}
	outcome, err = c.checkAndUndelete(ctx, bucket, key, options)
	if errors.Is(err, objectio.ErrNotFound) || errors.Is(err, ErrRunIncomplete) {
		err = c.recordUndeleteRefusal(ctx, bucket, key, options.Identity, err)
	}
	if errors.Is(err, objectio.ErrWriteIDConflict) {
		// The commit or a concurrent call has decided the write.
		recorded, replayErr := c.replayUndelete(ctx, bucket, key, options)
		if (replayErr != nil) || (recorded.Kind != objectio.OutcomeUnrecorded) {
			return recorded, replayErr
		}
	}
	return outcome, err
}

// replayUndelete returns the recorded result of options.Identity, or OutcomeUnrecorded.
// A failure is returned without a write, since its outcome lacks the version ID that the write's fingerprint covers.
func (c *Client) replayUndelete(
	ctx context.Context, bucket, key string, options objectio.UndeleteOptions,
) (objectio.Outcome, error) {
	var failure error
	recorded, err := c.objects.FetchOutcome(ctx, "undelete", bucket, key, options.Identity,
		func(t objectio.Target, write *protocol.Write) (*protocol.Outcome, error) {
			outcome, err := c.objects.QueryOutcome(ctx, t, write)
			if objectio.OutcomeKind(outcome.GetKind()) == objectio.OutcomePreconditionFailed {
				failure = c.objects.ConvertFailedOutcome(t, outcome, false)
			}
			return outcome, err
		})
	if (err != nil) || (recorded.Kind == objectio.OutcomeUnrecorded) {
		return recorded, err
	}
	if recorded.Kind == objectio.OutcomePreconditionFailed {
		if errors.Is(failure, objectio.ErrPreconditionFailed) && (recorded.PreviousVersion == 0) &&
			objectio.IsMetIfAbsent(options.Condition) {
			failure = ErrRunIncomplete
		}
		return objectio.Outcome{}, &objectio.Error{
			Operation: "undelete", Bucket: bucket, Key: key, WriteID: recorded.WriteID,
			CurrentVersion: recorded.PreviousVersion, Err: failure,
		}
	}
	// The shard compares the fingerprint, which is that of either Undelete or checkAndUndelete.
	outcome, err := c.objects.Undelete(ctx, bucket, key, options)
	if errors.Is(err, objectio.ErrWriteIDConflict) && (options.VersionID == 0) {
		options.IfAbsent = true
		options.VersionID = cmp.Or(recorded.SourceVersionID, recorded.VersionID)
		return c.objects.Undelete(ctx, bucket, key, options)
	}
	return outcome, err
}

// recordUndeleteRefusal decides identity with a write that must fail like refusal, an ErrNotFound or ErrRunIncomplete.
// It returns refusal once that is recorded.
func (c *Client) recordUndeleteRefusal(
	ctx context.Context, bucket, key string, identity objectio.Identity, refusal error,
) error {
	options := objectio.UndeleteOptions{Identity: identity, VersionID: unassignedVersion}
	expectedErr := objectio.ErrNotFound
	if errors.Is(refusal, ErrRunIncomplete) {
		options.IfVersion = unassignedVersion
		expectedErr = objectio.ErrPreconditionFailed
	}
	_, err := c.objects.Undelete(ctx, bucket, key, options)
	if errors.Is(err, expectedErr) {
		return refusal
	}
	return err
}

func (c *Client) checkAndUndelete(
	ctx context.Context, bucket, key string, options objectio.UndeleteOptions,
) (outcome objectio.Outcome, err error) {
	// The write names the version that is checked.
	if options.VersionID == 0 {
		options.IfAbsent = true
		options.VersionID, err = c.findNewestVersionID(ctx, bucket, key)
	}
	if err == nil {
		r := c.newPrefixRestoration(bucket, getManifestDirectory(key), UndeletePrefixOptions{})
		outcome, err = r.undeleteManifest(admission.WithoutQueueBound(ctx), key, options)
	}
	return outcome, objectio.WrapError("undelete", bucket, key, err)
}

func (c *Client) findNewestVersionID(ctx context.Context, bucket, key string) (objectio.VersionID, error) {
	for entry, err := range c.objects.ListKeyVersions(ctx, bucket, key, objectio.MaxPageSize) {
		if (err != nil) || !entry.IsDeleteMarker {
			return entry.VersionID, err
		}
	}
	return 0, fmt.Errorf("%w: the key has no retained version", objectio.ErrNotFound)
}

// undeleteManifest is a committer of package runfence that restores no file.
// It makes one try, since a failed commit decides options.Identity.
func (r *prefixRestoration) undeleteManifest(
	ctx context.Context, key string, options objectio.UndeleteOptions,
) (outcome objectio.Outcome, _ error) {
	r.client.refreshFenceEpoch(ctx)
	run, err := r.readRequiredFiles(ctx, key, options.VersionID)
	if err != nil {
		return objectio.Outcome{}, err
	}
	objectio.RequireChecksum(&options.Condition, run.ManifestInfo.Checksum)
	files := run.Manifest.Files
	if len(files) == 0 {
		return r.client.objects.Undelete(ctx, r.bucket, key, options)
	}
	err = r.client.runWithIntent(ctx, r.bucket, key, files, func(intent objectio.Condition) error {
		err := r.renewFiles(ctx, getManifestDirectory(key), files, deleteConcurrency, r.renewCurrentFile)
		if err != nil {
			return err
		}
		objectio.RequireIntent(&options.Condition, intent)
		outcome, err = r.client.objects.Undelete(ctx, r.bucket, key, options)
		if errors.Is(err, objectio.ErrPreconditionFailed) && !isKeyOccupied(err) &&
			objectio.IsMetIfAbsent(options.Condition) {
			return fmt.Errorf("%w: a removal may have run during the call", ErrRunIncomplete)
		}
		return err
	})
	return outcome, err
}

// readRequiredFiles returns a run without files for another program's file, or for a copy that a current enclosing run
// lists.
func (r *prefixRestoration) readRequiredFiles(ctx context.Context, key string, id objectio.VersionID) (RunInfo, error) {
	run, err := r.client.readManifestVersion(ctx, r.bucket, key, id)
	if errors.Is(err, objectio.ErrInvalidManifest) && !errors.Is(err, errLaterFormat) {
		return RunInfo{ManifestInfo: run.ManifestInfo}, nil
	}
	if (err != nil) || GetManifestOrigin(run.ManifestInfo).IsPublished() {
		return run, err
	}
	enclosingRuns, err := r.openEnclosingRuns(ctx, true)
	if isCopiedManifest(run, enclosingRuns) {
		return RunInfo{ManifestInfo: run.ManifestInfo}, nil
	}
	return run, err
}

// renewCurrentFile is renewFile, but fails with ErrRunIncomplete instead of restoring a version.
func (r *prefixRestoration) renewCurrentFile(ctx context.Context, key string, file ManifestFile) error {
	err := r.renewFile(ctx, key, file, false)
	if isStateConflict(err) || errors.Is(err, objectio.ErrVersionChanged) {
		return fmt.Errorf("%w: %q is deleted or has other content", ErrRunIncomplete, key)
	}
	return err
}
