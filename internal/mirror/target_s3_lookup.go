package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"mime"
	"slices"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// Only a HeadObject returns a stamp. A listing spares that request for an absent key, and for the check of a file
// that this process has just written. So a small file of a run costs one request instead of three.

const (
	// minKeysPerListing is the number of requests that a page of a listing must spare to be followed by another.
	minKeysPerListing = 16
	// keysPerListingRange is the number of keys whose pages are fetched one after the other. A run's keys fill one.
	keysPerListingRange = 1000
	maxCreatedCount     = 1_000_000
)

// createdObjects remembers the stamps of the objects that this process has created, by key and ETag. The checksum of an
// entry never becomes wrong, since other content has another ETag. A rewrite can have a later version than its entry.
type createdObjects struct {
	mutex  sync.Mutex
	stamps map[xxh3.Uint128]stamp
	// keyHashes has the keys that were created or found to exist. MinIO lists no a/b while a has a delete marker.
	keyHashes map[uint64]bool
}

func hashETag(key, etag string) xxh3.Uint128 { return xxh3.HashString128(etag + " " + key) }

// recordCreation follows a conditional creation of key, which has ended with err.
func (c *createdObjects) recordCreation(key string, err error) {
	if (err != nil) && !errors.Is(err, objectio.ErrPreconditionFailed) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if (c.keyHashes == nil) || (len(c.keyHashes) == maxCreatedCount) {
		c.keyHashes = map[uint64]bool{}
	}
	c.keyHashes[xxh3.HashString(key)] = true
}

func (c *createdObjects) hasKey(key string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.keyHashes[xxh3.HashString(key)]
}

func (c *createdObjects) addObject(key, etag string, s stamp) {
	c.recordCreation(key, nil)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if (c.stamps == nil) || (len(c.stamps) == maxCreatedCount) {
		c.stamps = map[xxh3.Uint128]stamp{}
	}
	c.stamps[hashETag(key, etag)] = s
}

func (c *createdObjects) findStamp(key, etag string) (_ stamp, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s, isFound := c.stamps[hashETag(key, etag)]
	return s, isFound && (etag != "")
}

// s3Lookup is the state of one lookup of many keys.
type s3Lookup struct {
	*s3Target
	keys    []string
	objects []targetObject
	// isDecided is set for each key whose state a listing has shown.
	isDecided   []bool
	needsStamps bool
}

func (t *s3Target) lookUpObjects(ctx context.Context, keys []string) ([]targetObject, error) {
	return (&s3Lookup{s3Target: t, keys: keys, needsStamps: true}).lookUpAll(ctx)
}

func (t *s3Target) lookUpContents(ctx context.Context, keys []string) ([]targetObject, error) {
	return (&s3Lookup{s3Target: t, keys: keys}).lookUpAll(ctx)
}

func (l *s3Lookup) lookUpAll(ctx context.Context) ([]targetObject, error) {
	l.objects, l.isDecided = make([]targetObject, len(l.keys)), make([]bool, len(l.keys))
	indexes := make([]int, len(l.keys))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(l.keys[a], l.keys[b]) })
	ranges := slices.Collect(slices.Chunk(indexes, keysPerListingRange))
	parents := l.listParentKeys()
	mayExist := make([]bool, len(parents))
	err := l.forEachRequest(ctx, len(ranges)+len(parents), func(ctx context.Context, index int) error {
		if index >= len(parents) {
			return l.listRange(ctx, ranges[index-len(parents)])
		}
		parent, err := l.lookUpObject(ctx, parents[index])
		// A store that enforces grants on prefixes hides no key of the prefix behind one outside it.
		isOutsideGrant := errors.Is(err, objectio.ErrPermissionDenied) && !strings.HasPrefix(parents[index], l.prefix)
		mayExist[index] = !parent.isAbsent() || ((err != nil) && !isOutsideGrant)
		return nil
	})
	if err != nil {
		return nil, err
	}
	// A listing of MinIO omits a/b while a exists.
	mayHideKeys := slices.Contains(mayExist, true)
	indexes = slices.DeleteFunc(indexes, func(index int) bool {
		isTrusted := !mayHideKeys || !l.objects[index].isAbsent()
		return l.isDecided[index] && isTrusted && !l.needsSlashCheck(l.keys[index])
	})
	return l.objects, l.forEachRequest(ctx, len(indexes), func(ctx context.Context, position int) error {
		index := indexes[position]
		err := l.checkLeadingSlash(ctx, l.keys[index])
		if err == nil {
			l.objects[index], err = l.lookUpObject(ctx, l.keys[index])
		}
		isServerError := errors.Is(err, objectio.ErrUnavailable) && !isStoreFailure(err)
		if isServerError || errors.Is(err, objectio.ErrInvalidArgument) {
			l.objects[index].err = err
			return nil
		}
		return err
	})
}

// listParentKeys returns the directories of the keys, without their final slash, if a listing may decide the keys.
func (l *s3Lookup) listParentKeys() []string {
	if len(l.keys) < minKeysPerListing {
		return nil
	}
	parents := map[string]bool{}
	for _, key := range l.keys {
		for end := strings.LastIndexByte(key, '/'); end > 0; end = strings.LastIndexByte(key[:end], '/') {
			parents[key[:end]] = true
		}
	}
	return slices.Collect(maps.Keys(parents))
}

func (t *s3Target) needsSlashCheck(key string) bool {
	return strings.HasPrefix(key, "/") && !t.keepsLeadingSlash.Load()
}

// checkLeadingSlash fails with ErrInvalidArgument if the store takes key for another one, as MinIO does with /key.
// Only the reply to the creation of an upload shows that before a write.
func (t *s3Target) checkLeadingSlash(ctx context.Context, key string) error {
	if !t.needsSlashCheck(key) {
		return nil
	}
	upload, err := t.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &t.bucket, Key: &key})
	if err != nil {
		return convertS3Error(err)
	}
	t.discardUpload(ctx, key, upload.UploadId)
	if !strings.HasPrefix(aws.ToString(upload.Key), "/") {
		return fmt.Errorf("%w: the target would store it as %q", objectio.ErrInvalidArgument, aws.ToString(upload.Key))
	}
	t.keepsLeadingSlash.Store(true)
	return nil
}

// listRange decides some of the keys at indexes, which are in ascending order.
func (l *s3Lookup) listRange(ctx context.Context, indexes []int) error {
	for decidedCount := len(indexes); min(decidedCount, len(indexes)) >= minKeysPerListing; {
		// A listing starts after a key, so the first one is left to HeadObject.
		startKey := l.keys[indexes[0]]
		indexes = indexes[1:]
		// Both are prefixes of startKey, so the higher is the longer.
		prefix := max(l.prefix, findCommonDirectory(startKey, l.keys[indexes[len(indexes)-1]]))
		page, err := l.listPage(ctx, prefix, startKey)
		if err != nil {
			// The store may refuse that key, and HeadObject reports any other failure too.
			return ctx.Err()
		}
		listed := make(map[string]types.Object, len(page.objects))
		for _, object := range page.objects {
			listed[*object.Key] = object
		}
		decidedCount = 0
		for (len(indexes) > 0) && (!page.isTruncated || (l.keys[indexes[0]] <= page.lastKey)) {
			if l.decideKey(indexes[0], listed) {
				decidedCount++
			}
			indexes = indexes[1:]
		}
	}
	return nil
}

// decideKey requires that the page of listed covers the key at index.
func (l *s3Lookup) decideKey(index int, listed map[string]types.Object) (isDecided bool) {
	key := l.keys[index]
	object, isListed := listed[key]
	l.isDecided[index] = !isListed && !l.created.hasKey(key)
	if isListed && !l.needsStamps {
		s, isCreated := l.created.findStamp(key, aws.ToString(object.ETag))
		info := objectio.ObjectInfo{Key: key, Version: 1, Size: aws.ToInt64(object.Size), Checksum: s.checksum}
		l.objects[index], l.isDecided[index] = targetObject{ObjectInfo: info, stamp: s}, isCreated
	}
	return l.isDecided[index]
}

// confirmObject fails with ErrPreconditionFailed unless the key of expected still has its ETag and its stamp.
func (t *s3Target) confirmObject(ctx context.Context, expected targetObject) error {
	current, err := t.lookUpObject(ctx, expected.Key)
	err = cmp.Or(err, current.err)
	if (err == nil) && ((current.ETag != expected.ETag) || (current.stamp != expected.stamp)) {
		return fmt.Errorf("%w: the object was replaced or deleted at the target", objectio.ErrPreconditionFailed)
	}
	return err
}

func (t *s3Target) lookUpObject(ctx context.Context, key string) (targetObject, error) {
	head, err := t.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &t.bucket, Key: &key})
	var tagging *s3.GetObjectTaggingOutput
	if (err == nil) && (aws.ToInt32(head.TagCount) > 0) {
		tagging, err = t.client.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: &t.bucket, Key: &key})
	}
	err = convertS3Error(err)
	if errors.Is(err, objectio.ErrNotFound) {
		return targetObject{}, nil
	}
	if err != nil {
		return targetObject{}, objectio.WrapError("look up", t.bucket, key, err)
	}
	object := targetObject{ObjectInfo: objectio.ObjectInfo{
		Bucket: t.bucket, Key: key, Version: 1, PartCount: 1, Size: aws.ToInt64(head.ContentLength),
		ETag: aws.ToString(head.ETag), UserMetadata: head.Metadata,
		SystemMetadata: map[string]string{
			"Content-Type": aws.ToString(head.ContentType), "Content-Encoding": aws.ToString(head.ContentEncoding),
			"Content-Language": aws.ToString(head.ContentLanguage), "Cache-Control": aws.ToString(head.CacheControl),
			"Content-Disposition": aws.ToString(head.ContentDisposition), "Expires": aws.ToString(head.ExpiresString),
		},
	}}
	for name, value := range object.UserMetadata {
		decoded, err := new(mime.WordDecoder).DecodeHeader(value)
		if err == nil {
			object.UserMetadata[name] = decoded
		}
	}
	if tagging != nil {
		object.Tags = map[string]string{}
		for _, tag := range tagging.TagSet {
			object.Tags[aws.ToString(tag.Key)] = aws.ToString(tag.Value)
		}
	}
	object.stamp = decodeStamp(object.ObjectInfo)
	if object.stamp != (stamp{}) {
		var isValid bool
		isValid, object.err = t.hasStampedContent(ctx, object)
		if isStoreFailure(object.err) {
			return targetObject{}, object.err
		}
		if !isValid {
			object.stamp = stamp{}
		}
	}
	object.IsImmutable = object.stamp.isImmutable
	return object, nil
}
