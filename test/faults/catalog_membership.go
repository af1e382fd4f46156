package faults

import (
	"context"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/admin"
	"github.com/curlew-genomics/cpstore/internal/async"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/test/faults/netfault"
)

const (
	// maxSpareCount bounds the servers of a role beyond its minimum.
	maxSpareCount = 2
	// drainRequestTimeout bounds the tries during a round. The operator repeats the request afterwards.
	drainRequestTimeout = 5 * time.Second

	// Replica moves are watched until no step has begun for stepTimeout, or for maxMoveDuration.
	stepTimeout      = netfault.MaxStepOutage + time.Second
	maxMoveDuration  = 25 * time.Second
	stepPollInterval = 10 * time.Millisecond
	// maxStepKindCount is at least the number of kinds of step in one move.
	maxStepKindCount = 5
	// minLoadInterval bounds the probe load of all shards together.
	minLoadInterval = 5 * time.Millisecond
)

// planServerChange chooses to add a server of role, to drain one, or both, and keeps at least minCount
// in service. It returns the operator's action. A new server is not started before that action.
func (f *fault) planServerChange(role string, minCount int) (change func() error, err error) {
	inService := filterHosts(f.listHosts(role), func(listed *host) bool { return !listed.isDraining })
	isJoin := f.random.IntN(maxSpareCount) >= len(inService)-minCount
	isReplacement := f.random.IntN(3) == 0
	var joining, drained *host
	if isJoin || isReplacement {
		joining, err = f.addServer(role)
		if err != nil {
			return nil, err
		}
		f.targets = append(f.targets, joining)
		f.countAction(role + " server added")
	}
	if !isJoin || isReplacement {
		drained = pickElement(f.random, filterLargestRacks(inService)...)
		drained.isDraining = true
		f.targets = append(f.targets, drained)
	}
	return func() (err error) {
		if joining != nil {
			err = joining.runExclusively(joining.tryStart)
		}
		if drained != nil {
			f.requestDrain(drained)
		}
		return err
	}, nil
}

// filterLargestRacks returns the hosts of the racks that have the most. Draining others could leave too few racks.
func filterLargestRacks(hosts []*host) []*host {
	countsByRack := map[string]int{}
	maxCount := 0
	for _, counted := range hosts {
		countsByRack[counted.Rack]++
		maxCount = max(maxCount, countsByRack[counted.Rack])
	}
	return filterHosts(hosts, func(listed *host) bool { return countsByRack[listed.Rack] == maxCount })
}

// requestDrain repeats the request, which is refused until a successor has registered.
func (n *nemesis) requestDrain(drained *host) {
	const retryInterval = 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(context.Background(), drainRequestTimeout)
	defer cancel()
	for ctx.Err() == nil {
		if err := admin.DrainNode(ctx, n.router, drained.Name); err == nil {
			return
		}
		_ = async.Sleep(ctx, retryInterval) // The loop's condition checks ctx.
	}
}

// planStorageChange adds or drains a storage server. Neither excuses a failed read.
func (f *fault) planStorageChange() {
	var err error
	f.inject, err = f.planServerChange(config.RoleStorage, f.cluster.shape.storageCount)
	f.reportFaultError(f, err)
}

// planReplicaMoves adds or drains a metadata server, which moves replicas, and disturbs each step of the
// moves while all shards take writes. If losesServer, one metadata server is lost for good at a random step.
func (f *fault) planReplicaMoves(losesServer bool) {
	changeServers, err := f.planServerChange(config.RoleMetadata, int(f.settings.ReplicaCount))
	if err != nil {
		f.reportFaultError(f, err)
		return
	}
	var lost *host
	if losesServer {
		lost = f.pickDamageTarget(config.RoleMetadata, false)
	}
	if f.duration <= f.maxShortDuration {
		f.duration = 0 // inject lasts as long as the moves.
	}
	f.inject = func() error {
		if err := f.addStepOutages(); err != nil {
			return err
		}
		shardInterval := drawLogUniform(f.random, 50*time.Millisecond, time.Second)
		stopLoad := f.prober.startLoad(max(shardInterval, minLoadInterval*time.Duration(f.settings.ShardCount)))
		defer stopLoad()
		if err := changeServers(); err != nil {
			return err
		}
		if lost != nil {
			return f.loseServerAtStep(lost)
		}
		watchSteps(f.listHosts(config.RoleMetadata), stepTimeout, func(string) bool { return false })
		return nil
	}
}

// addStepOutages also delays some links in one fault of three, so that writes fall between the phases of a step.
func (f *fault) addStepOutages() error {
	probability := pickElement(f.random, 0.3, 0.5, 0.7)
	isLinkWide := f.random.IntN(4) == 0
	hasDelays := f.random.IntN(3) == 0
	servers := f.listHosts(config.RoleMetadata)
	for _, receiver := range servers {
		var delay time.Duration
		if hasDelays {
			delay = drawLogUniform(f.random, time.Millisecond, 100*time.Millisecond)
		}
		err := f.addLinkRules(servers, []*host{receiver}, func(rule *netfault.Rule) {
			rule.SendDelay += delay
			rule.Batches.StepOutageProbability = probability
			rule.Batches.IsOutageLinkWide = isLinkWide
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// loseServerAtStep waits until a random kind of step begins, mostly with lost as the leader, and then loses it.
func (f *fault) loseServerAtStep(lost *host) error {
	leaders := []*host{lost}
	if f.random.IntN(3) == 0 {
		leaders = f.listHosts(config.RoleMetadata)
	}
	timeout := stepTimeout
	if f.cluster.shape.isTLS {
		// TLS hides the steps, so the time is drawn.
		timeout = drawLogUniform(f.random, stepTimeout/20, stepTimeout/2)
	}
	skippedKindCount := f.random.IntN(maxStepKindCount)
	seenNames := map[string]bool{}
	watchSteps(leaders, timeout, func(name string) bool {
		seenNames[name] = true
		if len(seenNames) <= skippedKindCount {
			return false
		}
		f.countAction("server lost at step " + name)
		return true
	})
	time.Sleep(drawLogUniform(f.random, time.Millisecond, time.Second))
	f.logger.Info("lose server", "node", lost.Name)
	return f.loseServers([]*host{lost})
}

// watchSteps passes each step that one of leaders begins to isLast, until that
// returns true, no step has begun for timeout, or maxMoveDuration has passed.
func watchSteps(leaders []*host, timeout time.Duration, isLast func(name string) bool) {
	seenCounts := make([]int, len(leaders))
	for index, leader := range leaders {
		seenCounts[index] = len(leader.machine.listSteps())
	}
	startTime := time.Now()
	lastStepTime := startTime
	for time.Since(lastStepTime) < timeout && time.Since(startTime) < maxMoveDuration {
		time.Sleep(stepPollInterval)
		for index, leader := range leaders {
			names := leader.machine.listSteps()
			if len(names) <= seenCounts[index] {
				continue
			}
			if slices.ContainsFunc(names[seenCounts[index]:], isLast) {
				return
			}
			seenCounts[index] = len(names)
			lastStepTime = time.Now()
		}
	}
}

// planLostBatches drops and reorders the Raft batches from and to some metadata servers.
func (f *fault) planLostBatches() {
	targets := f.pickTargets(config.RoleMetadata)
	lossProbability := pickElement(f.random, 0.02, 0.2, 0.6, 1)
	reorderProbability := pickElement(f.random, 0, 0.05, 0.5)
	maxReorderDelay := drawLogUniform(f.random, 10*time.Millisecond, 5*time.Second)
	modify := func(rule *netfault.Rule) {
		rule.Batches.LossProbability = lossProbability
		rule.Batches.ReorderProbability = reorderProbability
		rule.Batches.MaxReorderDelay = maxReorderDelay
	}
	f.inject = func() error { return f.addTwoWayRules(targets, f.listHosts(config.RoleMetadata), modify) }
}
