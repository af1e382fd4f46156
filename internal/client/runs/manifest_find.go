package runs

import (
	"context"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// GetFindLimit returns the number of FindEntry calls that take about as long as one ReadManifest. It may be 0.
func (r *StoredRun) GetFindLimit() int {
	return int(min(r.manifest.Size/minIndexedManifestBytes, maxSegmentCount/2))
}

// FindEntry reads one segment of each list at most, and returns a manifest with only the entry at localPath.
// listIndex is that of a file or a directory in its whole list. An entry that it does not find may exist: it may be
// escaped, or an unlisted parent, or the manifest may have no index.
func (r *StoredRun) FindEntry(ctx context.Context, localPath string) (_ Manifest, listIndex int, _ error) {
	options := objectio.GetOptions{IfVersion: r.manifest.Version}
	reader, err := r.client.objects.Get(ctx, r.manifest.Bucket, r.manifest.Key, options)
	if err != nil {
		return Manifest{}, 0, err
	}
	defer reader.Close()
	x := decodeIndex(reader.Info())
	if x == nil {
		return Manifest{}, 0, nil
	}
	// The segment of the files comes last, since it is usually the largest.
	for position, segment := range slices.Backward(x.Segments) {
		if !x.mayHoldPath(position, localPath) {
			continue
		}
		entries, err := x.readSegments(reader, []manifestSegment{segment})
		if err != nil {
			return Manifest{}, 0, err
		}
		index, isFound := entries.indexList(segment.Type).findIndex(localPath)
		listIndex = segment.FirstIndex + index
		// Each copy frees the other entries.
		switch {
		case !isFound:
		case segment.Type == typeFile:
			return Manifest{Files: []ManifestFile{entries.Files[index]}}, listIndex, nil
		case segment.Type == typeDirectory:
			return Manifest{Directories: []ManifestDirectory{entries.Directories[index]}}, listIndex, nil
		default:
			return Manifest{Links: []ManifestLink{entries.Links[index]}}, 0, nil
		}
	}
	return Manifest{}, 0, nil
}
