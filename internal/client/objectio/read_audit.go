package objectio

import (
	"context"
	"fmt"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// missingBucketReportTimeout bounds the delay that reportMissingBucket adds to an error.
const missingBucketReportTimeout = time.Second

// checkReadAuditRevision refuses a setting that a control group of v0.4.0 would ignore.
func checkReadAuditRevision(view *clustermap.View, auditsReads bool) error {
	if auditsReads && (view.Settings().GetEffectiveRevision() < protocol.Revision4) {
		return fmt.Errorf("%w: reads can be audited only once every metadata server and gateway runs v0.5.0",
			ErrInvalidArgument)
	}
	return nil
}

// getAuditedCaller returns the S3 client of ctx, if the bucket records its reads.
func (c *Client) getAuditedCaller(ctx context.Context, bucketID protocol.BucketID) *protocol.Caller {
	caller := protocol.GetCaller(ctx)
	if (caller == nil) || !c.router.View().Bucket(bucketID).GetAuditsReads() {
		return nil
	}
	return caller
}

// reportMissingBucket tells the audit log of a request that no server sees: view lacks the buckets on which
// the access key has no grant.
func (c *Client) reportMissingBucket(ctx context.Context, view *clustermap.View, name, key string) {
	// Only the complete map of a node or an administrator has access keys.
	if (len(view.Keys()) > 0) || (view.Settings().GetEffectiveRevision() < protocol.Revision4) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, missingBucketReportTimeout)
	defer cancel()
	// The request fails either way.
	_ = c.router.ReportRefusal(ctx, &protocol.ReportRefusalRequest{BucketName: name, Key: []byte(key)})
}
