package repair

// This file spreads concentrated stripes over the zones. See docs/operations/zones.md.

import (
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	purposeSpreading = "spreading"
	// spreadPollInterval is how often a server reads the published counts of the shards that it leads.
	spreadPollInterval = time.Second
)

// runZoneScans is apart from runSpreader, whose passes can take days, so that a status soon has exact counts.
func (s *Service) runZoneScans() {
	for async.Sleep(s.ctx, spreadPollInterval) == nil {
		s.visitLeaders(purposeSpreading, (*leader).scanZones)
	}
}

// scanZones marks the stripes that are concentrated under the map's zone_epoch, unless the shard has done so.
func (l *leader) scanZones() error {
	view := l.topology.Load().view
	zoneEpoch := view.Settings().ZoneEpoch
	if (zoneEpoch == 0) || (l.machine.GetStats().ScannedZoneEpoch == zoneEpoch) {
		return nil
	}
	// A verdict from an earlier map either precedes the scan or is refused.
	fence := &protocol.Command_FenceDisks{FenceDisks: &protocol.FenceDisks{MinPlacementEpoch: zoneEpoch}}
	err := l.proposeCommand(l.ctx, &protocol.Command{Operation: fence, PlacementEpoch: view.Epoch()})
	if err != nil {
		return err
	}
	_, err = l.scanStripes(l.ctx, func(records []shard.StripeRecord) error {
		return l.markStripes(records, true)
	})
	if err == nil {
		err = l.confirmLeadership(l.ctx)
	}
	if err != nil {
		return err
	}
	return l.proposeMarks(l.topology.Load().view, &protocol.MarkStripes{ScannedZoneEpoch: zoneEpoch})
}

// markStripes records the verdict of those records for which it equals isConcentrated.
func (l *leader) markStripes(records []shard.StripeRecord, isConcentrated bool) error {
	view := l.topology.Load().view
	request := &protocol.MarkStripes{}
	for _, record := range records {
		if placement.IsConcentrated(view, record.Stripe) == isConcentrated {
			request.Marks = append(request.Marks, &protocol.StripeMark{
				AttemptId: record.Stripe.AttemptId, DiskIds: record.Stripe.DiskIds, IsConcentrated: isConcentrated,
			})
		}
	}
	if len(request.Marks) == 0 {
		return nil
	}
	return l.proposeMarks(view, request)
}

func (l *leader) proposeMarks(view *clustermap.View, request *protocol.MarkStripes) error {
	operation := &protocol.Command_MarkStripes{MarkStripes: request}
	return l.proposeCommand(l.ctx, &protocol.Command{Operation: operation, PlacementEpoch: view.Epoch()})
}

func (s *Service) runSpreader() {
	for async.Sleep(s.ctx, spreadPollInterval) == nil {
		s.visitLeaders(purposeSpreading, (*leader).spreadStripes)
	}
}

// spreadStripes makes one pass over the marked stripes. It drops the marks that a change of the labels has outdated.
func (l *leader) spreadStripes() error {
	isDue := (l.machine.GetStats().ConcentratedStripeCount > 0) && !time.Now().Before(l.nextSpreadTime)
	if !isDue || l.isSuspended(clustermap.ActivitySpreading) || l.topology.Load().isAwaitingZone() {
		return nil
	}
	group := &rebuildGroup{leader: l, purpose: purposeSpreading}
	readPage := l.machine.ScanConcentratedStripes
	readTime, err := l.scanPages(l.ctx, nil, readPage, func(records []shard.StripeRecord) error {
		for _, record := range records {
			plan := l.planSpreading(record.Stripe)
			if plan == nil {
				continue
			}
			err := group.startRebuild(l.ctx, plan, priorityMove, nil)
			if err != nil {
				return err
			}
		}
		return l.markStripes(records, false)
	})
	movedCount := group.waitForRebuilds()
	if movedCount > 0 {
		l.logger.Info("spread stripes over the zones", "count", movedCount)
	} else {
		l.nextSpreadTime = time.Now().Add(idleTimePerScan * readTime)
	}
	return err
}

// isAwaitingZone reports whether the zone rule is in force, but too few zones are up for a full stripe to obey it.
func (t *topology) isAwaitingZone() bool {
	settings := t.view.Settings()
	parityCount := int(settings.ParityFragmentCount)
	return (settings.ZoneEpoch != 0) && !t.picker.CanSpread(int(settings.DataFragmentCount)+parityCount, parityCount)
}

// planSpreading moves the fragments beyond the stripe's parity count out of each zone, as far as other zones have room.
// It returns nil if none can move, or if the stripe awaits a repair, which a move would make fail.
func (s *Service) planSpreading(stripe *protocol.Stripe) *protocol.ReplaceFragments {
	topology := s.topology.Load()
	view := topology.view
	health := topology.evaluateStripe(inspection{stripe: stripe})
	parityCount := health.countSpareFragments(0)
	canSpread := topology.picker.CanSpread(len(stripe.DiskIds), parityCount)
	if !canSpread || !placement.IsConcentrated(view, stripe) || (health.misplaced != 0) || !health.isReadable() {
		return nil
	}
	plan := &protocol.ReplaceFragments{Expected: stripe}
	diskIDs := slices.Clone(stripe.DiskIds)
	// Parity moves first, since a read with the earlier locations needs it least.
	for fragmentIndex, sourceID := range slices.Backward(stripe.DiskIds) {
		if placement.CountInZone(view, diskIDs, view.NodeByDisk(sourceID).GetZone()) <= parityCount {
			continue
		}
		targetID, isFound := s.pickTarget(diskIDs, fragmentIndex, func(diskID protocol.DiskID) bool {
			isZoneFull := placement.CountInZone(view, diskIDs, view.NodeByDisk(diskID).GetZone()) >= parityCount
			return isZoneFull || s.refusals.hasRefused(diskID) ||
				topology.exceedsProvisionalLimit(diskIDs, fragmentIndex, diskID)
		})
		if !isFound {
			break
		}
		diskIDs[fragmentIndex] = targetID
		plan.FragmentIndexes = slices.Insert(plan.FragmentIndexes, 0, uint32(fragmentIndex))
		plan.DiskIds = slices.Insert(plan.DiskIds, 0, targetID)
	}
	if len(plan.DiskIds) == 0 {
		return nil
	}
	return plan
}
