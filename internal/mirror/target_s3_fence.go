package mirror

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
)

// The conditions of S3 cannot order paused processes: an ETag returns with its content, and an absent key has none.
// So a multipart upload serves as an intent. journal/mirror.md has the argument.
//
//   - A writer creates its upload, then confirms what it has decided on, and then completes the upload.
//   - A process that replaces or deletes an object first aborts the uploads of its key and of the manifests above it.
//   - A creation aborts the other uploads of its key, and a manifest's writer those of its files' outdated copies.

// runWithUpload calls use while w has an upload, which it aborts after an error.
func (t *s3Target) runWithUpload(ctx context.Context, w *write, use func() error) error {
	input := t.buildPutInput(w)
	upload, err := t.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
		Bucket: input.Bucket, Key: input.Key, Metadata: input.Metadata, ContentType: input.ContentType,
		ContentEncoding: input.ContentEncoding, ContentLanguage: input.ContentLanguage,
		ContentDisposition: input.ContentDisposition, CacheControl: input.CacheControl, Tagging: input.Tagging,
	}, w.setExpires)
	if err != nil {
		return objectio.WrapError("put", t.bucket, w.key, convertS3Error(err))
	}
	w.uploadID = upload.UploadId
	err = use()
	w.uploadID, w.parts = nil, nil
	if err != nil {
		t.discardUpload(ctx, w.key, upload.UploadId)
	}
	return err
}

// runWithIntent sends the manifest at once, so that only its completion follows the last file.
func (t *s3Target) runWithIntent(
	ctx context.Context, manifest *write, _ []runs.ManifestFile, commit func(objectio.Condition, renewer) error,
) error {
	reader, err := manifest.openManifest(ctx)
	if err != nil {
		return err
	}
	closeReader := sync.OnceFunc(func() { _ = reader.Close() })
	defer closeReader()
	content, err := manifest.bufferContent(reader)
	if err != nil {
		return err
	}
	return t.runWithUpload(ctx, manifest, func() (err error) {
		manifest.parts, err = t.uploadParts(ctx, manifest, content)
		closeReader()
		if err != nil {
			return objectio.WrapError("put", t.bucket, manifest.key, err)
		}
		return commit(objectio.Condition{}, nil)
	})
}

// uploadObject is putObject with an upload. It uses that of runWithIntent, if any.
func (t *s3Target) uploadObject(ctx context.Context, w *write, source io.Reader) error {
	if w.parts != nil {
		return objectio.WrapError("put", t.bucket, w.key, t.completeUpload(ctx, w))
	}
	return t.runWithUpload(ctx, w, func() (err error) {
		if w.previous.isAbsent() {
			err = w.confirmSource(ctx, w.source)
		}
		if err == nil {
			w.parts, err = t.uploadParts(ctx, w, source)
		}
		if err == nil {
			err = t.completeUpload(ctx, w)
		}
		return objectio.WrapError("put", t.bucket, w.key, err)
	})
}

func (t *s3Target) completeUpload(ctx context.Context, w *write) error {
	input := &s3.CompleteMultipartUploadInput{
		Bucket: &t.bucket, Key: &w.key, UploadId: w.uploadID, IfNoneMatch: new("*"),
		MultipartUpload: &types.CompletedMultipartUpload{Parts: w.parts},
	}
	var err error
	switch {
	case !w.previous.isAbsent():
		input.IfNoneMatch, input.IfMatch = nil, &w.previous.ETag
		err = t.fenceReplacement(ctx, w)
	case w.isFenced:
		// The replacement of a deleted object with the same ETag may be in transit.
		err = t.abortReplacement(ctx, w.key, w.uploadID)
	}
	if err != nil {
		return err
	}
	output, err := t.client.CompleteMultipartUpload(ctx, input)
	if err == nil {
		t.created.addObject(w.key, aws.ToString(output.ETag), w.stamp)
	} else {
		t.created.recordCreation(w.key, convertS3Error(err))
	}
	return convertS3Error(err)
}

// fenceReplacement aborts the key's other uploads, and then confirms that the key has the state w.previous.
// In the opposite order, an upload with equal content, and so with the same ETag, could complete between the two.
func (t *s3Target) fenceReplacement(ctx context.Context, w *write) error {
	// A writer that is already late does not abort the upload of a newer version.
	err := t.confirmObject(ctx, w.previous)
	if err == nil {
		err = t.abortUploads(ctx, w.key, w.uploadID)
	}
	if err == nil {
		err = t.checkUnlisted(ctx, w)
	}
	if err != nil {
		return err
	}
	return t.confirmObject(ctx, w.previous)
}

// checkUnlisted fails if w would take a file from a run whose manifest has appeared since checkReplaceable.
func (t *s3Target) checkUnlisted(ctx context.Context, w *write) error {
	if w.keepsContent {
		return nil
	}
	isListed, err := t.fenceManifests(ctx, []targetObject{w.previous}, w)
	if isListed[w.key] {
		return errListedFile
	}
	return err
}

// fenceManifests aborts the uploads of the manifests above objects. It returns the set of the keys whose content a
// current one lists, unless replacement has that content too. replacement is nil for a delete, and keeps its upload.
func (t *s3Target) fenceManifests(
	ctx context.Context, objects []targetObject, replacement *write,
) (isListed map[string]bool, _ error) {
	var ownUploadID *string
	if replacement != nil {
		ownUploadID = replacement.uploadID
	}
	objectsByKey, directories := make(map[string]targetObject, len(objects)), map[string]bool{}
	for _, object := range objects {
		objectsByKey[object.Key] = object
		for directory := range runfence.ListDirectories(object.Key) {
			// The uploads of an object's own key are aborted with it.
			if directory+runs.ManifestName != object.Key {
				directories[directory] = true
			}
		}
	}
	isListed = map[string]bool{}
	for directory := range directories {
		err := t.fenceManifest(ctx, directory+runs.ManifestName, ownUploadID, func(file runs.ManifestFile) error {
			object, isSelected := objectsByKey[directory+file.Path]
			isRepaired := (replacement != nil) && (file.Size == replacement.source.Size) &&
				(file.Checksum == replacement.stamp.checksum)
			if isSelected && (object.matchFile(file) != runs.FileDiffers) && !isRepaired {
				isListed[object.Key] = true
			}
			return nil
		})
		if err != nil {
			return nil, fmt.Errorf("fence %q at the target: %w", directory+runs.ManifestName, err)
		}
	}
	return isListed, nil
}

// fenceManifest aborts the uploads of key but ownUploadID, and then visits the files of its current manifest, if any.
func (t *s3Target) fenceManifest(
	ctx context.Context, key string, ownUploadID *string, visit func(runs.ManifestFile) error,
) error {
	err := t.abortUploads(ctx, key, ownUploadID)
	if err != nil {
		return err
	}
	reader, info, err := t.openManifest(ctx, key)
	if isAbsentKey(err) {
		return nil
	}
	if err != nil {
		return err
	}
	defer reader.Close()
	_, err = runs.VisitManifestFiles(reader, info, visit)
	return err
}

func (t *s3Target) abortReplacements(ctx context.Context, keys []string) error {
	return t.forEachRequest(ctx, len(keys), func(ctx context.Context, index int) error {
		return t.abortUploads(ctx, keys[index], nil)
	})
}

// abortReplacement is abortUploads for a caller that may have only a create grant. That cannot abort the uploads of
// another access key, but it starts no replacement either.
func (t *s3Target) abortReplacement(ctx context.Context, key string, ownUploadID *string) error {
	err := t.abortUploads(ctx, key, ownUploadID)
	if errors.Is(err, objectio.ErrPermissionDenied) {
		return nil
	}
	return err
}

// abortUploads aborts each upload of key but ownUploadID, which may be nil.
func (t *s3Target) abortUploads(ctx context.Context, key string, ownUploadID *string) error {
	input := &s3.ListMultipartUploadsInput{Bucket: &t.bucket, Prefix: &key, EncodingType: types.EncodingTypeUrl}
	for {
		page, err := t.client.ListMultipartUploads(ctx, input)
		if err != nil {
			return convertS3Error(err)
		}
		// The uploads of the key precede those of all longer keys.
		isLastOfKey := false
		for _, upload := range page.Uploads {
			uploadKey, err := decodeListedKey(upload.Key, page.EncodingType)
			isLastOfKey = uploadKey == key
			if (err == nil) && isLastOfKey && (aws.ToString(upload.UploadId) != aws.ToString(ownUploadID)) {
				err = t.abortUpload(ctx, key, upload.UploadId)
			}
			if (err != nil) && !errors.Is(err, objectio.ErrUploadNotFound) {
				return err
			}
		}
		if !isLastOfKey || !aws.ToBool(page.IsTruncated) {
			return nil
		}
		input.KeyMarker, input.UploadIdMarker = &key, page.NextUploadIdMarker
	}
}

func (t *s3Target) abortUpload(ctx context.Context, key string, uploadID *string) error {
	input := &s3.AbortMultipartUploadInput{Bucket: &t.bucket, Key: &key, UploadId: uploadID}
	_, err := t.client.AbortMultipartUpload(ctx, input)
	return convertS3Error(err)
}

// discardUpload leaves an upload that it cannot abort to the store's lifecycle rules.
func (t *s3Target) discardUpload(parent context.Context, key string, uploadID *string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(parent), abortTimeout)
	defer cancel()
	_ = t.abortUpload(ctx, key, uploadID)
}
