package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// unassignedVersion is neither a version nor a version ID of any object.
const unassignedVersion = protocol.NullVersionID - 1

// ErrRunIncomplete is the ErrPreconditionFailed of UndeleteWithRunCheck for a manifest that lacks a file.
var ErrRunIncomplete = fmt.Errorf("%w: the manifest would be current without its files", ErrPreconditionFailed)

// UndeleteWithRunCheck is Undelete, but fails with ErrRunIncomplete for the manifest of a run unless every file that
// it lists is current. For a key named like a manifest, it needs a read grant on that key and on the listed files.
func (c *Client) UndeleteWithRunCheck(
	ctx context.Context, bucket, key string, options UndeleteOptions,
) (Outcome, error) {
	if !runfence.IsManifestKey(key) {
		return c.Undelete(ctx, bucket, key, options)
	}
	if options.isZero() {
		return c.checkAndUndelete(ctx, bucket, key, options)
	}
	outcome, err := c.replayUndelete(ctx, bucket, key, options)
	if (err != nil) || (outcome.Kind != OutcomeUnrecorded) {
		return outcome, err
	}
	outcome, err = c.checkAndUndelete(ctx, bucket, key, options)
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrRunIncomplete) {
		err = c.recordUndeleteRefusal(ctx, bucket, key, options.Identity, err)
	}
	if errors.Is(err, ErrWriteIDConflict) {
		// The commit or a concurrent call has decided the write.
		recorded, replayErr := c.replayUndelete(ctx, bucket, key, options)
		if (replayErr != nil) || (recorded.Kind != OutcomeUnrecorded) {
			return recorded, replayErr
		}
	}
	return outcome, err
}

// replayUndelete returns the recorded result of options.Identity, or OutcomeUnrecorded.
// A failure is returned without a write, since its outcome lacks the version ID that the write's fingerprint covers.
func (c *Client) replayUndelete(ctx context.Context, bucket, key string, options UndeleteOptions) (Outcome, error) {
	var failure error
	recorded, err := c.fetchOutcome(ctx, "undelete", bucket, key, options.Identity,
		func(t target, write *protocol.Write) (*protocol.Outcome, error) {
			outcome, err := c.queryOutcome(ctx, t, write)
			if OutcomeKind(outcome.GetKind()) == OutcomePreconditionFailed {
				failure = c.convertFailedOutcome(t, outcome, false)
			}
			return outcome, err
		})
	if (err != nil) || (recorded.Kind == OutcomeUnrecorded) {
		return recorded, err
	}
	if recorded.Kind == OutcomePreconditionFailed {
		if errors.Is(failure, ErrPreconditionFailed) && (recorded.PreviousVersion == 0) && options.encode().IsMet(nil) {
			failure = ErrRunIncomplete
		}
		return Outcome{}, &Error{
			Operation: "undelete", Bucket: bucket, Key: key, WriteID: recorded.WriteID,
			CurrentVersion: recorded.PreviousVersion, Err: failure,
		}
	}
	// The shard compares the fingerprint, which is that of either Undelete or checkAndUndelete.
	outcome, err := c.Undelete(ctx, bucket, key, options)
	if errors.Is(err, ErrWriteIDConflict) && (options.VersionID == 0) {
		options.IfAbsent = true
		options.VersionID = recorded.VersionID
		return c.Undelete(ctx, bucket, key, options)
	}
	return outcome, err
}

// recordUndeleteRefusal decides identity with a write that must fail like refusal, an ErrNotFound or ErrRunIncomplete.
// It returns refusal once that is recorded.
func (c *Client) recordUndeleteRefusal(
	ctx context.Context, bucket, key string, identity Identity, refusal error,
) error {
	options := UndeleteOptions{Identity: identity, VersionID: unassignedVersion}
	expectedErr := ErrNotFound
	if errors.Is(refusal, ErrRunIncomplete) {
		options.IfVersion = unassignedVersion
		expectedErr = ErrPreconditionFailed
	}
	_, err := c.Undelete(ctx, bucket, key, options)
	if errors.Is(err, expectedErr) {
		return refusal
	}
	return err
}

func (c *Client) checkAndUndelete(
	ctx context.Context, bucket, key string, options UndeleteOptions,
) (outcome Outcome, err error) {
	// The write names the version that is checked.
	if options.VersionID == 0 {
		options.IfAbsent = true
		options.VersionID, err = c.findNewestVersionID(ctx, bucket, key)
	}
	if err == nil {
		r := c.newPrefixRestoration(bucket, getManifestDirectory(key), UndeletePrefixOptions{})
		outcome, err = r.undeleteManifest(admission.WithoutQueueBound(ctx), key, options)
	}
	return outcome, wrapError("undelete", bucket, key, err)
}

func (c *Client) findNewestVersionID(ctx context.Context, bucket, key string) (VersionID, error) {
	for entry, err := range c.ListKeyVersions(ctx, bucket, key, MaxPageSize) {
		if (err != nil) || !entry.IsDeleteMarker {
			return entry.VersionID, err
		}
	}
	return 0, fmt.Errorf("%w: the key has no retained version", ErrNotFound)
}

// undeleteManifest is a committer of package runfence that restores no file.
// It makes one try, since a failed commit decides options.Identity.
func (r *prefixRestoration) undeleteManifest(
	ctx context.Context, key string, options UndeleteOptions,
) (outcome Outcome, _ error) {
	r.client.refreshFenceEpoch(ctx)
	files, checksum, err := r.readRequiredFiles(ctx, key, options.VersionID)
	if err != nil {
		return Outcome{}, err
	}
	options.selectedChecksum = checksum
	if len(files) == 0 {
		return r.client.Undelete(ctx, r.bucket, key, options)
	}
	err = r.client.runWithIntent(ctx, r.bucket, key, files, func(intent Condition) error {
		err := forEachFile(ctx, files, deleteConcurrency, func(ctx context.Context, file *ManifestFile) error {
			return r.renewCurrentFile(ctx, getManifestDirectory(key)+file.Path, *file)
		})
		if err != nil {
			return err
		}
		options.intentIndex = intent.intentIndex
		options.intentMapEpoch = intent.intentMapEpoch
		outcome, err = r.client.Undelete(ctx, r.bucket, key, options)
		if errors.Is(err, ErrPreconditionFailed) && !isKeyOccupied(err) && options.encode().IsMet(nil) {
			return fmt.Errorf("%w: a removal may have run during the call", ErrRunIncomplete)
		}
		return err
	})
	return outcome, err
}

// readRequiredFiles returns none for another program's file, or for a copy that a current enclosing run lists.
// The checksum is that of the version that it has read.
func (r *prefixRestoration) readRequiredFiles(
	ctx context.Context, key string, id VersionID,
) ([]ManifestFile, Checksum, error) {
	run, err := r.client.readManifestVersion(ctx, r.bucket, key, id)
	if errors.Is(err, ErrInvalidManifest) && !errors.Is(err, errLaterFormat) {
		return nil, run.ManifestInfo.Checksum, nil
	}
	if (err != nil) || hasManifestContentType(run.ManifestInfo) {
		return run.Manifest.Files, run.ManifestInfo.Checksum, err
	}
	enclosingRuns, err := r.openEnclosingRuns(ctx, true)
	if isCopiedManifest(run, enclosingRuns) {
		return nil, run.ManifestInfo.Checksum, nil
	}
	return run.Manifest.Files, run.ManifestInfo.Checksum, err
}

// renewCurrentFile is renewFile, but fails with ErrRunIncomplete instead of restoring a version.
func (r *prefixRestoration) renewCurrentFile(ctx context.Context, key string, file ManifestFile) error {
	err := r.renewFile(ctx, key, file, false)
	if isStateConflict(err) || errors.Is(err, ErrVersionChanged) {
		return fmt.Errorf("%w: %q is deleted or has other content", ErrRunIncomplete, key)
	}
	return err
}
