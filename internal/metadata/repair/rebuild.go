package repair

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// rebuildTimeout exceeds the time for which a storage server queues a rebuild.
const rebuildTimeout = 90 * time.Second

// targetChoiceCount is the number of random valid targets of which the least busy is used.
const targetChoiceCount = 4

// A lower priority is more urgent. That of a stripe with a fragment to rebuild is its number of spare fragments.
const (
	// priorityAdoption is that of the search for moved fragments, which makes rebuilds unnecessary.
	priorityAdoption = -1
	// priorityMove is that of drains and rebalancing, which add no redundancy.
	priorityMove = protocol.MaxStripeFragments
)

// movePollInterval is how often a preempted move checks whether the repairs have ended.
const movePollInterval = 100 * time.Millisecond

// Values of the metrics' purpose label.
const (
	purposeRepair    = "repair"
	purposeRebalance = "rebalance"
	purposeAdoption  = "adoption"
)

// stripeHealth combines an inspection with the map.
type stripeHealth struct {
	inspection
	// unavailable fragments cannot be read now; misplaced ones need a new location.
	unavailable, misplaced protocol.FragmentSet
	// excess fragments are misplaced because their machine or rack holds too many.
	excess protocol.FragmentSet
	// maxRebuildPriority is the priority that estimateHealth gives a stripe with one unavailable fragment. A round may
	// scan for no later one, so it also applies to a stripe with more parity than others.
	maxRebuildPriority int
}

func (t *topology) evaluateStripe(inspected inspection) stripeHealth {
	health := stripeHealth{inspection: inspected, unavailable: inspected.damaged, misplaced: inspected.damaged}
	health.maxRebuildPriority = int(t.view.Settings().GetMinStoredParityCount()) - 1
	for fragmentIndex, diskID := range inspected.stripe.DiskIds {
		disk := t.health[diskID]
		if disk.isUnreachable {
			health.unavailable |= 1 << fragmentIndex
		}
		if disk.mustEvacuate() {
			health.misplaced |= 1 << fragmentIndex
		}
	}
	if t.relabelEpoch > 0 {
		health.excess = t.findExcessFragments(inspected.stripe.DiskIds)
		health.misplaced |= health.excess
	}
	return health
}

// findExcessFragments returns the fragments without which the stripe obeys the placement rule.
func (t *topology) findExcessFragments(diskIDs []protocol.DiskID) (excess protocol.FragmentSet) {
	var keptDiskIDs []protocol.DiskID
	for fragmentIndex, diskID := range diskIDs {
		keptDiskIDs = append(keptDiskIDs, diskID)
		violation := placement.ValidateStripe(t.view, keptDiskIDs)
		if protocol.GetCode(violation) == protocol.Code_INVALID_ARGUMENT {
			excess |= 1 << fragmentIndex
			keptDiskIDs = keptDiskIDs[:len(keptDiskIDs)-1]
		}
	}
	return excess
}

func (h stripeHealth) isReadable() bool { return h.countSpareFragments(h.unavailable&^h.intact) >= 0 }

func (h stripeHealth) computePriority() int {
	if h.misplaced&h.unavailable == 0 {
		return priorityMove
	}
	return max(min(h.countSpareFragments(h.unavailable), h.maxRebuildPriority), 0)
}

// pickTarget is pickTargetInClass for the class of the fragment's present disk.
func (s *Service) pickTarget(
	diskIDs []protocol.DiskID, fragmentIndex int, isExcluded func(diskID protocol.DiskID) bool,
) (protocol.DiskID, bool) {
	class := s.topology.Load().view.Disk(diskIDs[fragmentIndex]).GetClass()
	return s.pickTargetInClass(class, diskIDs, fragmentIndex, isExcluded)
}

// pickTargetInClass returns a disk for one fragment that obeys the placement rule together with the other diskIDs.
// It prefers a server with few rebuilds in flight: the valid targets are skewed toward
// the lost disk's machine and rack, and their queue would hold every slot.
func (s *Service) pickTargetInClass(
	preferredClass protocol.DiskClass, diskIDs []protocol.DiskID, fragmentIndex int,
	isExcluded func(diskID protocol.DiskID) bool,
) (diskID protocol.DiskID, isFound bool) {
	topology := s.topology.Load()
	pool := s.options.Router.Pool()
	otherDiskIDs := slices.Concat(diskIDs[:fragmentIndex], diskIDs[fragmentIndex+1:])
	bestCount := math.MaxInt
	for range targetChoiceCount {
		targets, err := topology.picker.PreferClass(preferredClass).Pick(1, otherDiskIDs,
			func(candidateID protocol.DiskID) bool {
				return (isExcluded != nil && isExcluded(candidateID)) ||
					!pool.IsResponsive(s.selectAddress(candidateID))
			})
		if err != nil {
			break
		}
		count := s.rebuildLoad.getCount(s.selectAddress(targets[0]))
		if count < bestCount {
			diskID = targets[0]
			bestCount = count
		}
	}
	return diskID, diskID != 0
}

// serverLoad counts the rebuilds that are in flight to each address.
type serverLoad struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (s *serverLoad) addCount(address string, delta int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.counts == nil {
		s.counts = map[string]int{}
	}
	s.counts[address] += delta
}

func (s *serverLoad) getCount(address string) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.counts[address]
}

// planRepair assigns a disk to as many misplaced fragments as have a valid one,
// unavailable fragments first. It returns nil if nothing can be moved now.
func (l *leader) planRepair(health stripeHealth) *protocol.ReplaceFragments {
	if !health.isReadable() {
		return nil
	}
	plan := &protocol.ReplaceFragments{Expected: health.stripe}
	diskIDs := slices.Clone(health.stripe.DiskIds)
	for _, fragments := range []protocol.FragmentSet{
		health.misplaced & health.unavailable, health.misplaced &^ health.unavailable,
	} {
		for fragmentIndex := range diskIDs {
			if !fragments.HasIndex(fragmentIndex) {
				continue
			}
			diskID, isFound := l.pickRepairTarget(diskIDs, fragmentIndex, l.computeRebuildReserve(health.stripe))
			if isFound {
				diskIDs[fragmentIndex] = diskID
				plan.FragmentIndexes = append(plan.FragmentIndexes, uint32(fragmentIndex))
				plan.DiskIds = append(plan.DiskIds, diskID)
			}
		}
	}
	if len(plan.DiskIds) == 0 {
		return nil
	}
	return plan
}

// acquireRebuildSlot waits for a slot. A move gets none while any shard of the server has a repair to do.
func (s *Service) acquireRebuildSlot(ctx context.Context, priority int) (release func(), err error) {
	var repairCount int64
	if priority < priorityMove {
		repairCount = 1
	}
	for priority == priorityMove && s.activeRepairCount.Load() > 0 {
		err = async.Sleep(ctx, movePollInterval)
		if err != nil {
			return nil, err
		}
	}
	s.activeRepairCount.Add(repairCount)
	weight := s.topology.Load().rebuildWeight
	err = s.rebuildSlots.Acquire(ctx, weight)
	if err != nil {
		s.activeRepairCount.Add(-repairCount)
		return nil, err
	}
	return func() {
		s.rebuildSlots.Release(weight)
		s.activeRepairCount.Add(-repairCount)
	}, nil
}

// rebuildGroup runs plans concurrently, within the limit that all shards of the server share.
type rebuildGroup struct {
	leader         *leader
	purpose        string
	running        sync.WaitGroup
	succeededCount atomic.Int64
	failedCount    atomic.Int64
	lastError      atomic.Pointer[error]
}

// startRebuild is startTask for a plan. onSuccess may be nil.
func (g *rebuildGroup) startRebuild(
	ctx context.Context, plan *protocol.ReplaceFragments, priority int, onSuccess func(),
) error {
	m := &move{leader: g.leader, plan: plan, source: plan.Expected, purpose: g.purpose}
	m.acquireTarget()
	err := g.startTask(ctx, priority, func() error {
		defer m.releaseTarget()
		err := m.moveFragments()
		if err == nil && onSuccess != nil {
			onSuccess()
		}
		return err
	})
	if err != nil {
		m.releaseTarget()
	}
	return err
}

// startTask waits for a slot until ctx ends. A started task ends only with
// the term, so that restarting a round discards no work.
func (g *rebuildGroup) startTask(ctx context.Context, priority int, task func() error) error {
	releaseSlot, err := g.leader.acquireRebuildSlot(ctx, priority)
	if err != nil {
		return err
	}
	g.runTask(task, releaseSlot)
	return nil
}

// runTask starts task, for which the caller has acquired a slot.
func (g *rebuildGroup) runTask(task func() error, releaseSlot func()) {
	g.running.Go(func() {
		defer releaseSlot()
		err := task()
		if err != nil {
			g.failedCount.Add(1)
			g.leader.failedRebuilds.Inc()
			g.lastError.Store(&err)
			return
		}
		g.succeededCount.Add(1)
	})
}

// waitForError returns the last error of the tasks, or nil.
func (g *rebuildGroup) waitForError() error {
	g.running.Wait()
	lastError := g.lastError.Load()
	if lastError == nil {
		return nil
	}
	return *lastError
}

// waitForRebuilds returns the number of plans that succeeded.
func (g *rebuildGroup) waitForRebuilds() int {
	err := g.waitForError()
	if (err != nil) && (g.leader.ctx.Err() == nil) {
		g.leader.logger.Warn("rebuilds failed and will be retried",
			"purpose", g.purpose, "count", g.failedCount.Load(), "last_error", err)
	}
	return int(g.succeededCount.Load())
}

func (l *leader) newReplacementAttemptID(stripe *protocol.Stripe) []byte {
	originalID := protocol.AttemptID(stripe.AttemptId)
	// A wall clock that is behind must not issue an attempt below the horizon, or before a recovery.
	stats := l.machine.GetStats()
	minUnixMs := max(stats.ClockUnixMs, stats.HorizonUnixMs, stats.RecoveryUnixMs)
	issuedAt := time.UnixMilli(max(l.options.WallClock().UnixMilli(), minUnixMs))
	attemptID := protocol.NewAttemptID(originalID.BucketID(), originalID.KeyHash(), issuedAt)
	return attemptID[:]
}

func (s *Service) countMove(plan *protocol.ReplaceFragments, purpose string) {
	s.movedFragments.WithLabelValues(purpose).Add(float64(len(plan.DiskIds)))
	s.movedBytes.WithLabelValues(purpose).Add(float64(len(plan.DiskIds) * plan.Expected.FragmentSize()))
}

// checkTargets checks the disks of a plan, which were picked under an earlier map. The other fragments may violate
// the placement rule among themselves.
func (t *topology) checkTargets(plan *protocol.ReplaceFragments) error {
	diskIDs := shard.RelocateFragments(plan.Expected, plan).DiskIds
	keptDiskIDs := slices.DeleteFunc(diskIDs, func(diskID protocol.DiskID) bool {
		return slices.Contains(plan.DiskIds, diskID)
	})
	excess := t.findExcessFragments(slices.Concat(keptDiskIDs, plan.DiskIds))
	if excess>>len(keptDiskIDs) != 0 {
		return protocol.Errorf(protocol.Code_ATTEMPT_EXPIRED,
			"target disks %v violate the placement rule at epoch %d", plan.DiskIds, t.view.Epoch())
	}
	return placement.CheckReplaced(t.view, plan.DiskIds)
}

func (l *leader) commitPlan(plan *protocol.ReplaceFragments) error {
	topology := l.topology.Load()
	err := topology.checkTargets(plan)
	if err != nil {
		return err
	}
	operation := &protocol.Command_ReplaceFragments{ReplaceFragments: plan}
	return l.proposeCommand(l.ctx, &protocol.Command{
		Operation: operation, PlacementEpoch: topology.view.Epoch(),
		IsConcentrated: placement.IsConcentrated(topology.view, shard.RelocateFragments(plan.Expected, plan)),
	})
}
