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
	// manifestSampleCount is the number of files that a watch decodes before it needs a whole manifest.
	manifestSampleCount = 100
	// manifestCheckConcurrency applies to each response, to the pending manifests, and to the files of one manifest.
	manifestCheckConcurrency = 16
	// responseCheckTimeout bounds the time for which the checks of a response delay the server's later events.
	responseCheckTimeout = 2 * time.Second
	// mutableVersionMatchCount applies to the manifests of v0.2.0, and to copies. A version is an index in the log
	// of one shard, so a single copied file may have the listed one by chance.
	mutableVersionMatchCount = 8
)

// errRunIncomplete means that a listed file is not stored below the manifest's prefix. It may be stored later.
var errRunIncomplete = errors.New("a listed file is not stored")

// selectRunEvents returns the events of manifests, and the candidates that it cannot decide yet. The servers have
// checked only the name and the content type, which S3 tools also give to a run's own file.
func (c *Client) selectRunEvents(
	ctx context.Context, bucket string, events []*protocol.WatchEvent,
) (selected []*protocol.WatchEvent, pending []pendingManifest, err error) {
	objects, err := decodeWatchEvents(bucket, events)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(admission.WithoutQueueBound(ctx), responseCheckTimeout)
	defer cancel()
	isSelected := make([]bool, len(objects))
	checkErrors := make([]error, len(objects))
	var group errgroup.Group
	group.SetLimit(manifestCheckConcurrency)
	for index, object := range objects {
		group.Go(func() error {
			isSelected[index], checkErrors[index] = c.isRunManifest(ctx, object)
			return nil
		})
	}
	err = group.Wait()
	for index, object := range objects {
		if checkErrors[index] != nil {
			pending = append(pending, pendingManifest{Key: object.Key, Version: object.Version})
		} else if isSelected[index] {
			selected = append(selected, events[index])
		}
	}
	return selected, pending, err
}

// isRunManifest reports whether object is still current, and describes a run at its own prefix.
// A false result without an error is final. After any error, a later call may return true.
func (c *Client) isRunManifest(ctx context.Context, object ObjectInfo) (bool, error) {
	prefix := strings.TrimSuffix(object.Key, ManifestName)
	if (prefix != "") && !strings.HasSuffix(prefix, "/") {
		return false, nil
	}
	files, err := c.readManifestFiles(ctx, object, manifestSampleCount)
	if err != nil {
		return false, ignoreNonManifest(err)
	}
	if len(files) == 0 {
		return object.IsImmutable, nil
	}
	isOriginal, err := c.checkManifestSample(ctx, object, prefix, files)
	if isOriginal || (err != nil) || (len(files) < manifestSampleCount) {
		return err == nil, err
	}
	files, err = c.readManifestFiles(ctx, object, 0)
	if err != nil {
		return false, ignoreNonManifest(err)
	}
	checkFile := func(ctx context.Context, file *ManifestFile) error {
		_, err := c.checkStoredFile(ctx, object.Bucket, prefix, *file)
		return err
	}
	err = forEachFile(ctx, files[manifestSampleCount:], manifestCheckConcurrency, checkFile)
	return err == nil, err
}

// ignoreNonManifest returns nil for an error of readManifestFiles that no later call can resolve.
func ignoreNonManifest(err error) error {
	if errors.Is(err, ErrInvalidManifest) || errors.Is(err, ErrNotFound) || errors.Is(err, ErrPreconditionFailed) {
		return nil
	}
	return err
}

// readManifestFiles returns the first sampleCount files, or all if that is 0.
func (c *Client) readManifestFiles(ctx context.Context, object ObjectInfo, sampleCount int) ([]ManifestFile, error) {
	reader, err := c.Get(ctx, object.Bucket, object.Key, GetOptions{IfVersion: object.Version})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	manifest, err := decodeManifestStart(reader, sampleCount)
	return manifest.Files, err
}

// checkManifestSample succeeds if all of files are stored, or with isOriginal if their versions show that the manifest
// was written for prefix. Publish commits one only for a complete run, which is reported even if it loses a file.
func (c *Client) checkManifestSample(
	ctx context.Context, object ObjectInfo, prefix string, files []ManifestFile,
) (isOriginal bool, err error) {
	var incompleteErr error
	matchCount := 0
	for _, file := range files {
		version, err := c.checkStoredFile(ctx, object.Bucket, prefix, file)
		switch {
		case errors.Is(err, errRunIncomplete):
			incompleteErr = err
		case err != nil:
			return false, err
		case version == file.Version:
			matchCount++
			if object.IsImmutable || (matchCount == mutableVersionMatchCount) {
				return true, nil
			}
		}
	}
	return false, incompleteErr
}

// checkStoredFile returns the version of the object that holds file, or errRunIncomplete.
// It accepts a key outside the caller's grants, with version 0.
func (c *Client) checkStoredFile(ctx context.Context, bucket, prefix string, file ManifestFile) (uint64, error) {
	info, err := c.Stat(ctx, bucket, joinKey(prefix, file.Path))
	// The checksum of a multipart object is not that of its content.
	hasContent := (info.Size == file.Size) && ((info.PartCount > 0) || (info.Checksum == file.Checksum))
	switch {
	case errors.Is(err, ErrPermissionDenied):
		return 0, nil
	case errors.Is(err, ErrNotFound), errors.Is(err, ErrInvalidArgument), (err == nil) && !hasContent:
		return 0, errRunIncomplete
	}
	return info.Version, err
}
