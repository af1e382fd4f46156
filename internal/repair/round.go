package repair

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/shard"
)

// A round counts the shard's stripes by redundancy, and then scans them once for
// each number of spare fragments that needs repair, lowest first. So the least
// redundant stripes come first without a queue that grows with the shard.

// idleTimePerScan bounds the share of a processor that one shard's repeated rounds use.
const idleTimePerScan = 100

type stripeSummary struct {
	degradedCount, unreadableCount uint64
	// spareCounts holds the spare fragment counts of the readable stripes with a misplaced fragment.
	spareCounts map[int]bool
	// referencedDisks hold a fragment, or a replaced copy that readers may still use.
	referencedDisks diskSet
	suspectDisks    diskSet
	readTime        time.Duration
}

func (l *leader) runRounds() {
	for l.ctx.Err() == nil {
		ctx, cancel := context.WithCancel(l.ctx)
		l.mutex.Lock()
		l.cancelRound = cancel
		l.mutex.Unlock()
		delay, err := l.runRound(ctx)
		if err != nil {
			if delay = l.topology.Load().getRetryInterval(); ctx.Err() == nil && l.checkTerm() == nil {
				l.logger.Warn("a repair round failed", "error", err)
			}
		}
		cancel()
		_ = async.WaitForSignal(l.ctx, l.roundSignal, delay)
	}
}

// runRound returns the delay before the next round.
func (l *leader) runRound(ctx context.Context) (time.Duration, error) {
	topology := l.topology.Load()
	drainingDiskIDs, err := l.fenceDisks(ctx, topology)
	if err != nil {
		return 0, err
	}
	summary, err := l.summarizeStripes(ctx, topology)
	if err != nil {
		return 0, err
	}
	drainedDiskIDs := slices.DeleteFunc(slices.Clone(drainingDiskIDs), func(diskID uint32) bool { return summary.referencedDisks[diskID] })
	l.updateReport(func(report *protocol.RepairReport) {
		report.DegradedStripeCount, report.UnreadableStripeCount, report.DrainedDiskIds = summary.degradedCount, summary.unreadableCount, drainedDiskIDs
	})
	repairedCount := 0
	for _, spareCount := range slices.Sorted(maps.Keys(summary.spareCounts)) {
		count, err := l.repairStripes(ctx, spareCount, summary.suspectDisks)
		if err != nil {
			return 0, err
		}
		repairedCount += count
	}
	if repairedCount > 0 {
		l.logger.Info("repaired stripes", "count", repairedCount)
		return 0, nil
	}
	// A lost disk is not fenced, so even after a clean round a late commit may name it.
	delay := topology.view.Settings().RepairDelay()
	if summary.degradedCount > 0 || len(summary.suspectDisks) > 0 || len(drainedDiskIDs) < len(drainingDiskIDs) {
		delay = topology.getRetryInterval()
	}
	return max(delay, idleTimePerScan*summary.readTime), nil
}

// fenceDisks records the map's draining and removed disks in the shard, and returns
// the draining ones. No commit can name them afterwards, so a later scan misses none of their fragments.
func (l *leader) fenceDisks(ctx context.Context, topology *topology) (drainingDiskIDs []uint32, _ error) {
	fence, fencedDisks := &protocol.FenceDisks{}, l.machine.GetStats().FencedDisks
	for _, disk := range topology.view.Disks() {
		switch state := topology.health[disk.Id].state; {
		case state == protocol.State_STATE_DRAINING:
			drainingDiskIDs = append(drainingDiskIDs, disk.Id)
			if fencedDisks[disk.Id] < state {
				fence.DrainingDiskIds = append(fence.DrainingDiskIds, disk.Id)
			}
		case state == protocol.State_STATE_REMOVED && fencedDisks[disk.Id] < state:
			fence.RemovedDiskIds = append(fence.RemovedDiskIds, disk.Id)
		}
	}
	if fence.SizeVT() == 0 {
		return drainingDiskIDs, nil
	}
	return drainingDiskIDs, l.proposeCommand(ctx, &protocol.Command{Operation: &protocol.Command_FenceDisks{FenceDisks: fence}})
}

// summarizeStripes also clears the suspicion of each disk that has all its fragments.
func (l *leader) summarizeStripes(ctx context.Context, topology *topology) (*stripeSummary, error) {
	summary := &stripeSummary{spareCounts: map[int]bool{}, referencedDisks: diskSet{}, suspectDisks: diskSet{}}
	scope := checkScope{disks: l.takeReachableDisks(l.suspectDisks)}
	if len(scope.disks) == 0 && !topology.hasUnhealthyDisk {
		return summary, nil
	}
	var err error
	summary.readTime, err = l.scanStripes(ctx, func(records []shard.StripeRecord) error {
		inspections, err := l.inspectStripes(ctx, listStripes(records), scope)
		for index, inspected := range inspections {
			summary.addStripe(topology.evaluateStripe(inspected), records[index])
		}
		// A large shard takes minutes to scan, so the counts so far are reported as lower bounds.
		l.updateReport(func(report *protocol.RepairReport) {
			report.DegradedStripeCount = max(report.DegradedStripeCount, summary.degradedCount)
			report.UnreadableStripeCount = max(report.UnreadableStripeCount, summary.unreadableCount)
		})
		return err
	})
	if err == nil {
		err = l.confirmLeadership(ctx)
	}
	if err != nil {
		summary.suspectDisks = scope.disks
	}
	l.addDisks(l.suspectDisks, summary.suspectDisks)
	return summary, err
}

func (s *stripeSummary) addStripe(health stripeHealth, record shard.StripeRecord) {
	for _, diskIDs := range [][]uint32{record.Stripe.DiskIds, record.RetiredDiskIDs} {
		for _, diskID := range diskIDs {
			s.referencedDisks[diskID] = true
		}
	}
	health.addDisksTo(s.suspectDisks, health.damaged|health.unanswered)
	if health.unavailable != 0 {
		s.degradedCount++
	}
	if spareCount := health.countSpareFragments(health.unavailable); spareCount < 0 {
		s.unreadableCount++
	} else if health.misplaced != 0 {
		s.spareCounts[spareCount] = true
	}
}

// repairStripes repairs the stripes with at most maxSpareCount spare fragments, and returns how many it repaired.
func (l *leader) repairStripes(ctx context.Context, maxSpareCount int, suspectDisks diskSet) (int, error) {
	group := &rebuildGroup{leader: l, purpose: purposeRepair}
	_, err := l.scanStripes(ctx, func(records []shard.StripeRecord) error {
		inspections, err := l.inspectStripes(ctx, listStripes(records), checkScope{disks: suspectDisks})
		if err != nil {
			return err
		}
		for _, inspected := range inspections {
			health := l.topology.Load().evaluateStripe(inspected)
			if health.misplaced == 0 || health.countSpareFragments(health.unavailable) > maxSpareCount {
				continue
			}
			if plan := l.planRepair(health); plan != nil {
				if err := group.startRebuild(ctx, plan, func() { l.recordProgress(health, plan) }); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return group.waitForRebuilds(), err
}

// recordProgress keeps the degraded count current between summaries. The count
// stays positive until a summary has confirmed that no degraded stripe remains.
func (l *leader) recordProgress(health stripeHealth, plan *protocol.ReplaceFragments) {
	remaining := health.unavailable
	for _, fragmentIndex := range plan.FragmentIndexes {
		remaining &^= 1 << fragmentIndex
	}
	l.updateReport(func(report *protocol.RepairReport) {
		if health.unavailable != 0 && remaining == 0 && report.DegradedStripeCount > 1 {
			report.DegradedStripeCount--
		}
	})
}
