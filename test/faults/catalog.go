package faults

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/test/faults/diskfault"
	"github.com/curlew-genomics/cpstore/test/faults/netfault"
	"github.com/curlew-genomics/cpstore/test/faults/workload"
	"github.com/curlew-genomics/cpstore/test/history"
)

// hiddenSuccessorKind is not among the default kinds, whose list decides the faults of each seed.
const hiddenSuccessorKind = "hidden-successor"

// plansByKind holds every kind of fault.
var plansByKind = map[string]func(*fault){
	"kill":                func(f *fault) { f.planStop(f.pickTargets(diskRoles...), (*host).stopServer) },
	"kill-gateway":        func(f *fault) { f.planStop(f.pickHosts(config.RoleGateway, 1), (*host).stopServer) },
	"kill-client":         (*fault).planClientKill,
	"restart":             (*fault).planRestart,
	"pause":               (*fault).planPause,
	"power-loss":          func(f *fault) { f.planPowerLoss(f.pickTargets(diskRoles...)) },
	"total-power-loss":    func(f *fault) { f.planPowerLoss(f.listServers()) },
	"power-and-disk-loss": (*fault).planPowerLossWithLostServer,
	"partition":           func(f *fault) { f.planPartition(false) },
	"one-way-partition":   func(f *fault) { f.planPartition(true) },
	"link-partition":      (*fault).planLinkPartition,
	"client-partition":    func(f *fault) { f.planRolePartition(roleClient, config.RoleGateway) },
	"storage-partition":   func(f *fault) { f.planRolePartition(config.RoleStorage) },
	"isolate-leader":      (*fault).planLeaderIsolation,
	"depose-leader":       (*fault).planLeaderDeposition,
	hiddenSuccessorKind:   (*fault).planHiddenSuccessor,
	"delay":               (*fault).planDelay,
	"packet-loss":         (*fault).planPacketLoss,
	"duplicate":           (*fault).planDuplicates,
	"lost-replies":        (*fault).planLostReplies,
	"stale-map":           (*fault).planStaleMap,
	"lost-requests":       (*fault).planLostRequests,
	"lost-batches":        (*fault).planLostBatches,
	"replica-move":        func(f *fault) { f.planReplicaMoves(false) },
	"replica-move-loss":   func(f *fault) { f.planReplicaMoves(true) },
	"storage-change":      (*fault).planStorageChange,
	"rack-outage":         (*fault).planRackOutage,
	"relabel":             (*fault).planRelabeling,
	"rack-loss":           (*fault).planRackLoss,
	"zone-outage":         (*fault).planZoneOutage,
	"zone-loss":           (*fault).planZoneLoss,
	"unmounted-disk":      func(f *fault) { f.planUnmountedDisk(false) },
	"late-mount":          func(f *fault) { f.planUnmountedDisk(true) },
	"hot-swap":            (*fault).planHotSwap,
	"hung-disk":           (*fault).planHungDisk,
	"lost-index":          (*fault).planLostIndex,
	"corrupt-index":       (*fault).planCorruptIndex,
	"bad-sectors":         (*fault).planBadSectors,
	"contention":          (*fault).planContention,
	"recode":              (*fault).planRecoding,
	"settings":            (*fault).planSettingsChange,
	"hot-key":             (*fault).planHotKey,
	"overload":            (*fault).planOverload,
	"clock":               (*fault).planClockJump,
	"empty-disk":          func(f *fault) { f.planDiskSwap(f.pickDiskRole(), false) },
	"old-disk":            func(f *fault) { f.planDiskSwap(f.pickDiskRole(), true) },
	"empty-disk-failover": func(f *fault) { f.planSwapDuringFailover(false) },
	"old-disk-failover":   func(f *fault) { f.planSwapDuringFailover(true) },
	"rollback":            func(f *fault) { f.planRollback(false, (*rollback).restartAllServers) },
	"rollback-failover":   func(f *fault) { f.planRollback(false, (*rollback).restartWithoutHolders) },
	"rollback-power-loss": func(f *fault) { f.planRollback(true, (*rollback).restartWithoutHolders) },
	"drain-disk":          (*fault).planDrain,
	"flipped-bits":        (*fault).planFlippedBits,
	"misplaced-writes": func(f *fault) {
		f.planBadWrites(func(r *rules) { r.Disk.MisplacedWriteProbability = 0.1 })
	},
	"torn-writes":      func(f *fault) { f.planBadWrites(func(r *rules) { r.Disk.TornWriteProbability = 0.1 }) },
	"failed-fsync":     func(f *fault) { f.planDiskErrors(func(r *rules) { r.Disk.IsSyncFailing = true }) },
	"full-disk":        (*fault).planFullDisk,
	"unwritable-disks": (*fault).planUnwritableDisks,
	"maintenance":      (*fault).planMaintenance,
	"lost-segments":    func(f *fault) { f.planLostFiles(config.RoleStorage, true) },
	"lost-files":       func(f *fault) { f.planLostFiles(f.pickDiskRole(), false) },
	"copied-files":     (*fault).planCopiedFiles,
	"read-only-disks":  (*fault).planReadOnlyDisks,
	"blocked-log":      (*fault).planBlockedLog,
	"flash-failure":    (*fault).planFlashFailure,
	"cancelled-drain":  (*fault).planCancelledDrain,
	"returned-disks":   (*fault).planReturnedDisks,
	"slow-disk":        (*fault).planSlowDisk,
}

// Repeating a role raises its probability.
var (
	diskRoles = []string{config.RoleMetadata, config.RoleStorage}
	allRoles  = slices.Concat(diskRoles, diskRoles, []string{config.RoleGateway, roleClient})
)

func (f *fault) planStop(targets []*host, stop func(*host) error) {
	f.inject = func() error { return f.stopServers(targets, stop) }
}

func (f *fault) planClientKill() {
	index := slices.Index(f.listHosts(roleClient), f.pickHosts(roleClient, 1)[0])
	f.duration, f.inject = 0, func() error { return f.workload.KillClient(index) }
}

func (f *fault) planRestart() {
	f.duration = 0
	f.planStop(f.pickHosts(pickElement(f.random, allRoles[:len(allRoles)-1]...), 1), func(target *host) error {
		target.machine.shutDown()
		return nil
	})
}

func (f *fault) planPause() {
	targets := f.pickTargets(allRoles[:len(allRoles)-1]...)
	f.inject = func() error {
		f.markImpaired(targets...)
		f.addUndo(func() error { return setPaused(targets, false) })
		return setPaused(targets, true)
	}
}

// planPowerLoss slows the syncs first, so that the loss meets unsynced writes even on a RAM disk.
func (f *fault) planPowerLoss(targets []*host) {
	const syncDelay = 20 * time.Millisecond
	survivalProbability := pickElement(f.random, 0, 0, 0.5, 0.95)
	f.inject = func() error {
		err := f.addRules(targets, func(r *rules) { r.Disk.SyncDelay = max(r.Disk.SyncDelay, syncDelay) })
		if err != nil {
			return err
		}
		time.Sleep(3 * syncDelay)
		return f.stopServers(targets, func(target *host) error { return target.machine.powerOff(survivalProbability) })
	}
}

// planPowerLossWithLostServer cuts the power of the whole cluster, after which one metadata server stays down for good.
func (f *fault) planPowerLossWithLostServer() {
	lost := f.pickDamageTarget(config.RoleMetadata, false)
	if lost == nil {
		return
	}
	f.planPowerLoss(f.listServers())
	cutPower := f.inject
	f.inject = func() error { return errors.Join(cutPower(), f.loseServers([]*host{lost})) }
}

func (f *fault) listOthers(hosts []*host) []*host {
	return slices.DeleteFunc(slices.Clone(f.hosts), func(listed *host) bool { return slices.Contains(hosts, listed) })
}

func blockSend(rule *netfault.Rule)    { rule.IsSendBlocked = true }
func blockReceive(rule *netfault.Rule) { rule.IsReceiveBlocked = true }
func blockBoth(rule *netfault.Rule) {
	rule.IsSendBlocked = true
	rule.IsReceiveBlocked = true
}

// planLeaderIsolation makes a metadata server's peers elect new leaders while it still acts as the leader:
// what they send reaches it later and later, and then they stop hearing it. Half of the clients stay on its side.
func (f *fault) planLeaderIsolation() {
	const stepCount, stepDelay = 12, 100 * time.Millisecond
	leader := f.pickHosts(config.RoleMetadata, 1)
	peers := slices.DeleteFunc(f.listHosts(config.RoleMetadata), func(peer *host) bool { return peer == leader[0] })
	clients := f.pickHosts(roleClient, len(f.listHosts(roleClient))/2)
	f.duration = max(f.duration, stepCount*stepDelay)
	f.inject = func() (err error) {
		for range stepCount {
			err = errors.Join(err, f.addLinkRules(peers, leader, func(rule *netfault.Rule) {
				rule.SendDelay += stepDelay
			}))
			time.Sleep(stepDelay)
		}
		f.workload.StartBurst(10 * burstCallCount)
		return errors.Join(err, f.addLinkRules(leader, peers, blockSend), f.addLinkRules(clients, leader, blockBoth))
	}
}

// planLeaderDeposition drops only the Raft batches from and to a metadata server, so forwarded lookups still reach it.
// The burst falls between the election of its successors and the moment when it steps down.
func (f *fault) planLeaderDeposition() {
	const electionDuration = 550 * time.Millisecond
	leader := f.pickHosts(config.RoleMetadata, 1)
	dropBatches := func(rule *netfault.Rule) { rule.Batches.LossProbability = 1 }
	f.inject = func() error {
		err := f.addTwoWayRules(leader, f.listHosts(config.RoleMetadata), dropBatches)
		time.Sleep(electionDuration)
		f.workload.StartBurst(10 * burstCallCount)
		time.Sleep(electionDuration)
		return err
	}
}

// planHiddenSuccessor is planLeaderDeposition while half of the clients receive nothing from the other metadata
// servers. Those clients miss the successors' announcements, and keep sending their lookups to the deposed leader.
func (f *fault) planHiddenSuccessor() {
	// The block begins just before the election, so that the clients still consider the followers responsive.
	const blockDelay, burstDelay = 300 * time.Millisecond, 250 * time.Millisecond
	leader := f.pickHosts(config.RoleMetadata, 1)
	peers := slices.DeleteFunc(f.listHosts(config.RoleMetadata), func(peer *host) bool { return peer == leader[0] })
	clients := f.pickHosts(roleClient, len(f.listHosts(roleClient))/2)
	f.inject = func() error {
		err := f.addTwoWayRules(leader, peers, func(rule *netfault.Rule) { rule.Batches.LossProbability = 1 })
		time.Sleep(blockDelay)
		err = errors.Join(err, f.addLinkRules(clients, peers, blockReceive))
		time.Sleep(burstDelay)
		f.workload.StartBurst(10 * burstCallCount)
		time.Sleep(blockDelay + burstDelay)
		return err
	}
}

// planLinkRule changes the connections from and to the targets.
func (f *fault) planLinkRule(modify func(*netfault.Rule)) {
	targets := f.pickTargets(allRoles...)
	f.inject = func() error { return f.addTwoWayRules(targets, f.hosts, modify) }
}

func (f *fault) planDelay() {
	delay := drawLogUniform(f.random, 2*time.Millisecond, 2*time.Second)
	f.planLinkRule(func(rule *netfault.Rule) { rule.SendDelay += delay })
}

// planPacketLoss selects one server, since only an outlier hands over its leaderships.
func (f *fault) planPacketLoss() {
	targets := f.pickHosts(pickElement(f.random, config.RoleMetadata, config.RoleMetadata, config.RoleStorage), 1)
	probability := pickElement(f.random, 0.05, 0.2, 0.4)
	addLoss := func(rule *netfault.Rule) { rule.PacketLossProbability = probability }
	f.inject = func() error { return f.addTwoWayRules(targets, f.hosts, addLoss) }
}

func (f *fault) planLostReplies() {
	probability := pickElement(f.random, 0.002, 0.02, 0.2)
	f.planLinkRule(func(rule *netfault.Rule) { rule.LossProbability = probability })
}

func (f *fault) planLostRequests() {
	probability := pickElement(f.random, 0.002, 0.02, 0.2)
	f.planLinkRule(func(rule *netfault.Rule) { rule.SendLossProbability = probability })
}

func (f *fault) planDuplicates() {
	maxDelay := workload.MaxHoldFactor * f.cluster.settings.ReadLease.Duration
	f.inject = func() error {
		return f.addRules(f.hosts, func(changed *rules) {
			for _, listener := range f.hosts {
				changed.modifyLink(listener.Address, func(rule *netfault.Rule) {
					rule.DuplicateProbability = 0.1
					rule.MaxDuplicateDelay = maxDelay
				})
			}
		})
	}
}

// planDiskSwap restarts a server with an empty disk, or with a copy from before the round.
func (f *fault) planDiskSwap(role string, isRollback bool) *host {
	target := f.pickDamageTarget(role, false)
	if target == nil {
		return nil
	}
	emptiedPath := f.pickDirectory(target)
	swapDisk := func() error { return target.emptyDirectory(emptiedPath) }
	if isRollback {
		swapDisk, f.delay, f.duration = target.machine.restoreDisk, f.duration, f.delay
		f.prepare = func() error {
			return target.runExclusively(target.stopServer, target.machine.saveDisk, target.tryStart)
		}
	}
	f.planStop([]*host{target}, func(*host) error { return errors.Join(target.stopServer(), swapDisk()) })
	return target
}

// planSwapDuringFailover gives a group the chance to lose commits. One metadata server misses them. Then, of the
// two that have them, one is killed and the other returns at once with an empty or an old disk.
func (f *fault) planSwapDuringFailover(isRollback bool) {
	const lagTime = 1500 * time.Millisecond
	duration := f.duration
	target := f.planDiskSwap(config.RoleMetadata, isRollback)
	if target == nil {
		return
	}
	peers := slices.DeleteFunc(f.pickHosts(config.RoleMetadata, 3), func(peer *host) bool { return peer == target })
	lagging := peers[:1]
	killed := peers[1:2]
	swapDisk := f.inject
	f.targets = slices.Concat([]*host{target}, lagging, killed)
	f.duration = max(duration, 2*lagTime)
	f.inject = func() error {
		err := lagging[0].runExclusively(lagging[0].stopServer)
		time.Sleep(lagTime)
		f.workload.StartBurst(2 * burstCallCount)
		time.Sleep(lagTime / 3)
		return errors.Join(err, f.stopServers(killed, (*host).stopServer), swapDisk(),
			lagging[0].runExclusively(lagging[0].tryStart), target.runExclusively(target.tryStart))
	}
}

// planDrain is an operator's action. The disk is replaced once the cluster has removed it.
func (f *fault) planDrain() {
	settings := f.settings
	if len(f.listHosts(config.RoleStorage))-int(settings.ParityFragments) <
		int(settings.DataFragments+settings.ParityFragments) {
		return
	}
	target := f.pickDamageTarget(config.RoleStorage, false)
	if target == nil {
		return
	}
	drainedPath := pickElement(f.random, target.GetDiskPaths()...)
	f.inject = func() error {
		ctx, cancel := context.WithTimeout(context.Background(), f.duration)
		defer cancel()
		view, err := f.router.Refresh(ctx)
		if err != nil {
			return nil // Another fault may keep the control group from answering.
		}
		for _, disk := range view.Disks() {
			if view.Node(disk.NodeId).GetName() == target.Name && disk.Path == drainedPath {
				_ = admin.DrainDisk(ctx, f.router, disk.Id) // As above, or the disk has been removed.
			}
		}
		return nil
	}
}

func (f *fault) planFlippedBits() {
	target := f.pickDamageTarget(f.pickDiskRole(), true)
	bytesPerFlip := pickElement[int64](f.random, 16<<10, 128<<10, 1<<20)
	if target == nil {
		return
	}
	f.inject = func() error {
		return target.runExclusively(func() error {
			diskfault.FlipBits(target.machine.getFileSystem(), f.pickDirectory(target), f.random, bytesPerFlip, 5000)
			return nil
		})
	}
}

func (f *fault) planBadWrites(change func(*rules)) {
	if f.pickDamageTarget(f.pickDiskRole(), true) != nil {
		f.inject = func() error { return f.addRules(f.targets, change) }
	}
}

// planDiskErrors restarts the servers afterwards, as an operator would: they may exit, or take the disk offline.
func (f *fault) planDiskErrors(change func(*rules)) {
	targets := f.pickTargets(diskRoles...)
	isPowerCut := f.random.IntN(2) == 0
	var errorDirectory string
	if len(targets) == 1 {
		errorDirectory = f.pickDirectory(targets[0])
	}
	f.inject = func() error {
		f.markImpaired(targets...)
		for _, target := range targets {
			target.updateState(func() { target.hasDiskErrors = true })
			f.addUndo(func() error {
				return target.runExclusively(func() error {
					if isPowerCut {
						return target.machine.powerOff(0)
					}
					return nil
				}, target.stopServer, target.tryStart)
			})
		}
		return f.addRules(targets, func(changed *rules) {
			change(changed)
			changed.Disk.ErrorDirectory = errorDirectory
		})
	}
}

func (f *fault) planFullDisk() {
	if f.random.IntN(2) == 0 {
		f.planDiskErrors(func(r *rules) {
			r.Disk.IsFull = true
			r.Disk.IsWriteRefused = true
		})
		// An election that is already under way needs a quorum that can write.
		if (len(f.targets) <= int(f.settings.ReplicaCount/2)) && !slices.ContainsFunc(f.hosts, (*host).isDamaged) {
			f.requireProgress(f.prober.readEachShard)
		}
		return
	}
	targets := f.pickTargets(diskRoles...)
	f.inject = func() error { return f.addRules(targets, func(r *rules) { r.Disk.IsFull = true }) }
	f.requireProgress(f.prober.readEachShard)
}

// requireProgress makes a planned fault last until check has succeeded, if its round has no other fault.
func (f *fault) requireProgress(check func(context.Context) error) {
	if f.roundFaultCount > 1 {
		return
	}
	inject := f.inject
	f.inject = func() error {
		err := inject()
		f.addUndo(func() error {
			f.waitUntil(history.Progress, recoveryTimeout, check)
			return nil
		})
		return err
	}
}

func (f *fault) planSlowDisk() {
	targets := f.pickTargets(diskRoles...)
	delay := drawLogUniform(f.random, 5*time.Millisecond, 2*time.Second)
	f.inject = func() error {
		f.markImpaired(targets...)
		return f.addRules(targets, func(r *rules) { r.Disk.SyncDelay = delay })
	}
}
