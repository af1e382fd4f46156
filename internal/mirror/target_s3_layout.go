package mirror

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// A program such as s3fs keeps the user metadata of an object that it changes, and so its stamp. The layout entry
// predicts what the store reports only for the mirror's own write. An object that fails it is read.
//
// The metadata precedes the content, so only the ETag of a buffered object is known in time. A larger one gets a part
// size that no other program uses.

// usualPartBytes is minPartBytes less a prime.
const usualPartBytes = minPartBytes - 4099

func computePartBytes(sizeBytes int64) int64 {
	if sizeBytes <= minPartBytes {
		return minPartBytes
	}
	return max(usualPartBytes, 1+sizeBytes/objectio.MaxPartCount)
}

// encodeLayout returns the MD5 of an object of up to minPartBytes, which w must hold, or else the size of its parts.
func encodeLayout(w *write) string {
	if w.source.Size > minPartBytes {
		return strconv.FormatInt(computePartBytes(w.source.Size), 10)
	}
	return hex.EncodeToString(w.getContentMD5())
}

func (w *write) getContentMD5() []byte {
	if w.contentMD5 == nil {
		sum := md5.Sum(w.content)
		w.contentMD5 = sum[:]
	}
	return w.contentMD5
}

// hasLayout reports whether the ETag or the first part of object is the one that layout predicts.
func (t *s3Target) hasLayout(ctx context.Context, object targetObject, layout string) bool {
	etag := strings.Trim(object.ETag, `"`)
	if object.Size <= minPartBytes {
		contentMD5, _ := hex.DecodeString(layout) // A damaged entry matches no ETag.
		uploadMD5 := md5.Sum(contentMD5)
		return (etag == layout) || (etag == hex.EncodeToString(uploadMD5[:])+"-1")
	}
	input := &s3.HeadObjectInput{Bucket: &t.bucket, Key: &object.Key, IfMatch: &object.ETag, PartNumber: new(int32(1))}
	head, err := t.client.HeadObject(ctx, input)
	return (err == nil) && (strconv.FormatInt(aws.ToInt64(head.ContentLength), 10) == layout)
}

// hasStampedContent reports whether object has the checksum of its stamp. It trusts a copy without a layout, which
// v0.5.0 has written, until Mirror.verifyStamp precedes its replacement.
func (t *s3Target) hasStampedContent(ctx context.Context, object targetObject) (bool, error) {
	layout := object.UserMetadata[layoutName]
	known, isKnown := t.created.findStamp(object.Key, object.ETag)
	if (layout == "") || (isKnown && (known.checksum == object.stamp.checksum)) || t.hasLayout(ctx, object, layout) {
		return true, nil
	}
	// The ETag is no MD5 under some kinds of encryption.
	reader, err := t.openObject(ctx, object)
	if err != nil {
		return false, err
	}
	defer reader.Close()
	checksum, err := objectio.ComputeChecksum(ctx, reader)
	if (err != nil) || (checksum != object.stamp.checksum) {
		return false, err
	}
	t.created.addObject(object.Key, object.ETag, object.stamp)
	return true, nil
}
