package stripeio

// This file finds the failure domains that a replacement or a hedge of a fragment write must avoid.

import (
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// minSilentServerCount exceeds 1, so that one slow server does not narrow a stripe's spread.
	minSilentServerCount = 2
	// concentrationDelay is how long a hedge waits, beyond the hedge delay, for a disk within the zone limit.
	// A concentrated stripe does not survive the loss of a zone, so a short stall must not cause one.
	concentrationDelay = 300 * time.Millisecond
)

func (s *staging) hasWaitedForZone() bool {
	return time.Since(s.startedAt) >= s.hedgeDelay+concentrationDelay
}

// recordSuccess reports the calls of a finished staging to the tracker, and a zone that it has waited for in vain.
func (s *staging) recordSuccess() {
	s.batch.recordSuccess()
	if (s.hedgeCount == 0) || !s.hasWaitedForZone() {
		return
	}
	silentZones := s.listSilentDomains(s.transfer.router.View(), (*protocol.Node).GetZone)
	if len(silentZones) == 1 {
		s.zones.confirmSilence(silentZones[0])
	}
}

// listSilentDomains returns the domains in which several writes of this stripe are past the hedge delay or unreachable.
// The picker would prefer them, since they lack fragments, and a client cannot know all their servers' health.
// A domain can fail at any time, so its answer discounts only the writes that had started by then.
func (s *staging) listSilentDomains(view *clustermap.View, getDomain func(*protocol.Node) string) (domains []string) {
	answerTimes := map[string]time.Time{}
	for _, write := range s.calls {
		domain := getDomain(view.Node(write.nodeID))
		if write.isSuccessful() && write.getEndTime().After(answerTimes[domain]) {
			answerTimes[domain] = write.getEndTime()
		}
	}
	silentCounts := map[string]int{}
	for _, write := range s.calls {
		domain := getDomain(view.Node(write.nodeID))
		isLate := write.isInFlight && (write.isHedged() || (time.Since(write.startedAt) >= s.hedgeDelay))
		if (isLate || write.isUnreachable()) && write.startedAt.After(answerTimes[domain]) {
			silentCounts[domain]++
			if silentCounts[domain] == minSilentServerCount {
				domains = append(domains, domain)
			}
		}
	}
	return domains
}

// getEndTime requires that the call is not in flight.
func (c *call) getEndTime() time.Time { return c.startedAt.Add(c.latency) }

// isUnreachable reports whether the call has failed without an answer about its disk.
func (c *call) isUnreachable() bool { return c.hasServerFailed() && isTransportError(c.err) }

// listFullZones returns the zones in which the other fragments, durable or in flight, reach the limit of picker.
func (s *staging) listFullZones(
	view *clustermap.View, picker *placement.Picker, fragmentIndex int,
) (zones []string) {
	fragmentsByZone := map[string]protocol.FragmentSet{}
	for _, write := range s.calls {
		durableDiskID := s.stripe.DiskIds[write.fragmentIndex]
		mayHoldFragment := (write.diskID == durableDiskID) || (write.isInFlight && (durableDiskID == 0))
		if mayHoldFragment && (write.fragmentIndex != fragmentIndex) {
			fragmentsByZone[view.Node(write.nodeID).GetZone()] |= 1 << write.fragmentIndex
		}
	}
	zoneLimit := picker.GetZoneLimit(len(s.fragments))
	for zone, fragments := range fragmentsByZone {
		if fragments.CountFragments() >= zoneLimit {
			zones = append(zones, zone)
		}
	}
	return zones
}

// avoidance is a set of failure domains that one try of pickDisk excludes.
type avoidance struct{ zones, racks []string }

// listAvoidances returns the tries for one fragment, from the strictest. The last one avoids nothing, unless the
// fragment is in flight and it is too early to concentrate the stripe.
func (s *staging) listAvoidances(pickers *pickers, fragmentIndex int) (avoidances []avoidance) {
	silentRacks := s.listSilentDomains(pickers.view, (*protocol.Node).GetRack)
	var silentZones []string
	if pickers.primary.HasZones() {
		avoidedZones := s.zones.listZonesAvoidedByWrites()
		silentZones = append(s.listSilentDomains(pickers.view, (*protocol.Node).GetZone), avoidedZones...)
		fullZones := s.listFullZones(pickers.view, pickers.primary, fragmentIndex)
		avoidances = append(avoidances, avoidance{zones: slices.Concat(silentZones, fullZones), racks: silentRacks})
		isHedge := slices.ContainsFunc(s.calls, func(c *call) bool {
			return c.isInFlight && (c.fragmentIndex == fragmentIndex)
		})
		isSpread := pickers.primary.GetZoneLimit(len(s.fragments)) <= s.parityCount
		if isHedge && isSpread && (len(avoidedZones) == 0) && !s.hasWaitedForZone() {
			return avoidances
		}
	}
	if len(silentZones)+len(silentRacks) > 0 {
		avoidances = append(avoidances, avoidance{zones: silentZones, racks: silentRacks})
	}
	return append(avoidances, avoidance{})
}
