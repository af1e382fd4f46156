package repair

import (
	"context"
	"maps"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// round scans the affected disks' stripes once for each priority that a count has found. So the least
// redundant stripes come first without a queue that grows with the shard.
type round struct {
	// priorities is in ascending order. The first is that of the scan in progress. Guarded by leader.mutex.
	priorities   []int
	suspectDisks diskSet
	// epoch is that of the map at the start of the count.
	epoch uint64
	// cancel is set when the round starts.
	cancel context.CancelFunc
}

// scheduleRound replaces the next round. It preempts the active one if summary has more urgent stripes.
func (l *leader) scheduleRound(summary *stripeSummary, epoch uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isSearchDue(summary.degradedCount, summary.unreadableCount) {
		summary.priorities[priorityAdoption] = true
	}
	l.nextRound = nil
	if len(summary.priorities) == 0 {
		return
	}
	priorities := slices.Sorted(maps.Keys(summary.priorities))
	l.nextRound = &round{priorities: priorities, suspectDisks: summary.suspectDisks, epoch: epoch}
	if l.activeRound != nil && priorities[0] < l.activeRound.priorities[0] {
		l.activeRound.cancel()
	}
	async.Notify(l.roundSignal)
}

func (l *leader) runRounds() {
	for {
		select {
		case <-l.ctx.Done():
			return
		case <-l.roundSignal:
			l.runNextRound()
		}
	}
}

func (l *leader) runNextRound() {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	active := l.activateNextRound(cancel)
	if active == nil {
		return
	}
	repairedCount := 0
	priorities := active.priorities
	for index, priority := range priorities {
		l.mutex.Lock()
		active.priorities = priorities[index:]
		l.mutex.Unlock()
		count, err := l.runScan(ctx, active, priority)
		repairedCount += count
		if err != nil {
			l.logFailure(ctx, purposeRepair, err)
			break
		}
	}
	if repairedCount > 0 {
		l.logger.Info("repaired stripes", "count", repairedCount)
		async.Notify(l.countSignal)
	}
}

// runScan returns the number of stripes that it changed.
func (l *leader) runScan(ctx context.Context, active *round, priority int) (int, error) {
	if priority != priorityAdoption {
		return l.repairStripes(ctx, priority, active.suspectDisks)
	}
	// A disk that cannot be searched must not prevent the repairs.
	stripeCount, err := l.adoptMovedFragments(ctx, active)
	if err != nil {
		l.logFailure(ctx, purposeAdoption, err)
	}
	return stripeCount, nil
}

// activateNextRound returns nil if no round is scheduled.
func (l *leader) activateNextRound(cancel context.CancelFunc) *round {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.activeRound = l.nextRound
	l.nextRound = nil
	if l.activeRound != nil {
		l.activeRound.cancel = cancel
	}
	return l.activeRound
}

// repairStripes repairs the stripes whose priority is at most maxPriority, and returns how many it repaired.
func (l *leader) repairStripes(ctx context.Context, maxPriority int, suspectDisks diskSet) (int, error) {
	group := &rebuildGroup{leader: l, purpose: purposeRepair}
	selection := stripeSelection{
		disks: l.topology.Load().selectAffectedDisks(suspectDisks),
		filter: func(references []shard.DiskReference) bool {
			return l.topology.Load().estimateHealth(references, suspectDisks).priority <= maxPriority
		},
	}
	_, err := l.scanSelectedStripes(ctx, selection, func(records []shard.StripeRecord) error {
		inspections, err := l.inspectStripes(ctx, listStripes(records), checkScope{disks: suspectDisks})
		if err != nil {
			return err
		}
		for _, inspected := range inspections {
			health := l.topology.Load().evaluateStripe(inspected)
			if health.misplaced == 0 || health.computePriority() > maxPriority {
				continue
			}
			plan := l.planRepair(health)
			if plan == nil {
				continue
			}
			err := group.startRebuild(ctx, plan, health.computePriority(), func() { l.recordProgress(health, plan) })
			if err != nil {
				return err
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
