package runs

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// Small files are bound by round trips and syncs, which many of them share. See journal/runs-and-local-files.md.
	maxDefaultConcurrency = 512
	// The default concurrency starts at initialConcurrency, and grows by one with each file that takes less than
	// maxPromptFileDuration. On a slow link, more files would wait for each other until their timeout.
	initialConcurrency    = 16
	maxPromptFileDuration = 2 * time.Second
	// descriptorsPerFile leaves most of a low descriptor limit to the connections.
	descriptorsPerFile = 8
	// The files in flight have at most defaultInFlightBytes. Each counts for at most
	// maxFileWeightBytes, since a large file is transferred in parallel by itself.
	defaultInFlightBytes = 64 << 20
	maxFileWeightBytes   = 16 << 20
)

// RunInfo describes a published run.
type RunInfo struct {
	Manifest     Manifest
	ManifestInfo objectio.ObjectInfo
	TotalBytes   int64
	// TransferredCount is the number of files that the call uploaded or downloaded.
	TransferredCount int
}

func newRunInfo(manifest Manifest, manifestInfo objectio.ObjectInfo) RunInfo {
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

// fileProcessor handles one file, and reports transferred bytes through addBytes.
type fileProcessor func(ctx context.Context, file *ManifestFile, addBytes func(int64)) error

// progressCounter serializes the calls of report, which may be nil.
type progressCounter struct {
	report   func(Progress)
	mutex    sync.Mutex
	progress Progress
}

// newProgressCounter reports that none of files is done.
func newProgressCounter(files []ManifestFile, report func(Progress)) *progressCounter {
	c := &progressCounter{report: report, progress: Progress{TotalBytes: sumSizes(files), TotalFileCount: len(files)}}
	c.addProgress(0, 0)
	return c
}

func (c *progressCounter) addProgress(byteCount int64, fileCount int) {
	if c.report != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.progress.DoneBytes += byteCount
		c.progress.DoneFileCount += fileCount
		c.report(c.progress)
	}
}

// processFile calls process, and after its success counts the bytes that it has not reported.
func (c *progressCounter) processFile(ctx context.Context, file *ManifestFile, process fileProcessor) error {
	var unreportedBytes atomic.Int64
	unreportedBytes.Store(file.Size)
	err := process(ctx, file, func(byteCount int64) {
		unreportedBytes.Add(-byteCount)
		c.addProgress(byteCount, 0)
	})
	if err == nil {
		c.addProgress(unreportedBytes.Load(), 1)
	}
	return err
}

// processFiles calls process for each file in parallel, the largest first, and stops at the first error.
// The calls of report are serialized.
func processFiles(
	parent context.Context, files []ManifestFile, concurrency int, report func(Progress), process fileProcessor,
) error {
	progress := newProgressCounter(files, report)
	return forEachFile(parent, files, concurrency, func(ctx context.Context, file *ManifestFile) error {
		return progress.processFile(ctx, file, process)
	})
}

// forEachFile is processFiles without progress.
func forEachFile(
	parent context.Context, files []ManifestFile, concurrency int, process func(context.Context, *ManifestFile) error,
) error {
	return forEachTransfer(parent, files, func(file *ManifestFile) int64 { return file.Size }, concurrency, process)
}

// forEachSelectedFile is forEachFile for a part of a list, whose entries it does not copy.
func forEachSelectedFile(
	parent context.Context, files []*ManifestFile, concurrency int, process func(context.Context, *ManifestFile) error,
) error {
	getSize := func(file **ManifestFile) int64 { return (*file).Size }
	return forEachTransfer(parent, files, getSize, concurrency, func(ctx context.Context, file **ManifestFile) error {
		return process(ctx, *file)
	})
}

// forEachTransfer is forEachFile for any items.
func forEachTransfer[Item any](
	parent context.Context, items []Item, getSize func(*Item) int64, concurrency int,
	process func(context.Context, *Item) error,
) error {
	return runTransfers(parent, concurrency, newLargestFirstProducer(items, getSize, process))
}

func newLargestFirstProducer[Item any](
	items []Item, getSize func(*Item) int64, process func(context.Context, *Item) error,
) transferProducer {
	queue := make([]*Item, len(items))
	for index := range items {
		queue[index] = &items[index]
	}
	slices.SortStableFunc(queue, func(a, b *Item) int { return cmp.Compare(getSize(b), getSize(a)) })
	return func(_ context.Context, submit transferSubmitter) error {
		for _, item := range queue {
			err := submit(getSize(item), func(ctx context.Context) error { return process(ctx, item) })
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// transferSubmitter waits until a transfer of sizeBytes may start, and starts it. It is not safe for concurrent use.
// It fails once the call of runTransfers has failed.
type transferSubmitter func(sizeBytes int64, run func(context.Context) error) error

type transferProducer func(context.Context, transferSubmitter) error

// runTransfers runs the transfers that produce submits, and stops at the first error.
// An explicit concurrency allows BaseTransferBytes for each one.
func runTransfers(parent context.Context, concurrency int, produce transferProducer) error {
	return runWorkers(parent, concurrency, initialConcurrency, produce)
}

// runWindowedTransfers is runTransfers for a caller whose transfers below objectio.MaxMemberBytes all pass through a
// objectio.PackWindow. That protects a slow link, so the default concurrency applies from the start.
func runWindowedTransfers(parent context.Context, concurrency int, produce transferProducer) error {
	return runWorkers(parent, concurrency, maxDefaultConcurrency, produce)
}

func runWorkers(parent context.Context, concurrency int, initialDefaultCount int64, produce transferProducer) error {
	inFlightBytes := int64(min(concurrency, maxManifestEntryCount)) * objectio.BaseTransferBytes
	var allowedWorkerCount atomic.Int64
	allowedWorkerCount.Store(int64(min(concurrency, maxManifestEntryCount)))
	if concurrency <= 0 {
		concurrency = min(1+rpc.GetDescriptorLimit()/descriptorsPerFile, maxDefaultConcurrency)
		allowedWorkerCount.Store(initialDefaultCount)
		inFlightBytes = defaultInFlightBytes
	}
	budget := semaphore.NewWeighted(inFlightBytes)
	group, ctx := errgroup.WithContext(objectio.WithTransferWindow(parent))
	type transfer struct {
		weight int64
		run    func(context.Context) error
	}
	transfers := make(chan transfer)
	runWorker := func() error {
		for next := range transfers {
			startTime := time.Now()
			err := next.run(ctx)
			if err != nil {
				return err
			}
			budget.Release(next.weight)
			if time.Since(startTime) < maxPromptFileDuration {
				allowedWorkerCount.Add(1)
			}
		}
		return nil
	}
	workerCount := 0
	submit := func(sizeBytes int64, run func(context.Context) error) error {
		next := transfer{weight: min(sizeBytes, maxFileWeightBytes, inFlightBytes), run: run}
		err := budget.Acquire(ctx, next.weight)
		if err != nil {
			return objectio.ConvertError(parent, err, objectio.ErrUnavailable)
		}
		select {
		case transfers <- next:
			return nil
		default:
		}
		if (workerCount < concurrency) && (int64(workerCount) < allowedWorkerCount.Load()) {
			workerCount++
			group.Go(runWorker)
		}
		select {
		case transfers <- next:
			return nil
		case <-ctx.Done():
			return objectio.ConvertError(parent, ctx.Err(), objectio.ErrUnavailable)
		}
	}
	group.Go(func() error {
		defer close(transfers)
		return produce(ctx, submit)
	})
	return group.Wait()
}
