package runs

import (
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// The files of a run are looked up in windows, which grow after each prompt lookup. See journal/download-cost.md.
const (
	// minLookupWindowBytes takes 9 s on a link of 60 KB/s.
	minLookupWindowBytes = 512 << 10
	maxLookupWindowBytes = 64 << 20
	maxLookupWindowCount = 16 * 1024
	lookupWindowGrowth   = 4
	// lookupResultBytes estimates the result for one key, without inline content.
	lookupResultBytes = 192
	// maxPlannedFileCount bounds the consecutive paths that are grouped by shard, and so the directories in progress.
	maxPlannedFileCount = 4 * maxLookupWindowCount
)

// lookupQueue divides the selected files of a fileLookup into windows. With LocatesContent, a window holds whole
// shards if they fit. So each shard is confirmed once, and the members of a pack are located and read together.
type lookupQueue struct {
	client *Client
	lookup fileLookup
	// limitBytes bounds the estimated keys and results of the next window.
	limitBytes int64
	// groups holds the selected files that precede unplannedFiles, and are in no window yet. A group may be empty.
	groups         [][]*ManifestFile
	unplannedFiles []ManifestFile
	// inlineLimitBytes is the size up to which a result may include the content.
	inlineLimitBytes int64
}

// takeWindow returns no file at the end of the queue.
func (q *lookupQueue) takeWindow(ctx context.Context) (files []*ManifestFile, _ error) {
	var windowBytes int64
	for (len(q.groups) > 0) || ((len(files) == 0) && (len(q.unplannedFiles) > 0)) {
		if len(q.groups) == 0 {
			err := q.planGroups(ctx)
			if err != nil {
				return nil, err
			}
		}
		group, fittingCount := q.groups[0], 0
		for (fittingCount < min(len(group), maxLookupWindowCount-len(files))) && (windowBytes < q.limitBytes) {
			windowBytes += q.estimateBytes(group[fittingCount])
			fittingCount++
		}
		if fittingCount == len(group) {
			files, q.groups = append(files, group...), q.groups[1:]
			continue
		}
		if len(files) == 0 {
			files, q.groups[0] = group[:fittingCount], group[fittingCount:]
		}
		break
	}
	return files, nil
}

// planGroups moves the next files of unplannedFiles to groups, which is empty. It adds at least one group.
func (q *lookupQueue) planGroups(ctx context.Context) error {
	objects, lookup := q.client.objects, q.lookup
	selectGroup := func(*ManifestFile) int { return 0 }
	q.groups = make([][]*ManifestFile, 1)
	if lookup.options.LocatesContent {
		incarnation, err := objects.ResolveBucket(ctx, lookup.bucket, objectio.Incarnation{})
		if err != nil {
			return objectio.WrapError("look up", lookup.bucket, "", err)
		}
		settings := objects.GetSettings()
		q.groups, q.inlineLimitBytes = make([][]*ManifestFile, settings.ShardCount), int64(settings.InlineLimitBytes)
		selectGroup = func(file *ManifestFile) int {
			return int(objects.GetShardID(objectio.Target{Incarnation: incarnation, Key: lookup.directory + file.Path}))
		}
	}
	plannedFiles := q.unplannedFiles[:min(len(q.unplannedFiles), maxPlannedFileCount)]
	q.unplannedFiles = q.unplannedFiles[len(plannedFiles):]
	for index := range plannedFiles {
		file := &plannedFiles[index]
		if (lookup.isSelected == nil) || lookup.isSelected(file) {
			groupIndex := selectGroup(file)
			q.groups[groupIndex] = append(q.groups[groupIndex], file)
		}
	}
	return nil
}

func (q *lookupQueue) estimateBytes(file *ManifestFile) int64 {
	sizeBytes := int64(len(file.Path) + lookupResultBytes)
	if file.Size <= q.inlineLimitBytes {
		sizeBytes += file.Size
	}
	return sizeBytes
}

// recordDuration follows the lookups of a window.
func (q *lookupQueue) recordDuration(duration time.Duration) {
	if duration < maxPromptFileDuration {
		q.limitBytes = min(q.limitBytes*lookupWindowGrowth, maxLookupWindowBytes)
	}
}
