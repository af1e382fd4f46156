package runs

import (
	"context"
	"errors"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

const (
	// manifestSampleCount is the number of files that a watch decodes before it needs a whole manifest.
	manifestSampleCount = 100
	// ManifestCheckConcurrency applies to each response, to the pending manifests, and to the files of one manifest.
	ManifestCheckConcurrency = 16
	// mutableVersionMatchCount applies to the manifests of v0.2.0, and to copies. A version is an index in the log
	// of one shard, so a single copied file may have the listed one by chance.
	mutableVersionMatchCount = 8
)

// ErrFileNotStored means that a listed file is not stored below the manifest's prefix. It may be stored later.
var ErrFileNotStored = errors.New("a listed file is not stored")

// IsRunManifest reports whether object is still current, and describes a run at its own prefix.
// A false result without an error is final. After any error, a later call may return true.
func (c *Client) IsRunManifest(ctx context.Context, object objectio.ObjectInfo) (bool, error) {
	prefix := strings.TrimSuffix(object.Key, ManifestName)
	if (prefix != "") && !strings.HasSuffix(prefix, "/") {
		return false, nil
	}
	files, err := c.readManifestFiles(ctx, object, manifestSampleCount)
	if err != nil {
		return false, IgnoreNonManifest(err)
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
		return false, IgnoreNonManifest(err)
	}
	checkFile := func(ctx context.Context, file *ManifestFile) error {
		_, err := c.checkStoredFile(ctx, object.Bucket, prefix, *file)
		return err
	}
	err = forEachFile(ctx, files[manifestSampleCount:], ManifestCheckConcurrency, checkFile)
	return err == nil, err
}

// IgnoreNonManifest returns nil for an error of readManifestFiles that no later call can resolve.
func IgnoreNonManifest(err error) error {
	if errors.Is(err, objectio.ErrInvalidManifest) || errors.Is(err, objectio.ErrNotFound) ||
		errors.Is(err, objectio.ErrPreconditionFailed) {
		return nil
	}
	return err
}

// readManifestFiles returns the first sampleCount files, or all if that is 0.
func (c *Client) readManifestFiles(
	ctx context.Context, object objectio.ObjectInfo, sampleCount int,
) ([]ManifestFile, error) {
	reader, err := c.objects.Get(ctx, object.Bucket, object.Key, objectio.GetOptions{IfVersion: object.Version})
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
	ctx context.Context, object objectio.ObjectInfo, prefix string, files []ManifestFile,
) (isOriginal bool, err error) {
	var incompleteErr error
	matchCount := 0
	for _, file := range files {
		version, err := c.checkStoredFile(ctx, object.Bucket, prefix, file)
		switch {
		case errors.Is(err, ErrFileNotStored):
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

// checkStoredFile returns the version of the object that holds file, or ErrFileNotStored.
// It accepts a key outside the caller's grants, with version 0.
func (c *Client) checkStoredFile(ctx context.Context, bucket, prefix string, file ManifestFile) (uint64, error) {
	info, err := c.objects.Stat(ctx, bucket, joinKey(prefix, file.Path))
	// The checksum of a multipart object is not that of its content.
	hasContent := (info.Size == file.Size) && ((info.PartCount > 0) || (info.Checksum == file.Checksum))
	switch {
	case errors.Is(err, objectio.ErrPermissionDenied):
		return 0, nil
	case errors.Is(err, objectio.ErrNotFound), errors.Is(err, objectio.ErrInvalidArgument), (err == nil) && !hasContent:
		return 0, ErrFileNotStored
	}
	return info.Version, err
}
