package repair

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	purposeCompaction = "compaction"
	// maxDeadSpaceAge is the shard time after which a pack is rewritten, however few of its bytes are dead.
	maxDeadSpaceAge = 24 * time.Hour
	// A read lease up to maxTestLease is that of a test cluster, whose maxDeadSpaceAge is testDeadSpaceLeases of them.
	maxTestLease        = time.Minute
	testDeadSpaceLeases = 3
	// A rewrite stages a whole stripe, so this many times fewer are in flight than rebuilds.
	rebuildsPerRewrite = 4
)

// isCompactionDue reports whether a pack should be rewritten for its dead bytes. A half dead one costs at most one
// copied byte for each freed one. It waits for a read lease without a death, so a run that is being removed is skipped.
func isCompactionDue(pack shard.SparsePack, shardTimeMs uint64, readLease time.Duration) bool {
	maxAge := maxDeadSpaceAge
	if readLease <= maxTestLease {
		maxAge = testDeadSpaceLeases * readLease
	}
	hasElapsed := func(startMs uint64, duration time.Duration) bool {
		return shardTimeMs >= startMs+uint64(duration.Milliseconds())
	}
	isHalfDead := pack.DeadBytes >= pack.LiveBytes
	return (isHalfDead && hasElapsed(pack.LastDeathMs, readLease)) || hasElapsed(pack.FirstDeathMs, maxAge)
}

func (l *leader) mayRewrite() bool {
	layout := l.topology.Load().view.Settings().GetEffectiveObjectLayout()
	return (layout >= protocol.ObjectLayout2) && !l.isSuspended(clustermap.ActivityRewrite)
}

func (t *topology) getRewriteInterval() time.Duration { return t.view.Settings().ReadLease() / 2 }

// runRewrites repeats runPass. Each kind of pass has its own goroutine, since one can take weeks.
// The first pass starts at once, since a term can be shorter than the interval. A failed one is repeated sooner.
func (l *leader) runRewrites(purpose string, getInterval func(*topology) time.Duration, runPass func() error) {
	failureCount := 0
	for delay := time.Duration(0); async.Sleep(l.ctx, delay) == nil; {
		var err error
		if l.mayRewrite() {
			err = runPass()
		}
		topology := l.topology.Load()
		delay = async.AddJitter(getInterval(topology), 80, 120)
		if err == nil {
			failureCount = 0
			continue
		}
		l.logFailure(l.ctx, purpose, err)
		delay = async.ComputeBackoff(failureCount, min(topology.getRetryInterval(), delay), delay)
		failureCount++
	}
}

// compactAbortedPacks drops the bytes of files that never committed. Their space must return within three read leases,
// and the old stripe stays for one. So these rewrites have their own slots, and wait for no repair or other rewrite.
func (l *leader) compactAbortedPacks() error {
	group := &rebuildGroup{leader: l, purpose: purposeCompaction}
	err := l.scanSparsePacks(func(pack shard.SparsePack) error {
		if !pack.HasAbortedSpan {
			return nil
		}
		releaseSlot, err := l.acquireRewriteSlot(l.ctx, l.abortedPackSlots)
		if err != nil {
			return err
		}
		// A narrower coding is permanent, so a short outage must not cause it.
		readLeaseMs := uint64(l.topology.Load().view.Settings().ReadLease().Milliseconds())
		mayNarrow := l.machine.GetStats().ShardTimeMs >= pack.FirstDeathMs+readLeaseMs/2
		group.runTask(func() error { return l.compactPack(pack.ID, mayNarrow) }, releaseSlot)
		return nil
	})
	return cmp.Or(group.waitForError(), err)
}

// compactPacks drops the bytes of deleted files.
func (l *leader) compactPacks() error {
	group := &rebuildGroup{leader: l, purpose: purposeCompaction}
	defer group.waitForRebuilds()
	var deadBytes uint64
	err := l.scanSparsePacks(func(pack shard.SparsePack) error {
		deadBytes += uint64(pack.DeadBytes)
		readLease := l.topology.Load().view.Settings().ReadLease()
		if pack.HasAbortedSpan || !isCompactionDue(pack, l.machine.GetStats().ShardTimeMs, readLease) {
			return nil
		}
		return group.startRewrite(l.ctx, priorityMove, func() error { return l.compactPack(pack.ID, false) })
	})
	if err == nil {
		l.deadBytes.Store(deadBytes)
	}
	return err
}

func (l *leader) scanSparsePacks(visit func(shard.SparsePack) error) error {
	for cursor, hasPage := []byte(nil), true; hasPage; hasPage = cursor != nil {
		packs, nextCursor, err := l.machine.ScanSparsePacks(l.options.Host.DB(), cursor, pageStripeCount)
		if err != nil {
			return err
		}
		cursor = nextCursor
		for _, pack := range packs {
			err = visit(pack)
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Service) acquireRewriteSlot(ctx context.Context, slots *semaphore.Weighted) (release func(), _ error) {
	weight := rebuildsPerRewrite * s.topology.Load().rebuildWeight
	err := slots.Acquire(ctx, weight)
	if err != nil {
		return nil, err
	}
	return func() { slots.Release(weight) }, nil
}

// startRewrite is startTask for a rewrite. Rewrites wait for their own slots, so that no repair queues behind them.
func (g *rebuildGroup) startRewrite(ctx context.Context, priority int, task func() error) error {
	releaseSlot, err := g.leader.acquireRewriteSlot(ctx, g.leader.rewriteSlots)
	if err != nil {
		return err
	}
	err = g.startTask(ctx, priority, func() error {
		defer releaseSlot()
		return task()
	})
	if err != nil {
		releaseSlot()
	}
	return err
}

// selectCodings returns the codings in which a pack may be rewritten, the preferred one first.
func (l *leader) selectCodings(pack *shard.PackRecord) []coding {
	preferred, isDue := l.findDueCoding(pack.ID)
	if !isDue {
		preferred = getClusterCoding(l.topology.Load().view.Settings())
	}
	return []coding{preferred, getStripeCoding(pack.Stripe)}
}

// listNarrowerCodings returns the codings with the parity of pack and fewer data fragments, which need fewer machines,
// in which its live bytes take less space than its stripe. The widest is first.
func listNarrowerCodings(pack *shard.PackRecord, minParityCount uint32) (codings []coding) {
	present := getStripeCoding(pack.Stripe)
	parityCount := max(present.parityCount, minParityCount)
	liveBytes := int(pack.LiveRanges.Intersect(pack.StoredRanges).CountBytes())
	for dataCount := present.dataCount - 1; dataCount > 0; dataCount-- {
		if liveBytes/int(dataCount)*int(dataCount+parityCount) < computeStoredBytes(pack.Stripe) {
			codings = append(codings, coding{dataCount, parityCount})
		}
	}
	return codings
}

// findRewritablePack returns nil for a pack that is gone, or whose live spans an adoption has all lost.
func (l *leader) findRewritablePack(packID protocol.AttemptID) (*shard.PackRecord, error) {
	pack, err := l.machine.FindPack(l.options.Host.DB(), packID)
	if (pack == nil) || (len(pack.LiveRanges.Intersect(pack.StoredRanges)) == 0) || !l.mayRewrite() {
		return nil, err
	}
	return pack, nil
}

// compactPack drops the bytes that are dead now. With mayNarrow, it needs fewer machines than its coding.
func (l *leader) compactPack(packID protocol.AttemptID, mayNarrow bool) error {
	pack, err := l.findRewritablePack(packID)
	if pack == nil {
		return err
	}
	codings := l.selectCodings(pack)
	if mayNarrow {
		codings = append(codings, listNarrowerCodings(pack, l.topology.Load().view.Settings().ParityFragmentCount)...)
	}
	return l.rewritePack(pack, purposeCompaction, codings...)
}

// rewritePack rewrites a pack from its present stripe.
func (l *leader) rewritePack(pack *shard.PackRecord, purpose string, codings ...coding) error {
	source := &protocol.RewriteSource{Stripe: pack.Stripe, Ranges: pack.StoredRanges}
	planned, err := l.planRewrite(pack, source, purpose, codings...)
	if err == nil {
		err = planned.runSteps()
	}
	if err == nil {
		return nil
	}
	// It is no failure if the pack was deleted meanwhile, or if another rewrite has moved it.
	present, findErr := l.machine.FindPack(l.options.Host.DB(), pack.ID)
	if (findErr == nil) && ((present == nil) || !bytes.Equal(present.Stripe.AttemptId, pack.Stripe.AttemptId)) {
		return nil
	}
	return err
}
