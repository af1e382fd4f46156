package repair

// This file spreads a concentrated stripe before its commit, so that no acknowledged write ends the survival of a zone
// while every zone is usable. See docs/internals/redundancy.md.

import (
	"context"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	purposeStagedSpreading = "staged_spreading"
	// targetProbeTimeout is about the time for which a client waits for a silent zone.
	targetProbeTimeout = 500 * time.Millisecond
	// holderProbeTimeout is longer, because its expiry refuses a write.
	holderProbeTimeout = 3 * time.Second
	// stagedCopyTimeout includes the wait for repair_rate.
	stagedCopyTimeout = 5 * time.Second
)

// SpreadStagedStripe tries to copy the excess fragments of a concentrated stripe to other zones, and sets their disks
// in stripe. The copies keep their fragment IDs, like a client's hedges, so the storage servers collect those that the
// commit does not name. The stripe must obey placement.ValidateStripe.
func (s *Service) SpreadStagedStripe(ctx context.Context, stripe *protocol.Stripe) {
	plan := s.planSpreading(stripe)
	if (plan == nil) || !s.probeServers(ctx, plan.DiskIds, len(plan.DiskIds), targetProbeTimeout) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, stagedCopyTimeout)
	defer cancel()
	request := &protocol.RebuildFragmentsRequest{
		Stripe: stripe, AttemptId: stripe.AttemptId, FragmentIndexes: plan.FragmentIndexes, DiskIds: plan.DiskIds,
	}
	_, err := s.options.Router.Pool().Call(ctx, s.selectAddress(plan.DiskIds[0]), rpc.Request{
		Method: protocol.Method_REBUILD_FRAGMENTS, Message: request,
	})
	if err != nil {
		s.refusals.recordError(err)
		s.failedRebuilds.Inc()
		return
	}
	for position, fragmentIndex := range plan.FragmentIndexes {
		stripe.DiskIds[fragmentIndex] = plan.DiskIds[position]
	}
	s.countMove(plan, purposeStagedSpreading)
}

// IsStagedStripeLost reports whether a zone with excess fragments of stripe is silent, and fewer than k of the stripe's
// servers answer.
func (s *Service) IsStagedStripeLost(ctx context.Context, view *clustermap.View, stripe *protocol.Stripe) bool {
	dataCount := int(stripe.DataFragmentCount)
	var zones []string
	var sampledDiskIDs []protocol.DiskID
	for _, diskID := range stripe.DiskIds {
		zone := view.NodeByDisk(diskID).GetZone()
		hasExcess := placement.CountInZone(view, stripe.DiskIds, zone) > len(stripe.DiskIds)-dataCount
		if hasExcess && !slices.Contains(zones, zone) {
			zones = append(zones, zone)
			sampledDiskIDs = append(sampledDiskIDs, diskID)
		}
	}
	return !s.probeServers(ctx, sampledDiskIDs, len(sampledDiskIDs), targetProbeTimeout) &&
		!s.probeServers(ctx, stripe.DiskIds, dataCount, holderProbeTimeout)
}

// probeServers reports whether the servers of requiredCount of diskIDs answer within timeout. It sends reads without a
// fragment ID, which a server refuses without I/O.
func (s *Service) probeServers(
	ctx context.Context, diskIDs []protocol.DiskID, requiredCount int, timeout time.Duration,
) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	view := s.options.Router.View()
	codes := make(chan protocol.Code, len(diskIDs))
	for _, diskID := range diskIDs {
		request := rpc.Request{Method: protocol.Method_READ_FRAGMENT, Message: &protocol.ReadFragmentRequest{}}
		address := view.NodeByDisk(diskID).GetAddress()
		call := s.options.Router.Pool().Start(address, request, func(payload *buffer.Buffer, err error) {
			payload.Release()
			codes <- protocol.GetCode(err)
		})
		defer call.Cancel()
	}
	for openCount := len(diskIDs); (requiredCount > 0) && (openCount >= requiredCount); openCount-- {
		select {
		case code := <-codes:
			if (code != protocol.Code_UNAVAILABLE) && (code != protocol.Code_OUTCOME_UNKNOWN) {
				requiredCount--
			}
		case <-ctx.Done():
			return false
		}
	}
	return requiredCount == 0
}
