package faults

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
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
	// burstInterval puts a heartbeat into most bursts.
	burstInterval = 100 * time.Millisecond
	// minLoadInterval bounds the probe load of all shards together.
	minLoadInterval = time.Millisecond
)

// weightedStepNames repeats the steps that change the quorum.
var weightedStepNames = []string{
	netfault.StepAddLearner,
	netfault.StepEnterJoint, netfault.StepEnterJoint, netfault.StepEnterJoint,
	netfault.StepLeaveJoint, netfault.StepLeaveJoint, netfault.StepLeaveJoint,
	netfault.StepRecordEpoch,
}

// planServerChange chooses to add a server of role, to drain one, or both, and keeps at least minCount
// in service. It returns the operator's action. A new server is not started before that action.
func (f *fault) planServerChange(role string, minCount int) (change func() error, err error) {
	inService := filterHosts(f.listHosts(role), func(listed *host) bool { return !listed.isDraining })
	isJoin := f.random.IntN(maxSpareCount) >= len(inService)-minCount
	isReplacement := f.random.IntN(2) == 0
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
		if slices.Contains(f.targets, drained) {
			// This fault loses that server. A second draw makes it likely that the leaving replicas survive.
			drained = pickElement(f.random, filterLargestRacks(inService)...)
		}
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

// filterLargestRacks returns the hosts of the racks or zones that have the most. Draining others could leave too few.
func filterLargestRacks(hosts []*host) []*host {
	countsByRack := map[string]int{}
	maxCount := 0
	for _, counted := range hosts {
		countsByRack[cmp.Or(counted.Zone, counted.Rack)]++
		maxCount = max(maxCount, countsByRack[cmp.Or(counted.Zone, counted.Rack)])
	}
	return filterHosts(hosts, func(listed *host) bool {
		return countsByRack[cmp.Or(listed.Zone, listed.Rack)] == maxCount
	})
}

// requestDrain repeats the request, which is refused until a successor has registered.
func (n *nemesis) requestDrain(drained *host) {
	const retryInterval = 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(context.Background(), drainRequestTimeout)
	defer cancel()
	for ctx.Err() == nil {
		err := admin.DrainNode(ctx, n.router, drained.Name)
		if err == nil {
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
	if f.roundHasMoves {
		return // The rules of a second fault would replace those of the first.
	}
	f.roundHasMoves = true
	var lost *host
	if losesServer {
		lost = f.pickDamageTarget(config.RoleMetadata, false)
	}
	minCount := f.settings.ReplicaCount
	if f.cluster.shape.grown != nil {
		minCount = f.cluster.shape.grown.replicaCount
	}
	changeServers, err := f.planServerChange(config.RoleMetadata, int(minCount))
	if err != nil {
		f.reportFaultError(f, err)
		return
	}
	lossStepName := pickElement(f.random, weightedStepNames...)
	var outageStepName string
	shardInterval := drawLogUniform(f.random, 100*time.Millisecond, time.Second)
	if lost != nil && f.random.IntN(8) > 0 {
		// Without earlier outages, all moving groups are at that step when the server is lost.
		outageStepName = lossStepName
		shardInterval /= 10 // The fault is short, so it can afford a write during each step.
	}
	if f.duration <= f.maxShortDuration {
		f.duration = 0 // inject lasts as long as the moves.
	}
	f.inject = func() error {
		err := f.addStepOutages(outageStepName)
		if err != nil {
			return err
		}
		stopLoad := f.prober.startLoad(max(shardInterval, minLoadInterval*time.Duration(f.settings.ShardCount)))
		defer stopLoad()
		err = changeServers()
		if err != nil {
			return err
		}
		if lost != nil {
			return f.loseServerAtStep(lost, lossStepName)
		}
		waitForStep(f.listHosts(config.RoleMetadata), "", stepTimeout) // No step has that name.
		return nil
	}
}

// addStepOutages aims outages at the steps of one name, or at all for "". It may also
// delay the links and make them deliver in bursts, so that other messages fall between and on the phases of a step.
func (f *fault) addStepOutages(stepName string) error {
	probability := pickElement(f.random, 0.5, 2.0/3, 2.0/3, 0.8)
	// The first link-wide outage at stepName keeps the other groups from reaching that step, so it is rare.
	isLinkWide := (f.random.IntN(4) == 0) && ((stepName == "") || (f.random.IntN(4) == 0))
	hasDelays := stepName != "" || f.random.IntN(4) == 0
	servers := f.listHosts(config.RoleMetadata)
	for _, receiver := range servers {
		var delay, interval time.Duration
		if hasDelays {
			delay = drawLogUniform(f.random, 80*time.Millisecond, 200*time.Millisecond)
			interval = burstInterval
		}
		err := f.addLinkRules(servers, []*host{receiver}, func(rule *netfault.Rule) {
			rule.SendDelay += delay
			rule.SendInterval = interval
			rule.Batches.StepOutageProbability = probability
			rule.Batches.OutageStepName = stepName
			rule.Batches.IsOutageLinkWide = isLinkWide
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// loseServerAtStep waits until a step of stepName begins, mostly with lost as the leader, and then loses that server.
func (f *fault) loseServerAtStep(lost *host, stepName string) error {
	leaders := []*host{lost}
	if f.random.IntN(3) == 0 {
		leaders = f.listHosts(config.RoleMetadata)
	}
	timeout := stepTimeout
	if f.cluster.shape.isTLS {
		// TLS hides the steps, so the time is drawn.
		timeout = drawLogUniform(f.random, stepTimeout/20, stepTimeout/2)
	}
	if waitForStep(leaders, stepName, timeout) {
		f.countAction("server lost at step " + stepName)
	}
	// The other groups reach the step meanwhile, a few snapshots at a time. Their first outages end after 3 s.
	delay := drawLogUniform(f.random, 1500*time.Millisecond, 3*time.Second)
	if f.random.IntN(16) == 0 {
		delay = drawLogUniform(f.random, 500*time.Millisecond, 1500*time.Millisecond)
	}
	time.Sleep(delay)
	f.logger.Info("lose server", "node", lost.Name)
	return f.loseServers([]*host{lost})
}

// waitForStep reports whether one of leaders begins a step of stepName. It gives
// up once they have begun no step at all for timeout, or after maxMoveDuration.
func waitForStep(leaders []*host, stepName string, timeout time.Duration) bool {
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
			if slices.Contains(names[seenCounts[index]:], stepName) {
				return true
			}
			seenCounts[index] = len(names)
			lastStepTime = time.Now()
		}
	}
	return false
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
