package repair

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

type diskSet map[protocol.DiskID]bool

// leader is the background work of one term. Its state is bounded by the number of disks.
// The next leader finds it again in the index by disk and in the shard's recorded audits.
type leader struct {
	replica
	ctx    context.Context
	cancel context.CancelFunc
	logger *slog.Logger
	// startEpoch is that of the map at the start. A later recovery restarts the work, since it makes disks suspect.
	startEpoch uint64
	// The signals wake runCounts, runRounds and runPromptAudits.
	countSignal, roundSignal, auditSignal chan struct{}
	// A search for moved fragments is due while searchedEpoch, the map epoch that the last complete one
	// was based on, is below diskChangeEpoch, at which a disk last failed, returned or was added.
	searchedEpoch, diskChangeEpoch atomic.Uint64
	// searchSequence counts the starts and the ends of searches, so it is odd during one.
	searchSequence   atomic.Uint64
	rebalanceBackoff rebalanceBackoff
	// nextSpreadTime delays the pass after one that moved nothing. Only runSpreader uses it.
	nextSpreadTime time.Time
	// evacuationFragmentCount counts the fragments on lost and draining disks at the latest count.
	evacuationFragmentCount atomic.Uint64
	// deadBytes is the sum over the sparse packs at their latest scan.
	deadBytes      atomic.Uint64
	recodeProgress recodeProgress

	mutex  sync.Mutex
	report *protocol.RepairReport
	// suspectDisks may lack fragments that the map says they have, so a count checks each of theirs.
	suspectDisks diskSet
	// countedSuspects are those that the count in progress has taken from suspectDisks. It may be nil.
	countedSuspects diskSet
	// hasLoadedSuspects means that the suspect disks of earlier terms are known.
	hasLoadedSuspects bool
	// auditedOpenCounts holds, by disk ID, the latest Disk.open_count that has had a first audit in this term.
	auditedOpenCounts map[protocol.DiskID]uint64
	unauditedDisks    unauditedDisks
	cancelCount       context.CancelFunc
	cancelRebalance   context.CancelFunc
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
		cancelCount:     func() {},
		cancelRebalance: func() {},
	}
	l.auditedOpenCounts = map[protocol.DiskID]uint64{}
	l.ctx, l.cancel = context.WithCancel(r.ctx)
	l.startEpoch = r.topology.Load().view.Epoch()
	l.diskChangeEpoch.Store(l.startEpoch)
	r.workers.Go(l.runCounts)
	r.workers.Go(l.runRounds)
	r.workers.Go(l.runPromptAudits)
	r.workers.Go(l.runIndexer)
	r.workers.Go(l.runCensuses)
	r.workers.Go(func() { l.runRewrites(purposeCompaction, (*topology).getRewriteInterval, l.compactAbortedPacks) })
	r.workers.Go(func() { l.runRewrites(purposeCompaction, (*topology).getRewriteInterval, l.compactPacks) })
	r.workers.Go(func() { l.runRewrites(purposeRecoding, (*topology).getRetryInterval, l.recodePacks) })
	return l
}

func (l *leader) handleChange(change topologyChange) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if change.isCountObsolete {
		l.cancelCount()
	}
	if change.hasHealthChanged {
		l.invalidateCountLocked()
	}
	if change.hasHealthChanged || change.hasReopenedDisk {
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
