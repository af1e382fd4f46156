package client

import (
	"context"
	"errors"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// manifestSampleCount is the number of files of a manifest that a watch decodes, and looks up at most.
	manifestSampleCount = 100
	// manifestCheckConcurrency applies to each response.
	manifestCheckConcurrency = 16
)

// selectRunEvents returns the events of manifests. The servers have checked only the name and the content type, which
// S3 tools also give to a run's own file. It waits through outages, so an error is final.
func (c *Client) selectRunEvents(
	ctx context.Context, bucket string, events []*protocol.WatchEvent,
) ([]*protocol.WatchEvent, error) {
	objects, err := decodeWatchEvents(bucket, events)
	if err != nil {
		return nil, err
	}
	isSelected := make([]bool, len(objects))
	group, ctx := errgroup.WithContext(admission.WithoutQueueBound(ctx))
	group.SetLimit(manifestCheckConcurrency)
	for index, object := range objects {
		group.Go(func() (err error) {
			isSelected[index], err = c.classifyWithRetries(ctx, object)
			return err
		})
	}
	err = group.Wait()
	var selected []*protocol.WatchEvent
	for index, event := range events {
		if isSelected[index] {
			selected = append(selected, event)
		}
	}
	return selected, err
}

// classifyWithRetries is isRunManifest, repeated while a later try may succeed.
func (c *Client) classifyWithRetries(ctx context.Context, object ObjectInfo) (bool, error) {
	warningTimer := time.AfterFunc(c.timeout, func() {
		c.logger.Warn("the watch cannot check whether an object is a manifest, and keeps trying",
			"bucket", object.Bucket, "key", object.Key)
	})
	defer warningTimer.Stop()
	for retryIndex := 0; ; retryIndex++ {
		isManifest, err := c.isRunManifest(ctx, object)
		mayRetry := errors.Is(err, ErrUnavailable) || errors.Is(err, ErrUnreadable) ||
			errors.Is(err, ErrReadLeaseExpired)
		if !mayRetry || !sleepBeforeRetry(ctx, retryIndex) {
			return isManifest, err
		}
	}
}

// isRunManifest reports whether object is still current, and describes a run at its own prefix.
func (c *Client) isRunManifest(ctx context.Context, object ObjectInfo) (bool, error) {
	prefix := strings.TrimSuffix(object.Key, ManifestName)
	if (prefix != "") && !strings.HasSuffix(prefix, "/") {
		return false, nil
	}
	manifest, err := c.readManifestSample(ctx, object)
	switch {
	case errors.Is(err, ErrInvalidManifest), errors.Is(err, ErrNotFound), errors.Is(err, ErrPreconditionFailed):
		return false, nil
	case object.IsImmutable && ((err == nil) || errors.Is(err, ErrUnreadable)):
		// Publish commits or protects a manifest only for a complete run, which is reported whatever is lost later.
		return true, nil
	case err != nil:
		return false, err
	}
	return c.hasStoredFile(ctx, object.Bucket, prefix, manifest.Files)
}

func (c *Client) readManifestSample(ctx context.Context, object ObjectInfo) (Manifest, error) {
	reader, err := c.Get(ctx, object.Bucket, object.Key, GetOptions{IfVersion: object.Version})
	if err != nil {
		return Manifest{}, err
	}
	defer reader.Close()
	return decodeManifestStart(reader, manifestSampleCount)
}

// hasStoredFile tells the manifest of a copied run from a file that records the manifest of another run.
// A file outside the caller's grants may exist.
func (c *Client) hasStoredFile(ctx context.Context, bucket, prefix string, files []ManifestFile) (bool, error) {
	for _, file := range files {
		info, err := c.Stat(ctx, bucket, joinKey(prefix, file.Path))
		switch {
		case errors.Is(err, ErrNotFound), errors.Is(err, ErrInvalidArgument):
		case errors.Is(err, ErrPermissionDenied), (err == nil) && (info.Size == file.Size):
			return true, nil
		case err != nil:
			return false, err
		}
	}
	return false, nil
}
