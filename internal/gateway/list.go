package gateway

import (
	"cmp"
	"encoding/base64"
	"encoding/xml"
	"strconv"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
)

// parseCount parses a non-negative parameter and clamps it to maximum.
func parseCount(name, text string, defaultCount, maximum int) (int, error) {
	if text == "" {
		return defaultCount, nil
	}
	count, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, apierror.InvalidArgument.Errorf("%s is %.32q, expected a non-negative integer", name, text)
	}
	return int(min(count, uint64(maximum))), nil
}

// keyEncoding is the request's encoding-type: "url" or empty.
type keyEncoding string

func (r *s3Request) parseKeyEncoding() (keyEncoding, error) {
	encoding := r.query.Get("encoding-type")
	if encoding != "" && encoding != "url" {
		return "", apierror.InvalidArgument.Errorf("encoding-type is %.32q, expected url", encoding)
	}
	return keyEncoding(encoding), nil
}

func (e keyEncoding) encode(key string) exactText {
	if e != "" {
		key = sigv4.EscapePath(key)
	}
	return exactText(key)
}

// listing holds the elements that the three object listings share.
type listing struct {
	namespace
	Name           string
	Prefix         exactText
	Delimiter      exactText `xml:",omitempty"`
	MaxKeys        int
	EncodingType   keyEncoding `xml:",omitempty"`
	IsTruncated    bool
	CommonPrefixes []commonPrefix

	objects []objectEntry
	// nextKey is the page's last key or common prefix if IsTruncated, and otherwise empty.
	nextKey string
}

type commonPrefix struct{ Prefix exactText }

type objectEntry struct {
	Key          exactText
	LastModified string
	ETag         string
	Size         int64
	StorageClass string
	Owner        *owner
}

// parseListing returns the options of the page after startAfter, and a response without entries.
func (r *s3Request) parseListing(startAfter string) (objectio.ListOptions, listing, error) {
	encoding, encodingErr := r.parseKeyEncoding()
	limit, limitErr := parseCount("max-keys", r.query.Get("max-keys"), objectio.MaxPageSize, objectio.MaxPageSize)
	options := objectio.ListOptions{
		Prefix: r.query.Get("prefix"), Delimiter: r.query.Get("delimiter"), StartAfter: startAfter, Limit: limit,
	}
	result := listing{
		Name: r.bucket, Prefix: encoding.encode(options.Prefix), Delimiter: encoding.encode(options.Delimiter),
		MaxKeys: limit, EncodingType: encoding,
	}
	return options, result, cmp.Or(encodingErr, limitErr)
}

// listPage returns the page after startAfter. objectOwner may be nil.
func (c *call) listPage(startAfter string, objectOwner *owner) (listing, error) {
	options, result, err := c.parseListing(startAfter)
	if err != nil {
		return listing{}, err
	}
	encoding := result.EncodingType
	if options.Limit == 0 {
		return result, c.requireBucket()
	}
	page, err := c.Client.ListGuardedPage(c.ctx, c.bucket, options, c.identifyReader().newListingGuard())
	if err != nil {
		return listing{}, err
	}
	for _, entry := range page.Entries {
		if entry.IsPrefix {
			result.CommonPrefixes = append(result.CommonPrefixes, commonPrefix{encoding.encode(entry.Key)})
		} else {
			result.objects = append(result.objects,
				objectEntry{Key: encoding.encode(entry.Key), LastModified: formatModifiedTime(entry.ModifiedAt),
					ETag: quoteETag(entry.ETag), Size: entry.Size, StorageClass: storageClass, Owner: objectOwner})
		}
		result.IsTruncated = page.IsTruncated
		if page.IsTruncated {
			result.nextKey = entry.Key
		}
	}
	return result, nil
}

func (c *call) listObjects() error {
	marker := c.query.Get("marker")
	page, err := c.listPage(marker, clusterOwner)
	if err != nil {
		return err
	}
	if page.Delimiter == "" {
		// As in Amazon S3, the client continues from the last key. Some clients do not decode NextMarker.
		page.nextKey = ""
	}
	return c.response.writeXML(struct {
		XMLName xml.Name `xml:"ListBucketResult"`
		listing
		Marker     exactText
		NextMarker exactText `xml:",omitempty"`
		Contents   []objectEntry
	}{
		listing: page, Marker: page.EncodingType.encode(marker), NextMarker: page.EncodingType.encode(page.nextKey),
		Contents: page.objects,
	})
}

func (c *call) listObjectsV2() error {
	listType := c.query.Get("list-type")
	if listType != "2" {
		return apierror.InvalidArgument.Errorf("list-type is %.32q, expected 2", listType)
	}
	startAfter := c.query.Get("start-after")
	tokens := c.query["continuation-token"]
	if len(tokens) > 0 && tokens[0] != "" {
		key, err := base64.RawURLEncoding.DecodeString(tokens[0])
		if err != nil {
			return apierror.InvalidArgument.Errorf("continuation-token is not from a previous listing")
		}
		startAfter = string(key)
	}
	var objectOwner *owner
	if c.query.Get("fetch-owner") == "true" {
		objectOwner = clusterOwner
	}
	page, err := c.listPage(startAfter, objectOwner)
	if err != nil {
		return err
	}
	// A mirror must not delete a copy that it could never replace.
	if c.Client.GetRouter().View().BucketByName(c.bucket).GetIsWriteOnce() {
		c.response.setHeader("X-Cpstore-Write-Once", "true")
	}
	return c.response.writeXML(struct {
		XMLName xml.Name `xml:"ListBucketResult"`
		listing
		KeyCount              int
		StartAfter            exactText `xml:",omitempty"`
		ContinuationToken     []string
		NextContinuationToken string `xml:",omitempty"`
		Contents              []objectEntry
	}{
		listing: page, KeyCount: len(page.objects) + len(page.CommonPrefixes),
		StartAfter:        page.EncodingType.encode(c.query.Get("start-after")),
		ContinuationToken: tokens, NextContinuationToken: base64.RawURLEncoding.EncodeToString([]byte(page.nextKey)),
		Contents: page.objects,
	})
}
