package repair

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/internal/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

type diskSet map[uint32]bool

// leader is the background work of one term. Its state is bounded by the number
// of disks and is not replicated: the next leader finds it again by an audit.
type leader struct {
	replica
	ctx    context.Context
	cancel context.CancelFunc
	logger *slog.Logger
	// The signals wake runCounts, runRounds and runPromptAudits.
	countSignal, roundSignal, auditSignal chan struct{}
	// A search for moved fragments is due while searchedEpoch, the map epoch that the last complete one
	// was based on, is below diskChangeEpoch, at which a disk last failed, returned or was added.
	searchedEpoch, diskChangeEpoch atomic.Uint64

	mutex  sync.Mutex
	report *protocol.RepairReport
	// suspectDisks may lack fragments that the map says they have, so a count checks each of theirs.
	suspectDisks    diskSet
	unauditedDisks  diskSet
	cancelCount     context.CancelFunc
	cancelRebalance context.CancelFunc
	// isCountStale means that a disk's health has changed since the latest count began.
	isCountStale bool
	// activeRound is the latest round that was started. Either round may be nil.
	activeRound, nextRound *round
}

func startLeader(r replica) *leader {
	l := &leader{
		replica: r, logger: r.options.Logger.With("shard", r.shardID),
		countSignal:     make(chan struct{}, 1),
		roundSignal:     make(chan struct{}, 1),
		auditSignal:     make(chan struct{}, 1),
		report:          &protocol.RepairReport{IsCountIncomplete: true},
		suspectDisks:    diskSet{},
		unauditedDisks:  diskSet{},
		cancelCount:     func() {},
		cancelRebalance: func() {},
	}
	l.ctx, l.cancel = context.WithCancel(r.ctx)
	// The previous leader may not have finished an audit.
	for diskID := range r.topology.Load().health {
		l.unauditedDisks[diskID] = true
	}
	l.diskChangeEpoch.Store(r.topology.Load().view.Epoch())
	if r.hasUnconfirmedRecovery() {
		// Any fragment may have moved, so the first count checks them all, which replaces the audit.
		l.suspectDisks = l.unauditedDisks
		l.unauditedDisks = diskSet{}
	}
	r.workers.Go(l.runCounts)
	r.workers.Go(l.runRounds)
	r.workers.Go(l.runPromptAudits)
	return l
}

func (l *leader) handleChange(change topologyChange) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, diskID := range change.reopenedDiskIDs {
		l.unauditedDisks[diskID] = true
	}
	if len(change.reopenedDiskIDs) > 0 {
		l.workers.Go(func() { l.repeatAudit(change.reopenedDiskIDs) })
	}
	if change.isCountObsolete {
		l.cancelCount()
	}
	if change.hasHealthChanged {
		l.invalidateCountLocked()
	}
	if change.hasHealthChanged || len(change.reopenedDiskIDs) > 0 {
		l.diskChangeEpoch.Store(l.topology.Load().view.Epoch())
	}
	async.Notify(l.auditSignal)
}

// logFailure logs err unless ctx or the term has ended.
func (l *leader) logFailure(ctx context.Context, activity string, err error) {
	if ctx.Err() == nil && l.checkTerm() == nil {
		l.logger.Warn("background work failed and will be retried", "activity", activity, "error", err)
	}
}

// updateReport calls update with the mutex held.
func (l *leader) updateReport(update func(*protocol.RepairReport)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	update(l.report)
}

// addDisks adds disks to one of the leader's sets.
func (l *leader) addDisks(set, disks diskSet) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for diskID := range disks {
		set[diskID] = true
	}
}

// takeReachableDisks removes the reachable disks from one of the leader's sets and returns them.
func (l *leader) takeReachableDisks(set diskSet) diskSet {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	taken, topology := diskSet{}, l.topology.Load()
	for diskID := range set {
		if !topology.health[diskID].isUnreachable {
			taken[diskID] = true
			delete(set, diskID)
		}
	}
	return taken
}
