package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

const (
	defaultRunConcurrency = 64
	// A file occupies one unit of the concurrency per baseTransferBytes, up to maxFileWeight,
	// since a large file is transferred in parallel by itself.
	maxFileWeight = 16
)

// RunInfo describes a published run.
type RunInfo struct {
	Manifest     Manifest
	ManifestInfo ObjectInfo
	TotalBytes   int64
	// TransferredCount is the number of files that the call uploaded or downloaded.
	TransferredCount int
}

func newRunInfo(manifest Manifest, manifestInfo ObjectInfo) RunInfo {
	return RunInfo{Manifest: manifest, ManifestInfo: manifestInfo, TotalBytes: sumSizes(manifest.Files)}
}

func sumSizes(files []ManifestFile) (totalBytes int64) {
	for _, file := range files {
		totalBytes += file.Size
	}
	return totalBytes
}

// Progress is the state of a Publish, a Download, a Verify or a DeletePrefix.
type Progress struct {
	DoneBytes, TotalBytes         int64
	DoneFileCount, TotalFileCount int
}

// processFiles calls process for each file in parallel, the largest first, and stops at the first error.
// process reports transferred bytes through addBytes. The calls of report are serialized.
func processFiles(parent context.Context, files []ManifestFile, concurrency int, report func(Progress),
	process func(ctx context.Context, file *ManifestFile, addBytes func(int64)) error,
) error {
	var mutex sync.Mutex
	progress := Progress{TotalBytes: sumSizes(files), TotalFileCount: len(files)}
	addProgress := func(byteCount int64, fileCount int) {
		if report != nil {
			mutex.Lock()
			defer mutex.Unlock()
			progress.DoneBytes += byteCount
			progress.DoneFileCount += fileCount
			report(progress)
		}
	}
	addProgress(0, 0)

	queue := make([]*ManifestFile, len(files))
	for index := range files {
		queue[index] = &files[index]
	}
	slices.SortStableFunc(queue, func(a, b *ManifestFile) int { return cmp.Compare(b.Size, a.Size) })
	if concurrency <= 0 {
		concurrency = defaultRunConcurrency
	}
	slots := semaphore.NewWeighted(int64(concurrency))
	group, ctx := errgroup.WithContext(parent)
	for _, file := range queue {
		weight := min(1+file.Size/baseTransferBytes, maxFileWeight, int64(concurrency))
		if err := slots.Acquire(ctx, weight); err != nil {
			return cmp.Or(group.Wait(), convertError(parent, err, ErrUnavailable))
		}
		group.Go(func() error {
			defer slots.Release(weight)
			var unreportedBytes atomic.Int64
			unreportedBytes.Store(file.Size)
			err := process(ctx, file, func(byteCount int64) {
				unreportedBytes.Add(-byteCount)
				addProgress(byteCount, 0)
			})
			if err == nil {
				addProgress(unreportedBytes.Load(), 1)
			}
			return err
		})
	}
	return group.Wait()
}
