package mirror

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/awssign"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// writeOnceHeader is in the listings of a cpstore gateway.
const writeOnceHeader = "X-Cpstore-Write-Once"

// s3Target is any S3 store with conditional writes.
type s3Target struct {
	client         *s3.Client
	transport      *http.Transport
	config         S3Config
	bucket, prefix string
	// bucketURL and signingKey serve putDirectly.
	bucketURL  url.URL
	signingKey atomic.Pointer[awssign.SigningKey]
	// requestWindow bounds the small requests in flight, and partBudget the bytes of the parts in memory.
	requestWindow *admission.TransferWindow
	partBudget    *semaphore.Weighted
	// isProbed is set by the first put that createObject repeats.
	isProbed atomic.Bool
	// keepsLeadingSlash is set once checkLeadingSlash has succeeded.
	keepsLeadingSlash atomic.Bool
	created           createdObjects
}

func (t *s3Target) Close() error {
	t.transport.CloseIdleConnections()
	return nil
}

// forEachRequest calls send for the indexes below count concurrently, until it fails.
func (t *s3Target) forEachRequest(parent context.Context, count int, send func(context.Context, int) error) error {
	group, ctx := errgroup.WithContext(parent)
	for index := range count {
		transfer, err := t.requestWindow.StartTransfer(ctx, 1)
		if err != nil {
			break
		}
		group.Go(func() error {
			meter := &delayMeter{dueTime: time.Now()}
			err := send(context.WithValue(ctx, delayMeterKey{}, meter), index)
			transfer.EndWithDelay(meter.endStep(0), err)
			return err
		})
	}
	err := group.Wait()
	if err != nil {
		return err
	}
	return parent.Err()
}

func (t *s3Target) openBucket(
	ctx context.Context, source objectio.BucketInfo, prefix string,
) (_ targetBucket, err error) {
	t.bucket, t.prefix = source.Name, prefix
	t.bucketURL, err = t.resolveBucketURL(ctx)
	if err != nil {
		return targetBucket{}, err
	}
	// Unlike HeadBucket, a listing works with a grant on the prefix, and its error has a code.
	listing := &s3.ListObjectsV2Input{Bucket: &t.bucket, Prefix: &prefix, MaxKeys: new(int32(1))}
	page, err := t.client.ListObjectsV2(ctx, listing)
	bucket := targetBucket{location: t.config.Endpoint}
	if err == nil {
		response, isHTTP := awsmiddleware.GetRawResponse(page.ResultMetadata).(*smithyhttp.Response)
		bucket.isWriteOnce = isHTTP && (response.Header.Get(writeOnceHeader) == "true")
	}
	if errors.Is(convertS3Error(err), objectio.ErrBucketNotFound) {
		input := &s3.CreateBucketInput{Bucket: &t.bucket}
		if t.config.Region != awssign.DefaultRegion {
			location := types.BucketLocationConstraint(t.config.Region)
			input.CreateBucketConfiguration = &types.CreateBucketConfiguration{LocationConstraint: location}
		}
		_, err = t.client.CreateBucket(ctx, input)
		if getS3ErrorCode(err) == "BucketAlreadyOwnedByYou" {
			err = nil
		}
	}
	return bucket, convertS3Error(err)
}

func (t *s3Target) openObject(ctx context.Context, object targetObject) (io.ReadCloser, error) {
	input := &s3.GetObjectInput{Bucket: &t.bucket, Key: &object.Key, IfMatch: &object.ETag}
	output, err := t.client.GetObject(ctx, input)
	if err != nil {
		return nil, objectio.WrapError("get", t.bucket, object.Key, convertS3Error(err))
	}
	return output.Body, nil
}

func (t *s3Target) openManifest(ctx context.Context, key string) (io.ReadCloser, objectio.ObjectInfo, error) {
	output, err := t.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &t.bucket, Key: &key})
	if err != nil {
		return nil, objectio.ObjectInfo{}, objectio.WrapError("get", t.bucket, key, convertS3Error(err))
	}
	info := objectio.ObjectInfo{
		Bucket: t.bucket, Key: key, Size: aws.ToInt64(output.ContentLength), PartCount: 1,
		UserMetadata:   output.Metadata,
		SystemMetadata: map[string]string{"Content-Type": aws.ToString(output.ContentType)},
	}
	info.IsImmutable = decodeStamp(info).isImmutable
	return output.Body, info, nil
}

func (*s3Target) isReclaimed(context.Context, targetObject) (bool, error) { return false, nil }

func (*s3Target) endManifestWait(context.Context, []*protocol.RenewMember) error { return nil }

func (*s3Target) fetchView(context.Context) (*clustermap.View, error) { return nil, nil }

func (t *s3Target) putSmallObjects(ctx context.Context, writes []*write) {
	isSent := make([]bool, len(writes))
	err := t.forEachRequest(ctx, len(writes), func(ctx context.Context, index int) error {
		w := writes[index]
		isSent[index] = true
		if w.previous.isAbsent() {
			w.err = t.createObject(ctx, w)
		} else {
			w.err = t.putObject(ctx, w, bytes.NewReader(w.content))
		}
		if isStoreFailure(w.err) {
			return w.err
		}
		return nil
	})
	for index, w := range writes {
		if !isSent[index] || errors.Is(w.err, context.Canceled) {
			w.err = err
		}
	}
}

// updateAttributes ignores the immutability, which only a put can record.
func (t *s3Target) updateAttributes(ctx context.Context, object targetObject, source objectio.ObjectInfo) error {
	if maps.Equal(object.Tags, source.Tags) {
		return nil
	}
	if len(object.Tags) == 0 {
		// HeadObject hides the tags from a key that may not read them, and so would hide their removal at the source.
		_, err := t.client.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: &t.bucket, Key: &object.Key})
		if err != nil {
			return convertS3Error(err)
		}
	}
	tagging := &types.Tagging{TagSet: []types.Tag{}}
	for name, value := range source.Tags {
		tagging.TagSet = append(tagging.TagSet, types.Tag{Key: &name, Value: &value})
	}
	input := &s3.PutObjectTaggingInput{Bucket: &t.bucket, Key: &object.Key, Tagging: tagging}
	_, err := t.client.PutObjectTagging(ctx, input)
	return convertS3Error(err)
}

// deleteObject confirms object first, since MinIO ignores If-Match on a delete, and equal content keeps its ETag.
func (t *s3Target) deleteObject(ctx context.Context, object targetObject) error {
	err := t.abortUploads(ctx, object.Key, nil)
	if err == nil {
		err = t.confirmObject(ctx, object)
	}
	if err != nil {
		return err
	}
	input := &s3.DeleteObjectInput{Bucket: &t.bucket, Key: &object.Key, IfMatch: &object.ETag}
	_, err = t.client.DeleteObject(ctx, input)
	if err != nil {
		return convertS3Error(err)
	}
	// A replacement may have confirmed object since the first aborts, and MinIO accepts If-Match on an absent key.
	return t.abortUploads(ctx, object.Key, nil)
}

func (t *s3Target) deleteObjects(ctx context.Context, objects []targetObject) (map[string]error, error) {
	isListed, err := t.fenceManifests(ctx, objects, nil)
	if err != nil {
		return nil, err
	}
	results := make([]error, len(objects))
	err = t.forEachRequest(ctx, len(objects), func(ctx context.Context, index int) error {
		results[index] = runs.ErrFileIsListed
		if !isListed[objects[index].Key] {
			results[index] = t.repeatWhileThrottled(ctx, func() error { return t.deleteObject(ctx, objects[index]) })
		}
		if isStoreFailure(results[index]) {
			return results[index]
		}
		return nil
	})
	errorsByKey := make(map[string]error, len(objects))
	for index, object := range objects {
		errorsByKey[object.Key] = results[index]
	}
	return errorsByKey, err
}
