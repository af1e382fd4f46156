package faults

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/test/history"
)

// redundancy holds the settings that the harness changes.
type redundancy struct {
	dataFragments, parityFragments, replicaCount, maxFragmentsPerRack uint32
	recodesAllBuckets                                                 bool
}

func getRedundancy(settings config.Settings) redundancy {
	return redundancy{
		dataFragments: settings.DataFragments, parityFragments: settings.ParityFragments,
		replicaCount: settings.ReplicaCount, maxFragmentsPerRack: settings.MaxFragmentsPerRack,
	}
}

// requestRedundancy forces the change, since a fault may have left a server in maintenance.
func (n *nemesis) requestRedundancy(ctx context.Context, target redundancy) error {
	_, err := admin.UpdateSettingsWithForce(ctx, n.router, true, func(settings *protocol.Settings) {
		settings.DataFragmentCount = target.dataFragments
		settings.ParityFragmentCount = target.parityFragments
		settings.ReplicaCount = target.replicaCount
		settings.MaxFragmentsPerRack = target.maxFragmentsPerRack
		settings.RecodesAllBuckets = target.recodesAllBuckets
	})
	return err
}

// planSettingsChange changes the coding, the rack rule and the replica count for one round. It lowers neither m nor the
// replica count, and raises no rack limit, so the other faults keep their promises. A refusal is a valid outcome.
func (f *fault) planSettingsChange() {
	if f.cluster.shape.grown != nil {
		return
	}
	target := getRedundancy(f.settings)
	target.parityFragments += pickElement[uint32](f.random, 0, 1, 1)
	target.dataFragments -= pickElement[uint32](f.random, 0, 1)
	target.recodesAllBuckets = f.random.IntN(2) == 0
	if len(f.listHosts(config.RoleMetadata)) >= 5 {
		target.replicaCount = 5
	}
	// Without racks, each server counts as one. The shards then fence and scan, but move nothing.
	rackCount := f.cluster.shape.rackCount
	hasEnoughRacks := int(target.dataFragments+target.parityFragments) <= rackCount
	if hasEnoughRacks || ((rackCount == 0) && !target.recodesAllBuckets) {
		target.maxFragmentsPerRack = 1
	}
	f.delay = 0
	f.duration = max(f.duration, f.maxShortDuration)
	f.hasChangedSettings = true
	f.inject = func() error {
		ctx, cancel := context.WithTimeout(context.Background(), drainRequestTimeout)
		defer cancel()
		if f.requestRedundancy(ctx, target) == nil {
			f.countAction("settings changed")
			if target.maxFragmentsPerRack != f.settings.MaxFragmentsPerRack {
				f.countAction("rack limit lowered")
			}
		}
		return nil
	}
}

// restoreSettings ends the change of planSettingsChange, and refuses its delayed requests.
func (n *nemesis) restoreSettings(ctx context.Context) error {
	if !n.hasChangedSettings {
		return nil
	}
	err := n.requestRedundancy(ctx, getRedundancy(n.settings))
	n.hasChangedSettings = err != nil
	isLost := func(listed *host) bool { return listed.isLost }
	if (protocol.GetCode(err) == protocol.Code_INVALID_ARGUMENT) && slices.ContainsFunc(n.hosts, isLost) {
		return nil // Too few servers are left for any stripe. The call is repeated once they are replaced.
	}
	return err
}

// The steps of a growth, in order. The faults continue throughout.
const (
	growthNotStarted = iota
	growthRaising
	growthRaised
	growthLowering
	growthFinished
)

// growth takes a cluster to topology.grown and back. From the time that the cluster reports the higher redundancy,
// the faults damage as many servers as that tolerates.
type growth struct {
	step      int
	stepTime  time.Time
	startTime time.Time
}

// isGrowthUnfinished is false for a topology that does not grow.
func (n *nemesis) isGrowthUnfinished(g *growth) bool {
	return (n.cluster.shape.grown != nil) && (g.step != growthFinished)
}

// advanceGrowth runs between rounds. duration is that of the faults.
func (n *nemesis) advanceGrowth(g *growth, duration time.Duration) {
	if !n.isGrowthUnfinished(g) {
		return
	}
	initial := getRedundancy(n.cluster.settings)
	initial.recodesAllBuckets = true
	grown := *n.cluster.shape.grown
	isStepDone := false
	switch g.step {
	case growthNotStarted:
		isStepDone = time.Since(g.startTime) >= duration/8
		if isStepDone {
			n.assumeRedundancy(initial, grown)
			n.requireRedundancy(grown)
		}
	case growthRaising:
		isStepDone = n.hasReachedRedundancy(grown, g, duration)
		if isStepDone {
			n.assumeRedundancy(grown, grown)
			n.countAction("redundancy raised")
		}
	case growthRaised:
		isStepDone = time.Since(g.stepTime) >= duration/4
		if isStepDone {
			n.healAllDamage()
			n.assumeRedundancy(initial, grown)
			n.requireRedundancy(initial)
		}
	case growthLowering:
		isStepDone = n.hasReachedRedundancy(initial, g, duration)
		if isStepDone {
			n.countAction("redundancy lowered")
		}
	}
	if isStepDone {
		n.logger.Info("growth step ended", "step", g.step)
		g.step++
		g.stepTime = time.Now()
	}
}

// assumeRedundancy lets the faults do the damage that tolerated allows, with stripes as wide as those of widest.
func (n *nemesis) assumeRedundancy(tolerated, widest redundancy) {
	n.hostsMutex.Lock()
	defer n.hostsMutex.Unlock()
	n.settings.ReplicaCount = tolerated.replicaCount
	n.settings.ParityFragments = tolerated.parityFragments
	n.settings.DataFragments = widest.dataFragments + widest.parityFragments - tolerated.parityFragments
}

// requireRedundancy operates the cluster until it accepts the change.
func (n *nemesis) requireRedundancy(target redundancy) {
	n.waitUntil(history.Progress, 3*timerSlack, func(ctx context.Context) error {
		err := n.requestRedundancy(ctx, target)
		if err != nil {
			status, _ := admin.GetStatus(ctx, n.router)
			n.operateCluster(status)
		}
		return err
	})
}

func (n *nemesis) healAllDamage() {
	for (len(filterHosts(n.hosts, (*host).isDamaged)) > 0) && !n.workload.HasViolation() {
		time.Sleep(time.Second)
		n.healDamage()
	}
}

// hasReachedRedundancy reports whether the groups, the witnesses and the stripes have followed the settings. Faults
// can interrupt that without end, so after a quarter of duration it waits for the cluster without them.
func (n *nemesis) hasReachedRedundancy(target redundancy, g *growth, duration time.Duration) bool {
	check := func(ctx context.Context) error {
		status, err := admin.GetStatus(ctx, n.router)
		n.operateCluster(status)
		if err != nil {
			return err
		}
		reported := status.Redundancy
		switch {
		case reported.IsChangingReplicaCount || (reported.ReplicaCount != target.replicaCount):
			return errors.New("the groups have not reached the replica count")
		case reported.MinStoredParityCount != target.parityFragments:
			return errors.New("the coding is " + reported.DescribeCoding()[0])
		case status.Details.IsWitnessGroupChanging:
			return errors.New("the witness group is changing")
		}
		return nil
	}
	if time.Since(g.stepTime) >= duration/4 {
		timeout := 8*n.settings.StageTimeout.Duration + 3*timerSlack
		return n.waitWithVariableTimeout(history.Healing, func() time.Duration { return timeout }, check)
	}
	ctx, cancel := context.WithTimeout(context.Background(), drainRequestTimeout)
	defer cancel()
	return check(ctx) == nil
}
