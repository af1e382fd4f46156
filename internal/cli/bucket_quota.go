package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
)

const (
	quotaFlag = "quota"
	noQuota   = "none"
	// usageTimeout bounds the delay that an unavailable shard adds to a list of buckets.
	usageTimeout        = 5 * time.Second
	maxConcurrentUsages = 32
)

// addQuotaFlag calls set with 0 for noQuota. It refuses a size of 0, which could mean no limit or no writes.
func addQuotaFlag(command *cobra.Command, set func(quotaBytes int64)) {
	usage := "refuse writes once objects, retained versions and uploads take `SIZE`, such as 50TiB; none ends that"
	command.Flags().Func(quotaFlag, usage, func(text string) error {
		var size config.ByteCount
		if (text != noQuota) && ((size.Set(text) != nil) || (size <= 0) || (size > math.MaxInt64)) {
			return errors.New("expected a positive size under 8 EiB, such as 50TiB, or " + noQuota)
		}
		set(int64(size))
		return nil
	})
}

// fetchUsages returns the usage of each bucket, or nil where it cannot be read. It warns of an outage.
func (a *application) fetchUsages(
	ctx context.Context, store *client.Client, buckets []client.BucketInfo,
) []*client.Usage {
	usages := make([]*client.Usage, len(buckets))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentUsages)
	for index, bucket := range buckets {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, usageTimeout)
			defer cancel()
			usage, err := store.GetUsage(ctx, bucket.Name, "")
			if err == nil {
				usages[index] = &usage
			}
			if errors.Is(err, client.ErrPermissionDenied) || errors.Is(err, client.ErrBucketNotFound) {
				return nil
			}
			return err
		})
	}
	err := group.Wait()
	if err != nil {
		fmt.Fprintf(a.stderr, "cpstore: warning: the usage cannot be shown: %v\n", err)
	}
	return usages
}

// describeUsage adds the quota and usage, which may be nil, to result, and returns them as text.
func describeUsage(quotaBytes int64, usage *client.Usage, result map[string]any) string {
	result["quota_size"] = quotaBytes
	quota := humanize.IBytes(uint64(quotaBytes))
	if usage == nil {
		if quotaBytes == 0 {
			return ""
		}
		return "  (quota " + quota + ")"
	}
	addUsageFields(*usage, result)
	usedBytes := usage.SumBytes()
	result["used_size"] = usedBytes
	text := "  " + humanize.IBytes(uint64(usedBytes))
	if quotaBytes > 0 {
		text += fmt.Sprintf(" of %s (%d%%)", quota, int(100*float64(usedBytes)/float64(quotaBytes)))
	}
	return text
}
