package faults

import (
	"context"
	"fmt"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/test/history"
)

const (
	// maxIdleBytes is what a storage server without fragments may occupy.
	maxIdleBytes = 16 << 20
	// The final hot key gets this many puts for each shard of the cluster, as if it drew the whole load.
	finalPutsPerShard = 160
	// maxUncountedOrphans allows for fragments that are condemned and deleted between two heartbeats.
	maxUncountedOrphans = 100
	gaugeSampleCount    = 10
)

// planContention is a load, not a failure: it gives the other faults of its round a hot key to meet.
func (f *fault) planContention() {
	putCount := pickElement[int64](f.random, 250, 1000)
	duration := f.duration
	f.duration = 0
	f.inject = func() error {
		ctx, cancel := context.WithTimeout(context.Background(), duration)
		defer cancel()
		f.workload.RunContention(ctx, f.random, putCount)
		return nil
	}
}

// checkReclamation aborts many writes of one key in a healed cluster that has no fragment.
func (n *nemesis) checkReclamation() {
	if n.workload.HasViolation() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), timerSlack)
	defer cancel()
	n.workload.RunFinalContention(ctx, n.random, finalPutsPerShard*int64(n.settings.ShardCount))
	start := time.Now()
	n.waitForEmptyDisks()
	n.reclamationTime = max(n.reclamationTime, time.Since(start))
}

// waitForEmptyDisks requires empty disks within the reclamation limit. Until then the gauges must count the orphans.
func (n *nemesis) waitForEmptyDisks() {
	n.logger.Info("wait for reclamation")
	n.waitUntil(history.Reclamation, n.getReclamationLimit(), func(ctx context.Context) error {
		n.superviseServers()
		result, err := admin.CheckCluster(ctx, n.router, admin.CheckOptions{})
		if err != nil {
			return err
		}
		if result.OrphanFragmentCount > maxUncountedOrphans {
			n.checkOrphanGauges(ctx, result.OrphanFragmentCount)
		}
		if result.ObjectCount > 0 || result.FragmentCount > 0 || len(result.UnreachableDisks) > 0 {
			return fmt.Errorf("fsck found %+v", *result)
		}
		return n.checkIdleBytes()
	})
}

// checkOrphanGauges requires that the status counts the orphans that outlast the time which the gauges may
// lag by. earlierCount is from an fsck that has just ended. No client may write.
func (n *nemesis) checkOrphanGauges(ctx context.Context, earlierCount uint64) {
	maxLag := max(n.settings.StageTimeout.Duration/10, 5*time.Second)
	var maxReportedCount uint64
	for range gaugeSampleCount {
		time.Sleep(maxLag / gaugeSampleCount)
		status, err := admin.GetStatus(ctx, n.router)
		if err != nil {
			return // The caller repeats the check while orphans remain.
		}
		reportedCount := status.Reclamation.UnconfirmedFragmentCount + status.Reclamation.QueuedDeleteCount
		maxReportedCount = max(maxReportedCount, reportedCount)
	}
	later, err := admin.CheckCluster(ctx, n.router, admin.CheckOptions{})
	if err != nil {
		return
	}
	if min(earlierCount, later.OrphanFragmentCount) > maxReportedCount+maxUncountedOrphans {
		n.workload.AddViolation(history.Reclamation,
			"fsck found %d orphans, and %d after %s, but the gauges counted at most %d meanwhile",
			earlierCount, later.OrphanFragmentCount, maxLag, maxReportedCount)
	}
}

func (n *nemesis) checkIdleBytes() error {
	for _, server := range n.listHosts(config.RoleStorage) {
		usedBytes, err := server.machine.measureBytes()
		if err != nil {
			return err
		}
		if usedBytes > maxIdleBytes {
			return fmt.Errorf("%s has no fragments but occupies %d bytes", server.Name, usedBytes)
		}
	}
	return nil
}
