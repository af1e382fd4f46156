package mirror

import (
	"context"
	"iter"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// After the key a/x, MinIO also counts the keys below a-b/ toward its page. It then stops too early, appends up to one
// later object of each enclosing directory, and may report the end of the listing. So the last objects of a page and
// an end count only after a key without a slash beyond the prefix.

// listedPage holds consecutive objects, with decoded keys.
type listedPage struct {
	objects []types.Object
	// lastKey is the highest key. isTruncated means that later ones may exist.
	lastKey     string
	isTruncated bool
}

func (t *s3Target) listKeys(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for page := (listedPage{isTruncated: true}); page.isTruncated; {
			var err error
			page, err = t.listPage(ctx, prefix, page.lastKey)
			if err != nil {
				yield("", err)
				return
			}
			for _, object := range page.objects {
				if !yield(*object.Key, nil) {
					return
				}
			}
		}
	}
}

// listPage returns the first objects of prefix after startKey, which may be "".
func (t *s3Target) listPage(ctx context.Context, prefix, startKey string) (listedPage, error) {
	page, err := t.fetchPage(ctx, prefix, startKey)
	if (err != nil) || !strings.Contains(strings.TrimPrefix(startKey, prefix), "/") {
		return page, err
	}
	page.dropLastObjects(prefix, startKey)
	if page.isTruncated && (len(page.objects) > 0) {
		return page, nil
	}
	next, err := t.searchDirectories(ctx, prefix, max(startKey, page.lastKey))
	page.objects = append(page.objects, next.objects...)
	page.lastKey, page.isTruncated = next.lastKey, len(next.objects) > 0
	return page, err
}

// dropLastObjects drops those that may follow a gap: one for each level of directories beyond prefix.
func (p *listedPage) dropLastObjects(prefix, startKey string) {
	slashCount := strings.Count(startKey, "/")
	for _, object := range p.objects {
		slashCount = max(slashCount, strings.Count(*object.Key, "/"))
	}
	levelCount := slashCount - strings.Count(prefix, "/")
	p.objects, p.lastKey = p.objects[:max(len(p.objects)-levelCount, 0)], ""
	for _, object := range p.objects {
		p.lastKey = max(p.lastKey, *object.Key)
	}
}

// searchDirectories lists the directory of key and then each enclosing one, until one has objects after key.
func (t *s3Target) searchDirectories(ctx context.Context, prefix, key string) (listedPage, error) {
	for {
		slashIndex := strings.LastIndexByte(key, '/')
		if slashIndex < len(prefix) {
			return t.fetchPage(ctx, prefix, key)
		}
		page, err := t.fetchPage(ctx, key[:slashIndex+1], key)
		// This is the lowest key after the directory, which a listing after it would omit.
		key = key[:slashIndex] + "0"
		if (err == nil) && (len(page.objects) == 0) {
			page, err = t.fetchPage(ctx, key, "")
		}
		if (err != nil) || (len(page.objects) > 0) {
			return page, err
		}
	}
}

// fetchPage follows the continuation of a page without objects, which Amazon may return among delete markers.
func (t *s3Target) fetchPage(ctx context.Context, prefix, startKey string) (page listedPage, _ error) {
	input := &s3.ListObjectsV2Input{Bucket: &t.bucket, Prefix: &prefix, EncodingType: types.EncodingTypeUrl}
	if startKey != "" {
		input.StartAfter = &startKey
	}
	for pages := s3.NewListObjectsV2Paginator(t.client, input); pages.HasMorePages() && (len(page.objects) == 0); {
		output, err := pages.NextPage(ctx)
		if err != nil {
			return listedPage{}, convertS3Error(err)
		}
		page = listedPage{objects: output.Contents, isTruncated: pages.HasMorePages()}
		for index, object := range page.objects {
			key, err := decodeListedKey(object.Key, output.EncodingType)
			if err != nil {
				return listedPage{}, err
			}
			page.objects[index].Key, page.lastKey = &key, max(page.lastKey, key)
		}
	}
	return page, nil
}

// decodeListedKey unescapes key only if the reply says that the store has escaped it.
func decodeListedKey(key *string, encoding types.EncodingType) (string, error) {
	if encoding != types.EncodingTypeUrl {
		return aws.ToString(key), nil
	}
	return url.QueryUnescape(aws.ToString(key))
}

// findCommonDirectory returns the longest prefix of both keys that ends with a slash, or "".
func findCommonDirectory(firstKey, lastKey string) string {
	directory := firstKey[:strings.LastIndexByte(firstKey, '/')+1]
	for !strings.HasPrefix(lastKey, directory) {
		directory = directory[:strings.LastIndexByte(directory[:len(directory)-1], '/')+1]
	}
	return directory
}
