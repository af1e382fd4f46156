package runs

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// The first use of a page costs more than the bytes that it receives. So the batches of a run reuse their buffers
	// in at least minReadRoundCount rounds, and those of concurrent runs take similar times. See
	// journal/download-cost.md. minReadBudgetBytes exceeds every BatchRead.
	minReadRoundCount  = 4
	minReadBudgetBytes = 2 * objectio.MaxWholePackBytes
	// Up to maxVisitorCount further files are processed at a time while the local file system is slow.
	maxVisitorCount       = 256
	descriptorsPerVisitor = 32
)

// lookUpFiles returns the state of each file's key below directory. A key that is too long counts as absent.
func (c *Client) lookUpFiles(
	ctx context.Context, bucket, directory string, files []*ManifestFile, options objectio.LookupBatchOptions,
) ([]objectio.KeyState, error) {
	keys, indexes := make([]string, 0, len(files)), make([]int, 0, len(files))
	for index, file := range files {
		key := directory + file.Path
		if protocol.ValidateKey(key) == nil {
			keys, indexes = append(keys, key), append(indexes, index)
		}
	}
	states := make([]objectio.KeyState, len(files))
	err := c.objects.LookUpBatch(ctx, bucket, keys, options, func(index int, state objectio.KeyState) {
		states[indexes[index]] = state
	})
	return states, err
}

// fileWindow is the result of the lookups of some files.
type fileWindow struct {
	files  []*ManifestFile
	states []objectio.KeyState
}

// holdsFile reports whether the checksum of the object at index is that of its file. A batch reads no other object.
func (w fileWindow) holdsFile(index int) bool {
	info := &w.states[index].Info
	return (info.Version != 0) && (info.PartCount == 0) && (checkRunObject(*info, nil, *w.files[index]) == nil)
}

// fileLookup selects the files of a run for forEachFileWindow.
type fileLookup struct {
	// directory is empty or ends with a slash.
	bucket, directory string
	files             []ManifestFile
	// isSelected may be nil.
	isSelected func(*ManifestFile) bool
	options    objectio.LookupBatchOptions
}

// forEachFileWindow calls use for each window of the selected files, while it looks up the next one.
// Without LocatesContent, the files keep their order.
func (c *Client) forEachFileWindow(parent context.Context, lookup fileLookup, use func(fileWindow) error) error {
	group, ctx := errgroup.WithContext(parent)
	windows := make(chan fileWindow)
	group.Go(func() error {
		for window := range windows {
			err := use(window)
			if err != nil {
				return err
			}
		}
		return nil
	})
	group.Go(func() error {
		defer close(windows)
		queue := lookupQueue{client: c, lookup: lookup, unplannedFiles: lookup.files, limitBytes: minLookupWindowBytes}
		for {
			files, err := queue.takeWindow(ctx)
			if (err != nil) || (len(files) == 0) {
				return err
			}
			window := fileWindow{files: files}
			startTime := time.Now()
			window.states, err = c.lookUpFiles(ctx, lookup.bucket, lookup.directory, window.files, lookup.options)
			if err != nil {
				return err
			}
			queue.recordDuration(time.Since(startTime))
			select {
			case windows <- window:
			case <-ctx.Done():
				return objectio.ConvertError(parent, ctx.Err(), objectio.ErrUnavailable)
			}
		}
	})
	return group.Wait()
}

// batchedFile is what the batches have shown about the object of one file.
type batchedFile struct {
	// isMatched means that a version with the listed size and checksum was current during the call.
	// Otherwise nothing is known, and the file's own requests must decide.
	isMatched bool
	// content is that version's, if the lookup locates contents. It is valid until the processor returns.
	content []byte
}

// storedFileProcessor is a fileProcessor that first uses batched.
type storedFileProcessor func(ctx context.Context, file *ManifestFile, batched batchedFile, addBytes func(int64)) error

// storedFileTransfers is the state of one processStoredFiles call.
type storedFileTransfers struct {
	client     *Client
	lookup     fileLookup
	progress   *progressCounter
	process    storedFileProcessor
	packWindow objectio.PackWindow
	// readBudget holds the bytes of each batch from its request until its files are processed.
	readBudget *semaphore.Weighted
	// extraVisitors is nil with an explicit concurrency.
	extraVisitors *semaphore.Weighted
	planReads     func(states []objectio.KeyState, selectedIndexes []int) []objectio.BatchRead
}

// processStoredFiles is processFiles for all files of lookup. Those that it does not select come first.
// The others are looked up, and with LocatesContent read, in batches, of which each counts as one transfer.
func (c *Client) processStoredFiles(
	ctx context.Context, lookup fileLookup, concurrency int, report func(Progress), process storedFileProcessor,
) error {
	t := &storedFileTransfers{
		client: c, lookup: lookup, progress: newProgressCounter(lookup.files, report), process: process,
	}
	t.readBudget, t.planReads = semaphore.NewWeighted(math.MaxInt64), objectio.PlanBatchReads
	if concurrency <= 0 {
		t.planReads = objectio.PlanPackReads
		t.readBudget = semaphore.NewWeighted(max(sumSizes(lookup.files)/minReadRoundCount, minReadBudgetBytes))
		visitorCount := min(rpc.GetDescriptorLimit()/descriptorsPerVisitor, maxVisitorCount)
		t.extraVisitors = semaphore.NewWeighted(int64(visitorCount))
	}
	return runTransfers(ctx, concurrency, t.submitAll)
}

func (t *storedFileTransfers) submitAll(ctx context.Context, submit transferSubmitter) error {
	var unselected []*ManifestFile
	for index := range t.lookup.files {
		if (t.lookup.isSelected != nil) && !t.lookup.isSelected(&t.lookup.files[index]) {
			unselected = append(unselected, &t.lookup.files[index])
		}
	}
	slices.SortStableFunc(unselected, func(a, b *ManifestFile) int { return cmp.Compare(b.Size, a.Size) })
	for _, file := range unselected {
		err := t.submitFile(submit, file, batchedFile{})
		if err != nil {
			return err
		}
	}
	return t.client.forEachFileWindow(ctx, t.lookup, func(window fileWindow) error {
		return t.submitWindow(ctx, submit, window)
	})
}

func (t *storedFileTransfers) submitWindow(ctx context.Context, submit transferSubmitter, window fileWindow) error {
	readsContent := t.lookup.options.LocatesContent
	var readIndexes []int
	for index, file := range window.files {
		isMatched := window.holdsFile(index)
		if isMatched && readsContent && window.states[index].IsReadableInBatch() {
			readIndexes = append(readIndexes, index)
			continue
		}
		err := t.submitFile(submit, file, batchedFile{isMatched: isMatched && !readsContent})
		if err != nil {
			return err
		}
	}
	reads := t.planReads(window.states, readIndexes)
	t.client.objects.PreconnectForReads(reads)
	for _, read := range reads {
		read.Window, read.ExtraVisitors = &t.packWindow, t.extraVisitors
		err := t.readBudget.Acquire(ctx, read.ByteCount)
		if err != nil {
			return objectio.ConvertError(ctx, err, objectio.ErrUnavailable)
		}
		err = submit(read.ByteCount, func(ctx context.Context) error {
			defer t.readBudget.Release(read.ByteCount)
			return t.client.objects.ReadBatch(ctx, read, func(index int, content []byte, isRead bool) error {
				return t.processFile(ctx, window.files[index], batchedFile{isMatched: isRead, content: content})
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *storedFileTransfers) submitFile(submit transferSubmitter, file *ManifestFile, batched batchedFile) error {
	return submit(file.Size, func(ctx context.Context) error { return t.processFile(ctx, file, batched) })
}

func (t *storedFileTransfers) processFile(ctx context.Context, file *ManifestFile, batched batchedFile) error {
	err := ctx.Err()
	if err != nil {
		return objectio.ConvertError(ctx, err, objectio.ErrUnavailable)
	}
	return t.progress.processFile(ctx, file, func(ctx context.Context, file *ManifestFile, addBytes func(int64)) error {
		return t.process(ctx, file, batched, addBytes)
	})
}

// isSmallFile selects the files whose content a batch can read.
func isSmallFile(file *ManifestFile) bool { return file.Size < objectio.MaxMemberBytes }
