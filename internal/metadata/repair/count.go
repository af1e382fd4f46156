package repair

import (
	"context"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A count scans the index of the unhealthy disks, reports how many stripes are degraded, and schedules a round.
// It runs beside the rounds, which can take days, so the report follows a failure within one scan.

// idleTimePerScan bounds the share of a processor that one shard's repeated counts use.
const idleTimePerScan = 100

// stripeSummary is the result of a count.
type stripeSummary struct {
	degradedCount, unreadableCount uint64
	// priorities holds the priority of each readable stripe with a misplaced fragment.
	priorities map[int]bool
	// referencedDisks hold a fragment, or a replaced copy that readers may still use.
	referencedDisks diskSet
	suspectDisks    diskSet
	// fragmentCounts counts the fragments of the scanned stripes by disk ID, without the replaced copies.
	fragmentCounts map[protocol.DiskID]uint64
	// hasUnansweredDisk means that a suspect disk did not say which fragments it has.
	hasUnansweredDisk bool
	hasExcessFragment bool
	readTime          time.Duration
}

func (l *leader) runCounts() {
	l.loadSuspects()
	for l.ctx.Err() == nil {
		ctx, cancel := context.WithCancel(l.ctx)
		l.mutex.Lock()
		l.cancelCount = cancel
		l.isCountStale = false
		l.mutex.Unlock()
		delay, err := l.countStripes(ctx)
		if err != nil {
			delay = l.topology.Load().getRetryInterval()
			l.logFailure(ctx, "count", err)
		}
		cancel()
		_ = async.WaitForSignal(l.ctx, l.countSignal, delay)
	}
}

// invalidateCountLocked marks the report as incomplete until a count that starts after the call has ended.
func (l *leader) invalidateCountLocked() {
	l.isCountStale = true
	l.report.IsCountIncomplete = true
	async.Notify(l.countSignal)
}

// countStripes returns the delay before the next count.
func (l *leader) countStripes(ctx context.Context) (time.Duration, error) {
	topology := l.topology.Load()
	searchSequence := l.searchSequence.Load()
	drainingDiskIDs, err := l.fenceDisks(ctx, topology)
	if err != nil {
		return 0, err
	}
	err = l.recordAudits(ctx, &protocol.RecordAudits{})
	if err != nil {
		return 0, err
	}
	summary, err := l.summarizeStripes(ctx, topology)
	if err == nil {
		err = l.countLostSpans(summary)
	}
	if err == nil {
		err = l.recordAudits(ctx, &protocol.RecordAudits{ClearedDiskIds: l.listClearedDisks()})
	}
	if err != nil {
		return 0, err
	}
	// A disk that no stripe references may hold moved fragments that are yet to be adopted.
	isAdopting := l.hasUnconfirmedRecovery() && (summary.degradedCount > 0 || summary.hasUnansweredDisk)
	// The scan may have missed the fragments that a concurrent search has adopted.
	overlapsSearch := (searchSequence%2 == 1) || (l.searchSequence.Load() != searchSequence)
	drainedDiskIDs := slices.DeleteFunc(slices.Clone(drainingDiskIDs), func(diskID protocol.DiskID) bool {
		return isAdopting || overlapsSearch || summary.referencedDisks[diskID]
	})
	l.updateReport(func(report *protocol.RepairReport) {
		l.recountRenewedSuspectsLocked(summary.suspectDisks)
		l.countedSuspects = nil
		report.DegradedStripeCount = summary.degradedCount
		report.UnreadableStripeCount = summary.unreadableCount
		report.DrainedDiskIds = drainedDiskIDs
		report.UnmovedCountsByDiskId = map[protocol.DiskID]uint64{}
		for _, diskID := range drainingDiskIDs {
			report.UnmovedCountsByDiskId[diskID] = summary.fragmentCounts[diskID]
		}
		report.CountEpoch = topology.view.Epoch()
		report.IsCountIncomplete = l.isCountStale || summary.hasUnansweredDisk ||
			(overlapsSearch && (summary.degradedCount == 0))
		report.UnreachableDisksHash = topology.getUnreachableDisksHash()
		if !summary.hasExcessFragment {
			report.PlacementEpoch = topology.relabelEpoch
		}
	})
	l.evacuationFragmentCount.Store(summary.countEvacuationFragments(topology))
	l.scheduleRound(summary, topology.view.Epoch())

	// A lost disk is not fenced, so even after a clean count a late commit may name it.
	delay := topology.view.Settings().RepairDelay()
	hasMoves := summary.hasExcessFragment || len(drainedDiskIDs) < len(drainingDiskIDs)
	if summary.degradedCount > 0 || len(summary.suspectDisks) > 0 || hasMoves || overlapsSearch {
		delay = topology.getRetryInterval()
	}
	return max(delay, idleTimePerScan*summary.readTime), nil
}

// fenceDisks records the map's draining and removed disks and its cancelled drains in the shard, and returns
// the draining ones. No commit can name them afterwards, so a later scan misses none of their fragments.
func (l *leader) fenceDisks(ctx context.Context, topology *topology) (drainingDiskIDs []protocol.DiskID, _ error) {
	fence := &protocol.FenceDisks{}
	// Only a removal in fencedDisks is final. An unapplied entry of an earlier count may set or lift any other fence.
	fencedDisks := l.machine.GetStats().FencedDisks
	for _, disk := range topology.view.Disks() {
		state := topology.health[disk.Id].state
		switch {
		case state == protocol.State_STATE_DRAINING:
			fence.DrainingDiskIds = append(fence.DrainingDiskIds, disk.Id)
		case state == protocol.State_STATE_REMOVED && fencedDisks[disk.Id] < state:
			fence.RemovedDiskIds = append(fence.RemovedDiskIds, disk.Id)
		case (state < protocol.State_STATE_DRAINING) && (disk.DrainEpoch != 0):
			fence.UnfencedDiskIds = append(fence.UnfencedDiskIds, disk.Id)
		}
	}
	// A command that passed its check under an earlier map either precedes the scan or is refused.
	fence.MinPlacementEpoch = topology.minPlacementEpoch
	if fence.SizeVT() == 0 {
		return nil, nil
	}
	command := &protocol.Command{Operation: &protocol.Command_FenceDisks{FenceDisks: fence}}
	command.PlacementEpoch = topology.view.Epoch()
	return fence.DrainingDiskIds, l.proposeCommand(ctx, command)
}

// summarizeStripes also clears the suspicion of each disk that has all its fragments.
func (l *leader) summarizeStripes(ctx context.Context, topology *topology) (*stripeSummary, error) {
	summary := &stripeSummary{priorities: map[int]bool{}, referencedDisks: diskSet{}, suspectDisks: diskSet{}}
	summary.fragmentCounts = map[protocol.DiskID]uint64{}
	scope := checkScope{disks: l.takeReachableSuspects()}
	selection := stripeSelection{disks: topology.selectAffectedDisks(scope.disks)}
	if len(selection.disks) == 0 {
		return summary, nil
	}
	selection.filter = func(references []shard.DiskReference) bool {
		estimate := topology.estimateHealth(references, scope.disks)
		if estimate.isExact() {
			summary.addEstimate(estimate, references)
		}
		return !estimate.isExact()
	}
	var err error
	summary.readTime, err = l.scanSelectedStripes(ctx, selection, func(records []shard.StripeRecord) error {
		inspections, err := l.inspectStripes(ctx, listStripes(records), scope)
		for index, inspected := range inspections {
			summary.addStripe(l.topology.Load().evaluateStripe(inspected), records[index])
		}
		// The check of a suspect disk can take minutes.
		l.raiseCounts(summary)
		return err
	})
	if err == nil {
		err = l.confirmLeadership(ctx)
	}
	if err != nil {
		summary.suspectDisks = scope.disks
	}
	l.addSuspects(summary.suspectDisks)
	return summary, err
}

// countLostSpans counts the stripe of a pack as unreadable while it lacks a live span. It follows the scan of the
// stripes, because an adoption loses the span before the pack's unreadable stripe is deleted.
func (l *leader) countLostSpans(summary *stripeSummary) error {
	startTime := time.Now()
	packIDs, err := l.machine.ListPacksWithLostSpans(l.options.Host.DB())
	summary.readTime += time.Since(startTime)
	summary.degradedCount += uint64(len(packIDs))
	summary.unreadableCount += uint64(len(packIDs))
	return err
}

// raiseCounts reports the counts of a part of the shard as lower bounds. A degraded stripe ends a rebalance.
func (l *leader) raiseCounts(partial *stripeSummary) {
	l.updateReport(func(report *protocol.RepairReport) {
		report.DegradedStripeCount = max(report.DegradedStripeCount, partial.degradedCount)
		report.UnreadableStripeCount = max(report.UnreadableStripeCount, partial.unreadableCount)
		if partial.degradedCount > 0 {
			l.cancelRebalance()
		}
	})
}

// recordDamage reports stripes that remain damaged, and has their disks checked by the next count.
func (l *leader) recordDamage(inspections []inspection) {
	summary := &stripeSummary{suspectDisks: diskSet{}}
	for _, inspected := range inspections {
		summary.addHealth(l.topology.Load().evaluateStripe(inspected))
	}
	l.raiseCounts(summary)
	l.markSuspect(summary.suspectDisks)
}

func (s *stripeSummary) countEvacuationFragments(topology *topology) (totalCount uint64) {
	for diskID, fragmentCount := range s.fragmentCounts {
		if topology.health[diskID].mustEvacuate() {
			totalCount += fragmentCount
		}
	}
	return totalCount
}

// addEstimate is addStripe for the stripes of an exact estimate.
func (s *stripeSummary) addEstimate(estimate healthEstimate, references []shard.DiskReference) {
	for _, reference := range references {
		s.referencedDisks[reference.DiskID] = true
		if !reference.IsRetired {
			s.fragmentCounts[reference.DiskID]++
		}
	}
	s.degradedCount += uint64(estimate.unavailableCount)
	if estimate.priority != priorityNone {
		s.priorities[estimate.priority] = true
	}
}

func (s *stripeSummary) addStripe(health stripeHealth, record shard.StripeRecord) {
	for _, diskIDs := range [][]protocol.DiskID{record.Stripe.DiskIds, record.RetiredDiskIDs} {
		for _, diskID := range diskIDs {
			s.referencedDisks[diskID] = true
		}
	}
	for _, diskID := range record.Stripe.DiskIds {
		s.fragmentCounts[diskID]++
	}
	if record.IsRetired && !health.isReadable() {
		// An adoption leaves such a stripe. No lookup returns it, and no repair can restore it.
		health.addDisksTo(s.suspectDisks, health.damaged|health.unanswered)
	} else {
		s.addHealth(health)
	}
	s.hasExcessFragment = s.hasExcessFragment || health.excess != 0
	if health.isReadable() && health.misplaced != 0 {
		s.priorities[health.computePriority()] = true
	}
}

func (s *stripeSummary) addHealth(health stripeHealth) {
	health.addDisksTo(s.suspectDisks, health.damaged|health.unanswered)
	s.hasUnansweredDisk = s.hasUnansweredDisk || ((health.unanswered &^ health.unavailable) != 0)
	if health.unavailable != 0 {
		s.degradedCount++
	}
	if !health.isReadable() {
		s.unreadableCount++
	}
}
