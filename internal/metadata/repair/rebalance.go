package repair

import (
	"context"
	"errors"
	"math"

	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// The map's approximate sizes decide whether to rebalance. What to move follows
// from the shard's own exact bytes per disk: keys are hashed, so every shard is a
// sample of the cluster, and a move that cannot overshoot never has to be undone.

const (
	// rebalanceThreshold is the relative deviation from the mean utilization below which a disk is balanced.
	rebalanceThreshold = 0.15
	// A disk becomes unbalanced only if that deviation is also minImbalanceRatio of its capacity, since random
	// placement alone exceeds rebalanceThreshold on nearly empty disks.
	minImbalanceRatio = 0.05
	// An added disk is unbalanced at any utilization. It holds less than addedDiskShareRatio of its share.
	addedDiskShareRatio = 0.25
	// rebalanceRateShare is the share of repair_bytes_per_second that a disk may receive.
	rebalanceRateShare = 0.1
	// minMoveCostBytes charges small fragments for their messages and their log entry.
	minMoveCostBytes = 128 << 10
	// Flash that is used beyond this ratio is left to demotion. Demotion levels the free space, and a rebalance the
	// bytes of fragments, so each would undo the other's moves on flash that also holds indexes.
	maxRebalancedFlashRatio = flashTargetRatio - 0.05
	// maxSkippedRebalanceCount is the most cycles that a shard skips after scans that found no move.
	maxSkippedRebalanceCount = 63
)

var errRebalancingPaused = errors.New("rebalancing is paused")

// rebalanceBackoff spaces the scans of a shard whose imbalance no valid move reduces. Only the rebalancer uses it.
type rebalanceBackoff struct {
	// diskChangeEpoch is the leader's at the latest cycle. A change ends the backoff.
	diskChangeEpoch uint64
	// skippedCount counts the cycles since the latest scan, up to skipLimit.
	skippedCount, skipLimit int
}

// startCycle reports whether the cycle may scan. If so, it doubles the next pause, which a move resets.
func (b *rebalanceBackoff) startCycle(diskChangeEpoch uint64) bool {
	if b.diskChangeEpoch != diskChangeEpoch {
		*b = rebalanceBackoff{diskChangeEpoch: diskChangeEpoch}
	}
	if b.skippedCount < b.skipLimit {
		b.skippedCount++
		return false
	}
	b.skippedCount = 0
	b.skipLimit = min(2*b.skipLimit+1, maxSkippedRebalanceCount)
	return true
}

func (s *Service) runRebalancer() {
	limiter := rate.NewLimiter(0, protocol.MaxFragmentBytes)
	unbalancedDisks := diskSet{}
	cycleView := s.topology.Load().view
	for async.Sleep(s.ctx, s.topology.Load().view.Settings().RepairDelay()) == nil {
		previousView := cycleView
		cycleView = s.topology.Load().view
		s.visitLeaders(purposeRebalance, func(l *leader) error {
			var tiers []map[protocol.DiskID]float64
			tiers, unbalancedDisks = l.topology.Load().findImbalance(unbalancedDisks, previousView)
			if len(tiers) == 0 {
				return nil
			}
			pass := &rebalancePass{leader: l, limiter: limiter, tiers: tiers, unbalancedDisks: unbalancedDisks}
			return pass.rebalanceUntilDegraded()
		})
	}
}

// rebalancePass is one cycle's work on one shard.
type rebalancePass struct {
	*leader
	limiter *rate.Limiter
	tiers   []map[protocol.DiskID]float64
	// unbalancedDisks has the source or the target of every move.
	unbalancedDisks diskSet
}

// findImbalance returns the unbalanced disks, and the deviations of each tier that has one. A tier is the healthy disks
// of one class or, unless the cluster has both flash and hard disks, all healthy disks.
//
// A disk of previousDisks stays unbalanced until it is within rebalanceThreshold. That hysteresis is per disk: among
// many nearly empty disks some always exceed the threshold, so a rebalance that waited for all would never end.
//
// A disk counts as added only by its share of what was already stored in previousView, the map of the previous cycle.
// Newer stripes are not moved, and at the start of a load any disk may be listed as empty.
func (t *topology) findImbalance(
	previousDisks diskSet, previousView *clustermap.View,
) (tiers []map[protocol.DiskID]float64, unbalancedDisks diskSet) {
	if clustermap.IsRebalancingPaused(t.view.Settings(), t.view.Nodes()) {
		return nil, previousDisks
	}
	disksByClass := map[protocol.DiskClass][]*protocol.Disk{}
	for _, disk := range t.view.Disks() {
		class := protocol.DiskClass_DISK_CLASS_UNKNOWN
		if t.picker.IsTiered() {
			class = disk.Class
		}
		isNearTarget := float64(disk.FreeBytes) < (1-maxRebalancedFlashRatio)*float64(disk.CapacityBytes)
		if (class == placement.Flash) && isNearTarget {
			continue
		}
		if t.health[disk.Id] == (diskHealth{}) && disk.CapacityBytes > 0 {
			disksByClass[class] = append(disksByClass[class], disk)
		}
	}
	unbalancedDisks = diskSet{}
	for _, disks := range disksByClass {
		deviations, meanUtilization := computeDeviations(disks)
		agedRatio := computeAgedRatio(disks, previousView)
		hasUnbalancedDisk := false
		for diskID, deviation := range deviations {
			isLarge := math.Abs(deviation)*meanUtilization > minImbalanceRatio
			isAdded := 1+deviation < addedDiskShareRatio*agedRatio
			if (math.Abs(deviation) > rebalanceThreshold) && (previousDisks[diskID] || isLarge || isAdded) {
				unbalancedDisks[diskID] = true
				hasUnbalancedDisk = true
			}
		}
		if hasUnbalancedDisk {
			tiers = append(tiers, deviations)
		}
	}
	return tiers, unbalancedDisks
}

// computeAgedRatio returns the bytes that disks stored in previousView relative to their present ones, at most 1.
func computeAgedRatio(disks []*protocol.Disk, previousView *clustermap.View) float64 {
	var previousBytes, storedBytes float64
	for _, disk := range disks {
		previousBytes += float64(previousView.Disk(disk.Id).GetStoredBytes())
		storedBytes += float64(disk.StoredBytes)
	}
	return min(previousBytes/max(storedBytes, 1), 1)
}

// computeDeviations returns each disk's utilization relative to the mean of disks, minus 1.
func computeDeviations(disks []*protocol.Disk) (deviations map[protocol.DiskID]float64, meanUtilization float64) {
	var storedBytes, capacityBytes float64
	for _, disk := range disks {
		storedBytes += float64(disk.StoredBytes)
		capacityBytes += float64(disk.CapacityBytes)
	}
	if storedBytes == 0 {
		return nil, 0
	}
	meanUtilization = storedBytes / capacityBytes
	deviations = map[protocol.DiskID]float64{}
	for _, disk := range disks {
		deviations[disk.Id] = float64(disk.StoredBytes)/float64(disk.CapacityBytes)/meanUtilization - 1
	}
	return deviations, meanUtilization
}

// computeExcessBytes returns by how much the shard's bytes on each disk exceed the
// disk's share by capacity. It omits a disk if the map has it on the other side of the mean.
func (l *leader) computeExcessBytes(
	topology *topology, deviations map[protocol.DiskID]float64,
) (map[protocol.DiskID]float64, error) {
	excessBytes := map[protocol.DiskID]float64{}
	_, err := l.scanStripes(l.ctx, func(records []shard.StripeRecord) error {
		for _, record := range records {
			for _, diskID := range record.Stripe.DiskIds {
				excessBytes[diskID] += float64(record.Stripe.FragmentSize())
			}
		}
		return nil
	})
	var storedBytes, capacityBytes float64
	for diskID := range deviations {
		storedBytes += excessBytes[diskID]
		capacityBytes += float64(topology.view.Disk(diskID).CapacityBytes)
	}
	for diskID := range deviations {
		excessBytes[diskID] -= storedBytes * float64(topology.view.Disk(diskID).CapacityBytes) / capacityBytes
	}
	for diskID, excess := range excessBytes {
		if excess*deviations[diskID] <= 0 {
			delete(excessBytes, diskID)
		}
	}
	return excessBytes, err
}

// rebalanceUntilDegraded rebalances the shard while it has no degraded stripe.
func (p *rebalancePass) rebalanceUntilDegraded() error {
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	p.mutex.Lock()
	p.cancelRebalance = cancel
	mayBeDegraded := p.report.DegradedStripeCount > 0 || p.report.IsCountIncomplete
	p.mutex.Unlock()
	if mayBeDegraded || p.isSuspended(clustermap.ActivityBalancing) {
		return nil
	}
	mayScan := p.rebalanceBackoff.startCycle(p.diskChangeEpoch.Load())
	if !mayScan {
		return nil
	}
	err := p.rebalanceShard(ctx)
	if (ctx.Err() != nil) || errors.Is(err, errRebalancingPaused) {
		p.rebalanceBackoff.skipLimit = 0
		err = nil
	}
	return err
}

func (p *rebalancePass) rebalanceShard(ctx context.Context) error {
	for _, deviations := range p.tiers {
		err := p.rebalanceTier(ctx, deviations)
		if err != nil {
			return err
		}
	}
	return nil
}

// rebalanceTier moves fragments between the disks of deviations only.
func (p *rebalancePass) rebalanceTier(ctx context.Context, deviations map[protocol.DiskID]float64) error {
	topology := p.topology.Load()
	excessBytes, err := p.computeExcessBytes(topology, deviations)
	if err != nil {
		return err
	}
	settings := topology.view.Settings()
	targetCount := 0
	for diskID, deviation := range deviations {
		if p.unbalancedDisks[diskID] && (deviation < 0) {
			targetCount++
		}
	}
	clusterBytesPerSecond := rebalanceRateShare * float64(settings.RepairBytesPerSecond) * float64(max(targetCount, 1))
	p.limiter.SetLimit(rate.Limit(clusterBytesPerSecond / float64(topology.metadataServerCount)))
	// Recent stripes are the most likely to be deleted soon.
	newestUnixMs := p.options.WallClock().Add(-settings.RepairDelay()).UnixMilli()
	group := &rebuildGroup{leader: p.leader, purpose: purposeRebalance}
	_, err = p.scanStripes(p.ctx, func(records []shard.StripeRecord) error {
		view := p.topology.Load().view
		if clustermap.IsRebalancingPaused(view.Settings(), view.Nodes()) {
			return errRebalancingPaused
		}
		for _, record := range records {
			stripe := record.Stripe
			if p.topology.Load().evaluateStripe(inspection{stripe: stripe}).unavailable != 0 {
				continue
			}
			plan := p.planMove(stripe, excessBytes)
			if plan == nil {
				continue
			}
			p.rebalanceBackoff.skipLimit = 0
			// All later stripes are recent too, so the unused plan's change to excessBytes affects no move.
			if protocol.AttemptID(stripe.AttemptId).UnixMilli() > newestUnixMs {
				continue
			}
			err := async.WaitForTokens(ctx, p.limiter, max(stripe.FragmentSize(), minMoveCostBytes))
			if err != nil {
				return err
			}
			err = group.startRebuild(ctx, plan, priorityMove, nil)
			if err != nil {
				return err
			}
		}
		return nil
	})
	movedCount := group.waitForRebuilds()
	if movedCount > 0 {
		p.logger.Info("moved fragments to emptier disks", "count", movedCount)
	}
	return err
}

// planMove moves the stripe's fragment on the fullest disk, if that brings both
// disks closer to their shares, and updates excessBytes. Otherwise it returns nil.
func (p *rebalancePass) planMove(
	stripe *protocol.Stripe, excessBytes map[protocol.DiskID]float64,
) *protocol.ReplaceFragments {
	size := float64(stripe.FragmentSize())
	sourceIndex := 0
	for fragmentIndex, diskID := range stripe.DiskIds {
		if excessBytes[diskID] > excessBytes[stripe.DiskIds[sourceIndex]] {
			sourceIndex = fragmentIndex
		}
	}
	sourceID := stripe.DiskIds[sourceIndex]
	if excessBytes[sourceID] <= size/2 {
		return nil
	}
	topology := p.topology.Load()
	targetID, isFound := p.pickTarget(stripe.DiskIds, sourceIndex, func(diskID protocol.DiskID) bool {
		isUseful := (p.unbalancedDisks[sourceID] || p.unbalancedDisks[diskID]) && (-excessBytes[diskID] > size/2)
		return !isUseful || p.refusals.hasRefused(diskID) ||
			!topology.picker.KeepsZoneSpread(stripe.DiskIds, sourceIndex, diskID) ||
			topology.exceedsProvisionalLimit(stripe.DiskIds, sourceIndex, diskID)
	})
	if !isFound {
		return nil
	}
	excessBytes[sourceID] -= size
	excessBytes[targetID] += size
	return &protocol.ReplaceFragments{
		Expected: stripe, FragmentIndexes: []uint32{uint32(sourceIndex)}, DiskIds: []protocol.DiskID{targetID},
	}
}
