package repair

import (
	"context"
	"errors"
	"math"

	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// The map's approximate sizes decide whether to rebalance. What to move follows
// from the shard's own exact bytes per disk: keys are hashed, so every shard is a
// sample of the cluster, and a move that cannot overshoot never has to be undone.

const (
	// rebalanceThreshold is the relative deviation from the mean utilization below which a rebalance ends.
	rebalanceThreshold = 0.15
	// A rebalance starts only if that deviation is also minImbalanceRatio of the disk's capacity, since random placement
	// alone exceeds rebalanceThreshold on nearly empty disks, or if it is below addedDiskDeviation.
	minImbalanceRatio  = 0.05
	addedDiskDeviation = -0.75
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
	isRebalancing := false
	s.runCycles(purposeRebalance, func(l *leader) error {
		isRebalancing = l.topology.Load().needsRebalance(isRebalancing)
		if !isRebalancing {
			return nil
		}
		return l.rebalanceUntilDegraded(limiter)
	})
}

// needsRebalance reports whether a rebalance should start or, if isRebalancing, continue.
func (t *topology) needsRebalance(isRebalancing bool) bool {
	return len(t.listUnbalancedTiers(isRebalancing)) > 0
}

// listUnbalancedTiers returns the deviations of each tier that needs a rebalance. A tier is the healthy disks of one
// class or, unless the cluster has both flash and hard disks, all healthy disks.
func (t *topology) listUnbalancedTiers(isRebalancing bool) (tiers []map[uint32]float64) {
	if clustermap.IsRebalancingPaused(t.view.Settings(), t.view.Nodes()) {
		return nil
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
	for _, disks := range disksByClass {
		deviations, meanUtilization := computeDeviations(disks)
		for _, deviation := range deviations {
			isLarge := math.Abs(deviation)*meanUtilization > minImbalanceRatio
			isSignificant := isLarge || (deviation < addedDiskDeviation)
			if (math.Abs(deviation) > rebalanceThreshold) && (isRebalancing || isSignificant) {
				tiers = append(tiers, deviations)
				break
			}
		}
	}
	return tiers
}

// computeDeviations returns each disk's utilization relative to the mean of disks, minus 1.
func computeDeviations(disks []*protocol.Disk) (deviations map[uint32]float64, meanUtilization float64) {
	var storedBytes, capacityBytes float64
	for _, disk := range disks {
		storedBytes += float64(disk.StoredBytes)
		capacityBytes += float64(disk.CapacityBytes)
	}
	if storedBytes == 0 {
		return nil, 0
	}
	meanUtilization = storedBytes / capacityBytes
	deviations = map[uint32]float64{}
	for _, disk := range disks {
		deviations[disk.Id] = float64(disk.StoredBytes)/float64(disk.CapacityBytes)/meanUtilization - 1
	}
	return deviations, meanUtilization
}

// computeExcessBytes returns by how much the shard's bytes on each disk exceed the
// disk's share by capacity. It omits a disk if the map has it on the other side of the mean.
func (l *leader) computeExcessBytes(topology *topology, deviations map[uint32]float64) (map[uint32]float64, error) {
	excessBytes := map[uint32]float64{}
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
func (l *leader) rebalanceUntilDegraded(limiter *rate.Limiter) error {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	l.mutex.Lock()
	l.cancelRebalance = cancel
	mayBeDegraded := l.report.DegradedStripeCount > 0 || l.report.IsCountIncomplete
	l.mutex.Unlock()
	// Until a recovery is confirmed, the disks' sizes include fragments that no stripe references.
	if mayBeDegraded || l.hasUnconfirmedRecovery() {
		return nil
	}
	mayScan := l.rebalanceBackoff.startCycle(l.diskChangeEpoch.Load())
	if !mayScan {
		return nil
	}
	err := l.rebalanceShard(ctx, limiter)
	if (ctx.Err() != nil) || errors.Is(err, errRebalancingPaused) {
		l.rebalanceBackoff.skipLimit = 0
		err = nil
	}
	return err
}

func (l *leader) rebalanceShard(ctx context.Context, limiter *rate.Limiter) error {
	for _, deviations := range l.topology.Load().listUnbalancedTiers(true) {
		err := l.rebalanceTier(ctx, limiter, deviations)
		if err != nil {
			return err
		}
	}
	return nil
}

// rebalanceTier moves fragments between the disks of deviations only.
func (l *leader) rebalanceTier(ctx context.Context, limiter *rate.Limiter, deviations map[uint32]float64) error {
	topology := l.topology.Load()
	excessBytes, err := l.computeExcessBytes(topology, deviations)
	if err != nil {
		return err
	}
	settings, targetCount := topology.view.Settings(), 0
	for _, deviation := range deviations {
		if deviation < -rebalanceThreshold {
			targetCount++
		}
	}
	limiter.SetLimit(rate.Limit(rebalanceRateShare * float64(settings.RepairBytesPerSecond) * float64(max(targetCount, 1)) / float64(topology.metadataServerCount)))
	// Recent stripes are the most likely to be deleted soon.
	newestUnixMs := l.options.WallClock().Add(-settings.RepairDelay()).UnixMilli()
	group := &rebuildGroup{leader: l, purpose: purposeRebalance}
	_, err = l.scanStripes(l.ctx, func(records []shard.StripeRecord) error {
		view := l.topology.Load().view
		if clustermap.IsRebalancingPaused(view.Settings(), view.Nodes()) {
			return errRebalancingPaused
		}
		for _, record := range records {
			stripe := record.Stripe
			if l.topology.Load().evaluateStripe(inspection{stripe: stripe}).unavailable != 0 {
				continue
			}
			plan := l.planMove(stripe, excessBytes)
			if plan == nil {
				continue
			}
			l.rebalanceBackoff.skipLimit = 0
			// All later stripes are recent too, so the unused plan's change to excessBytes affects no move.
			if protocol.AttemptID(stripe.AttemptId).UnixMilli() > newestUnixMs {
				continue
			}
			if err := limiter.WaitN(ctx, max(stripe.FragmentSize(), minMoveCostBytes)); err != nil {
				return err
			}
			err := group.startRebuild(ctx, plan, priorityMove, nil)
			if err != nil {
				return err
			}
		}
		return nil
	})
	if movedCount := group.waitForRebuilds(); movedCount > 0 {
		l.logger.Info("moved fragments to emptier disks", "count", movedCount)
	}
	return err
}

// planMove moves the stripe's fragment on the fullest disk, if that brings both
// disks closer to their shares, and updates excessBytes. Otherwise it returns nil.
func (l *leader) planMove(stripe *protocol.Stripe, excessBytes map[uint32]float64) *protocol.ReplaceFragments {
	size, sourceIndex := float64(stripe.FragmentSize()), 0
	for fragmentIndex, diskID := range stripe.DiskIds {
		if excessBytes[diskID] > excessBytes[stripe.DiskIds[sourceIndex]] {
			sourceIndex = fragmentIndex
		}
	}
	sourceID := stripe.DiskIds[sourceIndex]
	if excessBytes[sourceID] <= size/2 {
		return nil
	}
	topology := l.topology.Load()
	targetID, isFound := l.pickTarget(stripe.DiskIds, sourceIndex, func(diskID uint32) bool {
		return -excessBytes[diskID] <= size/2 || topology.exceedsProvisionalLimit(stripe.DiskIds, sourceIndex, diskID)
	})
	if !isFound {
		return nil
	}
	excessBytes[sourceID] -= size
	excessBytes[targetID] += size
	return &protocol.ReplaceFragments{Expected: stripe, FragmentIndexes: []uint32{uint32(sourceIndex)}, DiskIds: []uint32{targetID}}
}
