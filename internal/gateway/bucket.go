package gateway

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	regionHeader       = "X-Amz-Bucket-Region"
	maxBucketsPerReply = 10_000
	// bucketQueryTimeout is how long a request waits for the control group before it queries a shard.
	bucketQueryTimeout = 2 * time.Second
	// bucketProbeKey selects that shard. The key need not exist.
	bucketProbeKey = "probe"
)

// nonHostNamePattern matches the native bucket names that S3 forbids, because they cannot begin a host name.
var nonHostNamePattern = regexp.MustCompile(`^\d+\.\d+\.\d+\.\d+$|\.\.|\.-|-\.`)

type listBucketsResult struct {
	XMLName xml.Name `xml:"ListAllMyBucketsResult"`
	namespace
	Owner   *owner
	Buckets struct {
		Entries []bucketEntry `xml:"Bucket"`
	}
	ContinuationToken string    `xml:",omitempty"`
	Prefix            exactText `xml:",omitempty"`
}

type bucketEntry struct {
	Name         string
	CreationDate string
	BucketRegion string `xml:",omitempty"`
}

// listBuckets returns the buckets on which the caller has a grant. Each matches every bucket-region, since requests may
// be signed for any region.
func (c *call) listBuckets() error {
	limit, err := parseCount("max-buckets", c.query.Get("max-buckets"), maxBucketsPerReply, maxBucketsPerReply)
	if err != nil {
		return err
	}
	buckets, err := c.Client.ListBuckets(c.ctx)
	if err != nil {
		return err
	}
	prefix := c.query.Get("prefix")
	result := listBucketsResult{Owner: clusterOwner, Prefix: exactText(prefix)}
	var region string
	if slices.ContainsFunc(c.operation.parameters, c.query.Has) {
		region = DefaultRegion
	}
	for _, bucket := range buckets {
		if bucket.Name <= c.query.Get("continuation-token") || !strings.HasPrefix(bucket.Name, prefix) ||
			c.grants.authorizeAny(bucket.Name) != nil {
			continue
		}
		entries := result.Buckets.Entries
		if len(entries) == max(limit, 1) {
			result.ContinuationToken = entries[len(entries)-1].Name
			break
		}
		result.Buckets.Entries = append(result.Buckets.Entries, bucketEntry{
			bucket.Name, formatTimestamp(bucket.CreatedAt), region,
		})
	}
	return c.response.writeXML(result)
}

// createBucket succeeds for an existing bucket that the caller may write, because rclone creates before each upload.
func (c *call) createBucket() error {
	err := c.checkBucketConfiguration()
	if err != nil {
		return err
	}
	err = c.confirmBucketIsKept()
	if errors.Is(err, objectio.ErrBucketNotFound) {
		authorizeErr := c.grants.authorizeBucketChange()
		if authorizeErr != nil {
			return authorizeErr
		}
		if nonHostNamePattern.MatchString(c.bucket) {
			return apierror.InvalidBucketName.Errorf(
				"the bucket name %q is an IP address, or has a dot next to a dot or a hyphen", c.bucket,
			)
		}
		err = c.Client.CreateBucket(c.newBucketChangeContext(), c.bucket, objectio.BucketOptions{})
		if errors.Is(err, objectio.ErrBucketExists) {
			// Either a concurrent call created it, or the name belongs to a deleted write-once bucket.
			getErr := c.confirmBucketIsKept()
			if !errors.Is(getErr, objectio.ErrBucketNotFound) {
				err = getErr
			}
		}
	}
	if err != nil {
		return err
	}
	c.response.setHeader("Location", "/"+c.bucket)
	c.response.writeStatus(http.StatusOK)
	return nil
}

// confirmBucketIsKept is confirmBucketExists, but fails unless the control group rules out a deletion in progress.
// The deletion's request may have failed already, and must not take effect after a confirmed creation.
func (c *call) confirmBucketIsKept() error {
	ctx, cancel := context.WithTimeout(protocol.WithCurrentMap(c.ctx), bucketQueryTimeout)
	defer cancel()
	waitErr := c.Router.WaitForBucketChanges(ctx)
	_, err := c.Client.GetBucket(ctx, c.bucket)
	if (waitErr != nil) || errors.Is(err, objectio.ErrUnavailable) {
		err = c.probeBucket()
		if err == nil {
			// Tools that create a bucket before an upload continue after this code, as they must with Amazon S3.
			return apierror.BucketAlreadyOwnedByYou.Errorf(
				"bucket %q exists, but the control group is unavailable, so a deletion may be in progress", c.bucket)
		}
	}
	if err != nil {
		return err
	}
	bucket := c.Router.View().BucketByName(c.bucket)
	if (bucket == nil) || bucket.IsSealing {
		return fmt.Errorf("%w: a deletion of bucket %q is in progress", objectio.ErrUnavailable, c.bucket)
	}
	return nil
}

// confirmBucketExists never relies on the cached map alone. Without the control group, it uses probeBucket.
func (c *call) confirmBucketExists() error {
	ctx, cancel := context.WithTimeout(protocol.WithCurrentMap(c.ctx), bucketQueryTimeout)
	defer cancel()
	_, err := c.Client.GetBucket(ctx, c.bucket)
	if !errors.Is(err, objectio.ErrUnavailable) {
		return err
	}
	return c.probeBucket()
}

// probeBucket queries a shard, which reports no absent key of a bucket that a deletion has sealed.
func (c *call) probeBucket() error {
	_, err := c.Client.Stat(c.ctx, c.bucket, bucketProbeKey)
	if errors.Is(err, objectio.ErrNotFound) && !errors.Is(err, objectio.ErrBucketNotFound) {
		return nil
	}
	return err
}

func (c *call) checkBucketConfiguration() error {
	if c.request.ContentLength == 0 {
		return nil
	}
	var configuration struct {
		XMLName xml.Name `xml:"CreateBucketConfiguration"`
		// Every region names this cluster.
		LocationConstraint string
	}
	return c.readXML(&configuration, maxSmallXMLBytes)
}

// newBucketChangeContext makes every retry with the request's invocation ID the same change, on any gateway.
func (c *call) newBucketChangeContext() context.Context {
	key := c.deriveInvocationIdentity().IdempotencyKey
	if key == "" {
		return c.ctx
	}
	digest := sha256.Sum256([]byte(key))
	return protocol.WithBucketChangeID(c.ctx, binary.BigEndian.Uint64(digest[:]))
}

// updateBucket changes a setting, and responds with status.
func (c *call) updateBucket(update objectio.BucketUpdate, status int) error {
	err := c.grants.authorizeBucketChange()
	if err != nil {
		return err
	}
	err = c.Client.UpdateBucket(c.newBucketChangeContext(), c.bucket, update)
	if err != nil {
		return err
	}
	c.response.writeStatus(status)
	return nil
}

func (c *call) deleteBucket() error {
	err := c.grants.authorizeBucketChange()
	if err != nil {
		return err
	}
	err = c.Client.DeleteBucket(c.newBucketChangeContext(), c.bucket)
	if err != nil {
		return err
	}
	c.response.writeStatus(http.StatusNoContent)
	return nil
}

// requireBucket checks that the bucket exists and that the caller has some grant on it.
func (c *call) requireBucket() error {
	err := c.grants.authorizeAny(c.bucket)
	if err != nil {
		return err
	}
	return c.confirmBucketExists()
}

// getAuthorizedBucket returns the bucket's current configuration to a caller with any grant on it.
func (c *call) getAuthorizedBucket() (objectio.BucketInfo, error) {
	err := c.grants.authorizeAny(c.bucket)
	if err != nil {
		return objectio.BucketInfo{}, err
	}
	return c.Client.GetBucket(protocol.WithCurrentMap(c.ctx), c.bucket)
}

func (c *call) headBucket() error {
	err := c.requireBucket()
	if err != nil {
		return err
	}
	c.response.setHeader(regionHeader, DefaultRegion)
	c.response.writeStatus(http.StatusOK)
	return nil
}
