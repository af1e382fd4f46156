package runs

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// checkQuota refuses a run that certainly does not fit. It assumes that all staged bytes and all objects below the
// prefix belong to the run, and that a usage which it cannot read is 0. The shards refuse what passes wrongly.
func (p *publication) checkQuota(ctx context.Context) error {
	objects := p.client.objects
	quotaBytes := objects.GetCachedQuotaBytes(p.bucket)
	if quotaBytes == 0 {
		return nil
	}
	// The cached map may predate a higher quota.
	bucket, err := objects.GetBucket(ctx, p.bucket)
	if (err != nil) || (bucket.QuotaBytes == 0) {
		return err
	}
	var runBytes int64
	for _, state := range p.scan.states {
		runBytes += state.Size
	}
	var otherBytes int64
	usage, err := objects.GetUsage(ctx, p.bucket, "")
	if err == nil {
		otherBytes = usage.ObjectBytes + usage.RetainedBytes
	}
	if otherBytes+runBytes <= bucket.QuotaBytes {
		return nil
	}
	stored, err := objects.GetUsage(ctx, p.bucket, joinKey(p.prefix, ""))
	otherBytes = max(otherBytes-stored.ObjectBytes, 0)
	if (err != nil) || (otherBytes+runBytes <= bucket.QuotaBytes) {
		return nil //nolint:nilerr // Without the listing, the run may fit.
	}
	return fmt.Errorf("%w: the run has %s and other versions use at least %s, but the bucket's quota is %s; "+
		"delete objects or have the quota raised", objectio.ErrQuotaExceeded, humanize.IBytes(uint64(runBytes)),
		humanize.IBytes(uint64(otherBytes)), humanize.IBytes(uint64(bucket.QuotaBytes)))
}
