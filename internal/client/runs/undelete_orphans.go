package runs

import (
	"context"
	"errors"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
)

// A removal deletes the manifest first, so its retention ends first. The files that remain are then the only trace of
// the run, and nothing shows whether they are all of it.

var errManifestNotRetained = errors.New("it is immutable, like a file of a run, but no retained manifest lists it")

// orphanCheck finds the restored files of runs whose manifests are gone.
type orphanCheck struct {
	problemList
	// listedPaths maps a directory to a function that returns the result of readRetainedPaths.
	listedPaths sync.Map
}

// checkOrphan records selected if this call or an earlier one has restored it without a run.
func (r *prefixRestoration) checkOrphan(
	ctx context.Context, plan *keyRestoration, selected objectio.VersionEntry,
) error {
	isUndeleted := !selected.IsLatest || !objectio.GetCommitTime(selected.ObjectInfo).Equal(selected.ModifiedAt)
	isFileOfRun := selected.IsImmutable && !objectio.AwaitsManifest(selected.ObjectInfo)
	hasRun := (len(plan.requirements) > 0) || (plan.describedRun != nil)
	// A call with ManifestVersionID concerns one run, which it has found.
	if !isUndeleted || !isFileOfRun || hasRun || (r.options.ManifestVersionID != 0) {
		return nil
	}
	for directory := range runfence.ListDirectories(plan.key) {
		read := async.OnceValues(func() (map[string]bool, error) {
			return r.readRetainedPaths(ctx, directory+ManifestName)
		})
		stored, _ := r.orphans.listedPaths.LoadOrStore(directory, read)
		paths, err := stored.(func() (map[string]bool, error))()
		if (err != nil) || paths[plan.key[len(directory):]] {
			return err
		}
	}
	r.orphans.addProblem(plan.key, errManifestNotRetained)
	return nil
}

// readRetainedPaths returns the paths that any version of a manifest lists, and its own name if it has such a version.
// It omits a manifest that the caller may not read.
func (r *prefixRestoration) readRetainedPaths(ctx context.Context, key string) (map[string]bool, error) {
	paths := map[string]bool{}
	if len(key) > objectio.MaxKeyBytes {
		return paths, nil
	}
	addPath := func(file *ManifestFile) bool {
		paths[file.Path] = true
		return true
	}
	for entry, err := range r.client.objects.ListKeyVersions(ctx, r.bucket, key, objectio.MaxPageSize) {
		if (err == nil) && !entry.IsDeleteMarker {
			options := objectio.GetOptions{VersionID: entry.VersionID}
			_, err = r.client.readManifestObject(ctx, r.bucket, key, options, addPath)
			paths[ManifestName] = paths[ManifestName] || (err == nil)
		}
		isSkipped := errors.Is(err, objectio.ErrInvalidManifest) || errors.Is(err, objectio.ErrNotFound) ||
			errors.Is(err, objectio.ErrPermissionDenied)
		if (err != nil) && !isSkipped {
			return nil, err
		}
	}
	return paths, nil
}

// summarizeOrphans returns nil if there are none.
func (r *prefixRestoration) summarizeOrphans() error {
	const summary = "these objects are restored, but their run is not, and they may be only a part of it"
	return newRunError(objectio.ErrNotFound, summary, r.orphans.problems)
}
