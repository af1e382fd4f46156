package repair

import (
	"maps"
	"math"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// priorityNone is that of a stripe without a misplaced fragment.
const priorityNone = math.MaxInt

// selectAffectedDisks returns disks of which every stripe with an unavailable or a misplaced fragment has one.
func (t *topology) selectAffectedDisks(suspectDisks diskSet) diskSet {
	disks := maps.Clone(t.relabeledDisks)
	maps.Copy(disks, suspectDisks)
	for diskID, health := range t.health {
		if (health != diskHealth{}) && (health.state != protocol.State_STATE_REMOVED) {
			disks[diskID] = true
		}
	}
	return disks
}

// healthEstimate is what the index alone says about the stripes of one millisecond.
type healthEstimate struct {
	// unavailableCount counts their fragments that are unreachable, or on a suspect disk.
	unavailableCount int
	// needsInspection means that a fragment is on a suspect or a relabeled disk.
	needsInspection bool
	// priority is at most that of each stripe.
	priority int
}

// isExact reports whether unavailableCount is the number of degraded stripes. They are then readable, since m >= 1.
func (e healthEstimate) isExact() bool { return !e.needsInspection && (e.unavailableCount <= 1) }

// estimateHealth requires the references to all of selectAffectedDisks.
func (t *topology) estimateHealth(references []shard.DiskReference, suspectDisks diskSet) healthEstimate {
	estimate := healthEstimate{priority: priorityNone}
	mayNeedRebuild := false
	for _, reference := range references {
		if reference.IsRetired {
			continue
		}
		health := t.health[reference.DiskID]
		isSuspect := suspectDisks[reference.DiskID]
		isRelabeled := t.relabeledDisks[reference.DiskID]
		if isSuspect || health.isUnreachable {
			estimate.unavailableCount++
			mayNeedRebuild = mayNeedRebuild || isSuspect || health.mustEvacuate()
		}
		if isRelabeled || health.mustEvacuate() {
			estimate.priority = priorityMove
		}
		// Any fragment of a stripe with a relabeled disk may be the excess one.
		mayNeedRebuild = mayNeedRebuild || isRelabeled
		estimate.needsInspection = estimate.needsInspection || isSuspect || isRelabeled
	}
	if mayNeedRebuild && (estimate.unavailableCount > 0) {
		estimate.priority = int(t.view.Settings().GetMinStoredParityCount()) - estimate.unavailableCount
	}
	return estimate
}
