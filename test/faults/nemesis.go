package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/test/faults/workload"
	"github.com/curlew-genomics/cpstore/test/history"
)

// burstCallCount is the number of calls around each change when the workers otherwise pause.
const burstCallCount = 60

// ListFaultKinds returns the names of all faults.
func ListFaultKinds() []string { return append(slices.Sorted(maps.Keys(plansByKind)), recoverKind) }

func listRoundKinds() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(plansByKind)), func(kind string) bool {
		return isZoneKind(kind) || (kind == hiddenSuccessorKind)
	})
}

// listDefaultKinds repeats the replica moves, whose steps need many draws. Two seeds in seven end with a recovery.
func listDefaultKinds(seed uint64) []string {
	kinds := append(listRoundKinds(), "replica-move", "replica-move", "replica-move-loss", "replica-move-loss")
	if seed%7 >= 5 {
		kinds = append(kinds, recoverKind)
	}
	return kinds
}

// nemesis injects faults in rounds. A round has one to three overlapping faults, and ends once the cluster commits
// writes again.
type nemesis struct {
	*run
	cluster cluster
	prober  *prober
	random  *rand.Rand
	kinds   []string
	// maxShortDuration bounds the faults that do not outlast the leases.
	maxShortDuration time.Duration

	// hosts and removedHosts change only between rounds. hostsMutex guards them against the workload's goroutines.
	hostsMutex          sync.Mutex
	hosts, removedHosts []*host

	roundFaultCount    int
	roundDamageTargets []*host
	roundHasMoves      bool
	// hasChangedSettings means that the cluster's settings may differ from settings.
	hasChangedSettings bool
}

func (n *nemesis) listHosts(role string) []*host {
	return slices.DeleteFunc(slices.Clone(n.hosts), func(listed *host) bool { return listed.Role != role })
}

func (n *nemesis) listServers() []*host {
	return slices.DeleteFunc(slices.Clone(n.hosts), func(listed *host) bool { return listed.machine == nil })
}

// injectFaults runs rounds until duration has passed, ctx ends or a promise is broken.
// Short rounds follow if long ones have left fewer than minRoundCount. A duration of 0 selects injectEachKind.
func (n *nemesis) injectFaults(ctx context.Context, duration time.Duration) {
	const minRoundCount = 10
	if duration == 0 {
		n.injectEachKind(ctx)
		return
	}
	deadline := time.Now().Add(duration)
	var lastingClock lastingClockFault
	growing := &growth{startTime: time.Now()}
	for roundCount := 0; (time.Now().Before(deadline) || roundCount < minRoundCount || n.isGrowthUnfinished(growing)) &&
		ctx.Err() == nil && !n.workload.HasViolation(); roundCount++ {
		n.advanceGrowth(growing, duration)
		n.advanceLastingClockFault(&lastingClock, duration)
		// One round in eight outlasts the read lease and the stage timeout, and half of those the repair delay.
		n.runRound(n.random.IntN(8) == 0 && time.Now().Before(deadline))
		n.recoverCluster()
		hadLostServers := n.replaceLostServers()
		if hadLostServers {
			n.recoverCluster()
		}
		if hadLostServers || (n.random.IntN(2) == 0 && time.Now().Before(deadline)) {
			n.healDamage()
		}
		time.Sleep(drawLogUniform(n.random, n.maxShortDuration/50, n.maxShortDuration/2))
	}
}

// injectEachKind runs short rounds that draw from the kinds which have not been injected yet.
// It gives up on a kind that the topology does not allow.
func (n *nemesis) injectEachKind(ctx context.Context) {
	allKinds := slices.Clone(n.kinds)
	defer func() { n.kinds = allKinds }()
	for range 2 * len(allKinds) {
		if (len(n.kinds) == 0) || (ctx.Err() != nil) || n.workload.HasViolation() {
			return
		}
		n.runRound(false)
		n.recoverCluster()
		if n.replaceLostServers() {
			n.recoverCluster()
		}
		n.healAllDamage()
		n.faultCountsMutex.Lock()
		n.kinds = slices.DeleteFunc(n.kinds, func(kind string) bool { return n.faultCounts[kind] > 0 })
		n.faultCountsMutex.Unlock()
	}
}

func (n *nemesis) runRound(isLong bool) {
	n.roundFaultCount = 1 + n.random.IntN(3)
	n.roundDamageTargets = nil
	n.roundHasMoves = false
	settings := n.cluster.settings
	longDuration := pickElement(n.random, settings.ReadLease.Duration*5/3, settings.RepairDelay.Duration*4/3)
	var faults []*fault
	for index := range n.roundFaultCount {
		planned := &fault{
			nemesis: n, kind: pickElement(n.random, n.kinds...), random: rand.New(rand.NewPCG(n.random.Uint64(), 0)),
		}
		planned.delay = drawLogUniform(n.random, time.Millisecond, n.maxShortDuration/2)
		planned.duration = drawLogUniform(n.random, n.maxShortDuration/30, n.maxShortDuration)
		if isLong && index == 0 {
			planned.duration = longDuration
		}
		plansByKind[planned.kind](planned)
		if (planned.inject == nil) || (planned.isExclusive && (len(faults) > 0)) {
			continue
		}
		faults = append(faults, planned)
		if planned.isExclusive {
			break
		}
	}
	for _, planned := range faults {
		if planned.prepare != nil {
			n.reportFaultError(planned, planned.prepare())
		}
	}
	var running sync.WaitGroup
	for _, planned := range faults {
		n.countFault(planned.kind)
		running.Go(func() { n.runFault(planned) })
	}
	running.Wait()
}

func (n *nemesis) runFault(f *fault) {
	var names []string
	for _, target := range f.targets {
		names = append(names, target.Name)
	}
	for index, step := range []func() error{f.inject, f.undo} {
		time.Sleep([]time.Duration{f.delay, f.duration}[index])
		n.workload.StartBurst(burstCallCount)
		time.Sleep(drawLogUniform(f.random, time.Millisecond, 10*time.Millisecond))
		n.logger.Info(
			[]string{"inject", "undo"}[index], "fault", f.kind, "targets", names, "duration",
			f.duration.Round(time.Millisecond),
		)
		n.reportFaultError(f, step())
	}
}

func (n *nemesis) reportFaultError(f *fault, err error) {
	if err != nil {
		n.workload.AddViolation(history.Contract, "during the fault %s: %v", f.kind, err)
	}
}

// recoverCluster requires that every group elects a leader and that every shard commits a write.
// No fault is active by now, but the servers that the round has lost for good stay down.
func (n *nemesis) recoverCluster() {
	start := time.Now()
	n.waitUntil(history.Progress, recoveryTimeout, func(ctx context.Context) error {
		n.superviseServers()
		err := n.restoreSettings(ctx)
		if err != nil {
			return fmt.Errorf("restore the settings: %w", err)
		}
		if n.workload.GetLastCommitTime().Before(start) {
			n.workload.StartBurst(burstCallCount / 4)
			return errors.New("no write has committed since the faults ended")
		}
		err = n.probeWrites(ctx)
		if err != nil {
			return err
		}
		status, err := admin.GetStatus(ctx, n.router)
		if err == nil && status.LeaderlessShardCount > 0 {
			err = fmt.Errorf("%d groups have no leader", status.LeaderlessShardCount)
		}
		return err
	})
	n.maxRecoveryTime = max(n.maxRecoveryTime, time.Since(start))
	for _, server := range n.hosts {
		server.updateState(func() { server.hasDiskErrors = false })
	}
}

// probeWrites writes to each shard, and also a full stripe if enough undamaged storage servers are in service.
func (n *nemesis) probeWrites(ctx context.Context) error {
	usable := filterHosts(n.hosts, func(listed *host) bool { return !listed.isDamaged() && !listed.isDraining })
	if n.countFragments(usable) >= n.settings.DataFragments+n.settings.ParityFragments {
		err := n.prober.writeStripe(ctx)
		if err != nil {
			return fmt.Errorf("write a stripe: %w", err)
		}
	}
	return n.prober.writeEachShard(ctx)
}

// healDamage waits until the cluster has restored its redundancy, and then allows other servers to be damaged.
// That must wait for the held commits and slow reads that began before the damage, which fsck cannot see.
func (n *nemesis) healDamage() {
	settings := n.cluster.settings
	minDamageAge := workload.MaxHoldFactor * max(settings.ReadLease.Duration, settings.StageTimeout.Duration)
	healable := slices.DeleteFunc(filterHosts(n.hosts, (*host).isDamaged), func(damaged *host) bool {
		return damaged.Role == config.RoleStorage && time.Since(damaged.damageTime) < minDamageAge
	})
	if len(healable) == 0 {
		return
	}
	for _, damaged := range healable {
		// Corruption may lie unread in a metadata store for any time, so only a new store is known to be sound.
		if damaged.Role == config.RoleMetadata && damaged.isCorrupted {
			n.replaceDisk(damaged, getRootDirectory(damaged.Server))
		}
	}
	time.Sleep(maxStatusAge)
	if n.waitUntilHealthy(n.operateCluster) {
		for _, healed := range healable {
			healed.markHealed()
		}
	}
}
