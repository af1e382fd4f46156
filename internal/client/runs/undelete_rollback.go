package runs

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// rollBack restores the run of the manifest that deleteOtherManifest has deleted, if a repeated call would fail with
// cause too and the prefix has no manifest. Nothing keeps the versions that the dry run has seen from expiring, whereas
// those of the deleted run have their whole retention left. It returns cause, with the state of the prefix.
func (r *prefixRestoration) rollBack(ctx context.Context, deletedID objectio.VersionID, cause error) error {
	// A *RunError may list only unreadable files, whose fragments may be lost.
	_, hasProblems := errors.AsType[*RunError](cause)
	if !isStateConflict(cause) && !hasProblems {
		return cause
	}
	current, err := r.findCurrentEntry(ctx, r.prefix+ManifestName)
	if current != nil {
		return cause
	}
	if err == nil {
		err = r.deleteRestoredManifests(ctx)
	}
	if err == nil {
		options := UndeletePrefixOptions{ManifestVersionID: deletedID}
		err = r.client.newPrefixRestoration(r.bucket, r.prefix, options).restoreAll(ctx)
	}
	if err != nil {
		// The caller classifies the error by cause alone.
		return fmt.Errorf("%w\nthe rollback to the manifest with version ID %s has failed too: %s",
			cause, deletedID, err.Error())
	}
	return fmt.Errorf("the manifest with version ID %s is current again, with its files: %w", deletedID, cause)
}

// deleteRestoredManifests deletes the nested manifests that the call has restored, the outermost first, since they
// would protect their files from the rollback. The rollback restores again those that do not conflict with it.
func (r *prefixRestoration) deleteRestoredManifests(ctx context.Context) error {
	for _, restored := range slices.Backward(r.restoredManifests) {
		current, err := r.findCurrentEntry(ctx, restored.Key)
		if (current != nil) && objectio.HaveSameOrigin(current.ObjectInfo, restored) {
			err = r.retireCurrent(ctx, *current, nil)
		}
		// A current run may need it.
		if (err != nil) && !errors.Is(err, objectio.ErrPreconditionFailed) {
			return err
		}
	}
	return nil
}
