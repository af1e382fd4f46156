package runs

import (
	"context"
	"errors"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

const (
	// manifestSampleCount bounds the files whose versions isPublishedBeforeMarks compares.
	manifestSampleCount = 100
	// mutableVersionMatchCount applies to the manifests of v0.2.0, and to copies. A version is an index in the log
	// of one shard, so a single copied file may have the listed one by chance.
	mutableVersionMatchCount = 8
)

// isPublishedBeforeMarks replaces Object.is_run_commit for a manifest that became current before Revision4.
// It reports whether the versions of its first files indicate that Publish wrote it for its prefix, as v0.4.0 did.
// For an immutable manifest, it also suffices that the caller may read none of those files.
func (m *ManifestCheck) isPublishedBeforeMarks(ctx context.Context, manifest objectio.ObjectInfo) (bool, error) {
	files, err := m.readFiles(ctx, manifest, manifestSampleCount)
	if err != nil {
		return false, err
	}
	matchCount := 0
	deniedCount := 0
	for _, file := range files {
		info, err := m.statFile(ctx, manifest, file)
		switch {
		case errors.Is(err, objectio.ErrPermissionDenied):
			deniedCount++
		case errors.Is(err, ErrFileNotStored):
		case err != nil:
			return false, err
		case info.Version == file.Version:
			matchCount++
			if manifest.IsImmutable || (matchCount == mutableVersionMatchCount) {
				return true, nil
			}
		}
	}
	return manifest.IsImmutable && (deniedCount == len(files)), nil
}
