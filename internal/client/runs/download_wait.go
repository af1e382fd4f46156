package runs

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// maxFileWaitCount bounds the requests that the leaders hold for one runWaiter.
const maxFileWaitCount = 32

// runWaiter waits for a manifest and, if that is a copy, for its selected files. A tool may copy a run in any order.
type runWaiter struct {
	client         *Client
	bucket, prefix string
	include        globSet
	// reportMissingFile is called with the key of the first file that it must wait for.
	reportMissingFile func(key string)
	missingFileReport sync.Once
	// awaitedKey is the key of a file that was still missing when the wait ended.
	awaitedKey atomic.Pointer[string]
	// manifestOptions spare the read of a published manifest its lookup.
	manifestOptions objectio.GetOptions
}

// waitForRun implements DownloadOptions.Wait and WaitTimeout. It returns the options for the read of the manifest.
func (c *Client) waitForRun(
	parent context.Context, bucket, prefix string, include globSet, options DownloadOptions,
) (objectio.GetOptions, error) {
	if (!options.Wait && (options.WaitTimeout <= 0)) || (options.ManifestVersionID != 0) {
		return objectio.GetOptions{VersionID: options.ManifestVersionID}, nil
	}
	ctx := parent
	if options.WaitTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(parent, options.WaitTimeout)
		defer cancel()
	}
	w := &runWaiter{
		client: c, bucket: bucket, prefix: prefix, include: include, reportMissingFile: options.OnMissingFile,
	}
	err := w.waitForCurrentRun(ctx)
	for errors.Is(err, ErrManifestReplaced) {
		w.awaitedKey.Store(nil)
		err = w.waitForCurrentRun(ctx)
	}
	if (err == nil) || (ctx.Err() == nil) || (parent.Err() != nil) {
		return w.manifestOptions, err
	}
	return objectio.GetOptions{}, w.newTimeoutError(options.WaitTimeout)
}

// newTimeoutError does not match ErrNotFound, since an unreachable shard also ends in a timeout.
func (w *runWaiter) newTimeoutError(timeout time.Duration) error {
	awaitedKey := w.awaitedKey.Load()
	if awaitedKey == nil {
		return fmt.Errorf("no manifest was seen within %s: %w", timeout, context.DeadlineExceeded)
	}
	return fmt.Errorf("the manifest is a copy, and %q was not seen with the listed content within %s: %w",
		*awaitedKey, timeout, context.DeadlineExceeded)
}

// waitForCurrentRun fails with ErrManifestReplaced if the manifest that it has found is replaced or deleted.
func (w *runWaiter) waitForCurrentRun(ctx context.Context) error {
	manifest, manifestOptions, err := w.client.objects.WaitForContent(ctx, w.bucket, joinKey(w.prefix, ManifestName))
	if err != nil {
		return err
	}
	isPublished, err := w.client.NewManifestCheck().isPublished(ctx, manifest)
	if err != nil {
		return err
	}
	if isPublished {
		// A file that a published run lacks has been deleted, so waiting cannot help.
		w.manifestOptions = manifestOptions
		return nil
	}
	run, err := w.client.readManifest(ctx, w.bucket, w.prefix)
	if errors.Is(err, objectio.ErrNotFound) {
		return ErrManifestReplaced
	}
	if err != nil {
		return err
	}
	err = w.waitForFiles(ctx, manifest, run.Manifest.selectEntries(w.include, nil).Files)
	if err != nil {
		return err
	}
	_, err = w.client.lookUpManifest(ctx, manifest)
	return err
}

// waitForFiles returns once each of files has been stored, or manifest has a later version.
func (w *runWaiter) waitForFiles(parent context.Context, manifest objectio.ObjectInfo, files []ManifestFile) error {
	ctx, cancel := context.WithCancelCause(parent)
	var manifestWait sync.WaitGroup
	defer manifestWait.Wait()
	defer cancel(nil)
	manifestWait.Go(func() {
		_, err := w.client.objects.Wait(ctx, w.bucket, manifest.Key, manifest.Version)
		if err == nil {
			cancel(ErrManifestReplaced)
		}
	})
	lookup := fileLookup{bucket: w.bucket, directory: joinKey(w.prefix, ""), files: files}
	err := w.client.processStoredFiles(ctx, lookup, maxFileWaitCount, nil, w.waitForFile)
	// The batches end at an outage, and the wait must not.
	for retryIndex := 0; errors.Is(err, objectio.ErrUnavailable) && objectio.SleepBeforeRetry(ctx, retryIndex); {
		retryIndex++
		err = w.client.processStoredFiles(ctx, lookup, maxFileWaitCount, nil, w.waitForFile)
	}
	if errors.Is(context.Cause(ctx), ErrManifestReplaced) {
		return ErrManifestReplaced
	}
	return err
}

// waitForFile returns once the metadata of a current or retained version agrees with file. It reads no content.
func (w *runWaiter) waitForFile(ctx context.Context, file *ManifestFile, batched batchedFile, _ func(int64)) error {
	if batched.isMatched {
		return nil
	}
	key := joinKey(w.prefix, file.Path)
	info, err := w.client.objects.Stat(ctx, w.bucket, key)
	err = checkRunObject(info, err, *file)
	if errors.Is(err, objectio.ErrVersionChanged) {
		var retained objectio.ObjectInfo
		retained, err = w.client.findRetainedFile(ctx, w.bucket, key, *file, true)
		if (err == nil) && (retained.VersionID == 0) {
			err = objectio.ErrVersionChanged
		}
	}
	// Wait continues through an outage.
	if errors.Is(err, objectio.ErrUnavailable) {
		info, err = w.client.objects.Wait(ctx, w.bucket, key, 0)
		err = checkRunObject(info, err, *file)
	}
	for errors.Is(err, objectio.ErrVersionChanged) {
		if w.reportMissingFile != nil {
			w.missingFileReport.Do(func() { w.reportMissingFile(key) })
		}
		info, err = w.client.objects.Wait(ctx, w.bucket, key, info.Version)
		err = checkRunObject(info, err, *file)
	}
	if err != nil {
		w.awaitedKey.CompareAndSwap(nil, &key)
	}
	return err
}
