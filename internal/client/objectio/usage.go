package objectio

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Usage counts versions and their sizes, without parity and unfinished uploads.
type Usage struct {
	ObjectCount, ObjectBytes     int64
	RetainedCount, RetainedBytes int64
	DeleteMarkerCount            int64
}

// GetUsage returns the usage of the keys that begin with prefix. For a whole bucket it reads one counter
// per shard, and needs a read grant on all its keys. For a prefix it lists the versions.
func (c *Client) GetUsage(ctx context.Context, bucket, prefix string) (usage Usage, err error) {
	err = c.runWithBucket(ctx, bucket, func(current Incarnation) error {
		if prefix != "" {
			usage, err = c.scanUsage(ctx, bucket, prefix)
			return err
		}
		return c.RunStep(ctx, ErrUnavailable, func(ctx context.Context) error {
			sums, err := c.router.FetchBucketUsage(ctx, current.bucketID)
			if err == nil {
				usage = newUsage(sums[0])
			}
			return err
		})
	})
	return usage, WrapError("get usage of", bucket, "", err)
}

func newUsage(sum *protocol.BucketUsage) Usage {
	return Usage{
		ObjectCount: int64(sum.ObjectCount), ObjectBytes: int64(sum.ObjectBytes),
		RetainedCount: int64(sum.RetainedCount), RetainedBytes: int64(sum.RetainedBytes),
		DeleteMarkerCount: int64(sum.DeleteMarkerCount),
	}
}

func (c *Client) scanUsage(ctx context.Context, bucket, prefix string) (usage Usage, _ error) {
	for entry, err := range c.ListVersions(ctx, bucket, ListVersionsOptions{ListOptions: ListOptions{Prefix: prefix}}) {
		switch {
		case err != nil:
			return Usage{}, err
		case entry.IsDeleteMarker:
			usage.DeleteMarkerCount++
		case entry.IsLatest:
			usage.ObjectCount++
			usage.ObjectBytes += entry.Size
		default:
			usage.RetainedCount++
			usage.RetainedBytes += entry.Size
		}
	}
	return usage, nil
}
