package storage

import (
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// minReportInterval leaves time for the repair of a reported fragment.
const minReportInterval = 15 * time.Second

// reportFragment is a hint. If it is lost, the collector repeats it, and a digest finds the marked fragment.
func (d *disk) reportFragment(
	ctx context.Context, diskID protocol.DiskID, shardID protocol.ShardID, id protocol.FragmentID,
) {
	d.reportedAt.Store(new(time.Now()))
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	err := d.options.Router.CallGroup(ctx, shardID, rpc.Request{
		Method:  protocol.Method_REPORT_FRAGMENTS,
		Message: &protocol.ReportFragmentsRequest{DiskId: diskID, FragmentIds: id[:]},
	})
	if err != nil {
		d.logger.Warn("cannot report a corrupt fragment", "fragment", id.String(), "error", err)
	}
}

// reportCorruptFragments reports the stored corrupt fragments, unless the disk has sent a report within repair_delay.
func (c *collector) reportCorruptFragments(ctx context.Context, r *round) {
	reportedAt := c.disk.reportedAt.Load()
	if (reportedAt != nil) && (time.Since(*reportedAt) < max(r.settings.RepairDelay(), minReportInterval)) {
		return
	}
	ctx, cancel := r.limitExchange(ctx)
	defer cancel()
	for _, id := range c.store.ListCorrupt() {
		if ctx.Err() == nil {
			c.disk.reportFragment(ctx, r.diskID, r.getShardID(id), id)
		}
	}
}
