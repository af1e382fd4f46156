package mirror

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"io"
	"mime"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

const (
	minPartBytes    = 8 << 20
	partBudgetBytes = 384 << 20
)

var errConditionsIgnored = errors.New("the S3 store ignores If-None-Match, so a mirror could overwrite newer objects")

func computeContentMD5(content []byte) *string {
	sum := md5.Sum(content)
	return new(base64.StdEncoding.EncodeToString(sum[:]))
}

// buildPutInput returns the attributes of a write, without content and condition.
func (t *s3Target) buildPutInput(w *write) *s3.PutObjectInput {
	userMetadata, systemMetadata := w.copyMetadata()
	for name, value := range userMetadata {
		userMetadata[name] = mime.BEncoding.Encode("UTF-8", value)
	}
	userMetadata[stampName], userMetadata[layoutName] = w.stamp.encode(w.source), encodeLayout(w)
	getHeader := func(name string) *string {
		if systemMetadata[name] == "" {
			return nil
		}
		return new(systemMetadata[name])
	}
	input := &s3.PutObjectInput{
		Bucket: &t.bucket, Key: &w.key, Metadata: userMetadata, ContentType: getHeader("Content-Type"),
		ContentEncoding: getHeader("Content-Encoding"), ContentLanguage: getHeader("Content-Language"),
		ContentDisposition: getHeader("Content-Disposition"), CacheControl: getHeader("Cache-Control"),
	}
	tags := url.Values{}
	for name, value := range w.source.Tags {
		tags.Set(name, value)
	}
	if len(tags) > 0 {
		input.Tagging = new(strings.ReplaceAll(tags.Encode(), "+", "%20"))
	}
	return input
}

func (w *write) getExpires() string { return w.source.SystemMetadata["Expires"] }

// setExpires is an option of the SDK, whose own field holds only a date. S3 stores any text.
func (w *write) setExpires(options *s3.Options) {
	if w.getExpires() != "" {
		options.APIOptions = append(options.APIOptions, smithyhttp.SetHeaderValue("Expires", w.getExpires()))
	}
}

// createObject writes the content of w to an absent key. Until the store has refused a repetition, it sends one.
func (t *s3Target) createObject(ctx context.Context, w *write) error {
	err := t.putIfAbsent(ctx, w)
	if (err != nil) || t.isProbed.Swap(true) {
		return err
	}
	err = t.putIfAbsent(ctx, w)
	if err == nil {
		return errConditionsIgnored
	}
	// A key that may not replace an object is refused too.
	isRefused := errors.Is(err, objectio.ErrPreconditionFailed) || errors.Is(err, objectio.ErrPermissionDenied)
	t.isProbed.Store(isRefused && (getStatusCode(err) != 0))
	return nil
}

func (t *s3Target) putIfAbsent(ctx context.Context, w *write) error {
	if w.isFenced {
		return t.uploadObject(ctx, w, bytes.NewReader(w.content))
	}
	// No process can revoke this put, and another may have copied and deleted the key since the lookups.
	if time.Since(w.previous.observedAt) > maxAbsenceAge {
		err := w.confirmSource(ctx, w.source)
		if err != nil {
			return err
		}
	}
	input := t.buildPutInput(w)
	input.Body, input.IfNoneMatch = bytes.NewReader(w.content), new("*")
	input.ContentMD5 = new(base64.StdEncoding.EncodeToString(w.getContentMD5()))
	etag, isStored := t.putDirectly(ctx, input, w)
	if isStored {
		t.created.addObject(w.key, etag, w.stamp)
		return nil
	}
	output, err := t.client.PutObject(ctx, input, w.setExpires)
	if err == nil {
		t.created.addObject(w.key, aws.ToString(output.ETag), w.stamp)
	} else {
		t.created.recordCreation(w.key, convertS3Error(err))
	}
	return objectio.WrapError("put", t.bucket, w.key, convertS3Error(err))
}

// bufferContent sets the content of an object of one part, and returns the reader that replaces source.
// The buffer is not from a pool, since net/http may still read it after a request has ended.
func (w *write) bufferContent(source io.Reader) (io.Reader, error) {
	if w.source.Size > minPartBytes {
		return source, nil
	}
	if w.content == nil {
		content := bytes.NewBuffer(make([]byte, 0, w.source.Size+bytes.MinRead))
		_, err := content.ReadFrom(source)
		if err != nil {
			return nil, err
		}
		w.content = content.Bytes()
	}
	return bytes.NewReader(w.content), nil
}

// readPart reads the next sizeBytes of source. The caller must call release, also after an error.
func (t *s3Target) readPart(
	ctx context.Context, source io.Reader, sizeBytes int64, isLast bool,
) (content []byte, release func(), _ error) {
	weight := min(sizeBytes, partBudgetBytes)
	err := t.partBudget.Acquire(ctx, weight)
	if err != nil {
		return nil, func() {}, err
	}
	part := buffer.Get(int(sizeBytes))
	_, err = io.ReadFull(source, part.Bytes)
	if (err == nil) && isLast {
		// The source verifies the checksum of the whole object before it returns io.EOF.
		_, err = io.Copy(io.Discard, source)
	}
	return part.Bytes, func() {
		part.Release()
		t.partBudget.Release(weight)
	}, err
}

func (t *s3Target) putObject(ctx context.Context, w *write, source io.Reader) error {
	source, err := w.bufferContent(source)
	if err != nil {
		return err
	}
	if !w.previous.isAbsent() || w.isFenced || (w.source.Size > minPartBytes) {
		return t.uploadObject(ctx, w, source)
	}
	return t.createObject(ctx, w)
}

func (t *s3Target) uploadParts(
	parent context.Context, w *write, source io.Reader,
) ([]types.CompletedPart, error) {
	partBytes := computePartBytes(w.source.Size)
	parts := make([]types.CompletedPart, max(1, (w.source.Size+partBytes-1)/partBytes))
	group, ctx := errgroup.WithContext(parent)
	for index := range parts {
		sizeBytes := min(partBytes, w.source.Size-int64(index)*partBytes)
		content, release, readErr := t.readPart(ctx, source, sizeBytes, index == len(parts)-1)
		group.Go(func() error {
			defer release()
			if readErr != nil {
				return readErr
			}
			number := new(int32(index + 1))
			output, err := t.client.UploadPart(ctx, &s3.UploadPartInput{
				Bucket: &t.bucket, Key: &w.key, UploadId: w.uploadID, PartNumber: number,
				Body: bytes.NewReader(content), ContentMD5: computeContentMD5(content),
			})
			if err == nil {
				parts[index] = types.CompletedPart{ETag: output.ETag, PartNumber: number}
			}
			return convertS3Error(err)
		})
		if readErr != nil {
			break
		}
	}
	return parts, group.Wait()
}
