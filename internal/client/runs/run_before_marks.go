package runs

import (
	"context"
	"errors"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

const (
	// manifestSampleCount bounds the files whose versions isPublishedBeforeMarks compares.
	manifestSampleCount = 100
	// conclusiveMatchCount is the lead of the matches that ends the sample. A version is an index in the log of one
	// shard, so a single copied file may have the listed one by chance.
	conclusiveMatchCount = 8
)

// isPublishedBeforeMarks replaces Object.is_run_commit for a manifest with OriginUnrecorded.
// It reports whether the versions of its first files indicate that Publish wrote it for its prefix: most of those
// that are stored have the listed one. It stops once the matches exceed the others by conclusiveMatchCount.
// It also suffices that the caller may read none of those files.
func (m *ManifestCheck) isPublishedBeforeMarks(ctx context.Context, manifest objectio.ObjectInfo) (bool, error) {
	files, err := m.readFiles(ctx, manifest, manifestSampleCount)
	if err != nil {
		return false, err
	}
	matchCount := 0
	mismatchCount := 0
	deniedCount := 0
	for _, file := range files {
		info, err := m.statFile(ctx, manifest, file)
		switch {
		case errors.Is(err, objectio.ErrPermissionDenied):
			deniedCount++
		case err != nil:
			return false, err
		case MatchFile(info, file) == FileDiffers:
		case info.Version == file.Version:
			matchCount++
			if matchCount-mismatchCount == conclusiveMatchCount {
				return true, nil
			}
		default:
			mismatchCount++
		}
	}
	return (deniedCount == len(files)) || (matchCount > mismatchCount), nil
}
