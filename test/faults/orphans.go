package faults

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/test/history"
)

// orphan is a stored fragment that its shard does not reference.
type orphan struct {
	diskID     protocol.DiskID
	fragmentID protocol.FragmentID
}

// orphanTracker dates orphans over successive scans. A count cannot show a leak: each move of a fragment and each
// delete makes a short-lived orphan. All offsets are from the end of the load.
type orphanTracker struct {
	// offsets holds, for each orphan of the latest scan, the start of the last scan that did not list it, or 0.
	offsets          map[orphan]time.Duration
	latestScanOffset time.Duration
	// oldestOffset is the minimum of offsets, if there are any.
	oldestOffset time.Duration
}

// recordScan takes the orphans of a complete scan that started at scanOffset.
func (t *orphanTracker) recordScan(scanOffset time.Duration, orphans []orphan) {
	offsets := make(map[orphan]time.Duration, len(orphans))
	t.oldestOffset = t.latestScanOffset
	for _, listed := range orphans {
		offset, isKnown := t.offsets[listed]
		if !isKnown {
			offset = t.latestScanOffset
		}
		offsets[listed] = offset
		t.oldestOffset = min(t.oldestOffset, offset)
	}
	t.offsets = offsets
	t.latestScanOffset = scanOffset
}

// listOrphans runs fsck, and fails unless every disk lists all of its orphans.
func (r *run) listOrphans(ctx context.Context) ([]orphan, *admin.CheckResult, error) {
	var orphans []orphan
	result, err := admin.CheckCluster(ctx, r.router, admin.CheckOptions{
		OnOrphans: func(diskID protocol.DiskID, fragmentIDs []protocol.FragmentID) {
			for _, id := range fragmentIDs {
				orphans = append(orphans, orphan{diskID, id})
			}
		},
	})
	if err != nil {
		return nil, nil, err
	}
	if (len(result.UnreachableDisks) > 0) || (uint64(len(orphans)) != result.OrphanFragmentCount) {
		return nil, nil, fmt.Errorf("fsck listed %d orphans and found %+v", len(orphans), *result)
	}
	return orphans, result, nil
}

// waitForOrphans requires that no fragment stays an orphan for the reclamation limit. It returns after an fsck without
// orphans, or once all that appeared within the limit are gone. Call it when the load stops.
func (r *run) waitForOrphans() {
	var tracker orphanTracker
	limit := r.getReclamationLimit()
	start := time.Now()
	getTimeout := func() time.Duration { return tracker.oldestOffset + limit }
	r.waitWithVariableTimeout(history.Reclamation, getTimeout, func(ctx context.Context) error {
		scanOffset := time.Since(start)
		orphans, result, err := r.listOrphans(ctx)
		if err != nil {
			return err
		}
		tracker.recordScan(scanOffset, orphans)
		if (len(orphans) == 0) || (tracker.oldestOffset > limit) {
			return nil
		}
		oldestAge := time.Since(start) - tracker.oldestOffset
		return fmt.Errorf("an orphan is up to %s old; fsck found %+v", oldestAge.Round(time.Second), *result)
	})
}

// watchOrphans runs waitForOrphans in the background.
func (r *run) watchOrphans() (wait func()) {
	var watcher sync.WaitGroup
	start := time.Now()
	watcher.Go(func() {
		r.waitForOrphans()
		r.reclamationTime = time.Since(start)
	})
	return watcher.Wait
}
