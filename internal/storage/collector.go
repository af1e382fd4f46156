package storage

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/storage/segment"
)

const (
	// A round runs every stage_timeout/roundsPerStageTimeout, within these bounds: 10 s by default.
	roundsPerStageTimeout = 30
	minRoundInterval      = 100 * time.Millisecond
	maxRoundInterval      = 10 * time.Second

	// The first audit of a disk may use 1/firstAuditTimeDivisor of each round.
	firstAuditTimeDivisor = 4

	// unconfirmedPageSize bounds the collector's memory. A round reads as many pages as there are.
	unconfirmedPageSize = 2 * protocol.MaxBatchFragments
)

// After a restart, the rounds with these indexes save their progress at once. With the default timers and
// the store's regular checkpoints, a crash therefore takes at most half of the run from a fragment's age.
var checkpointRoundIndexes = []int{0, 1, 3}

// backlog summarizes the unconfirmed fragments.
type backlog struct {
	fragmentCount uint64
	// oldestSince also covers the deleted fragments that take space. It is zero if there is neither kind.
	oldestSince time.Time
}

func (b *backlog) getOldestAge() time.Duration {
	if b.oldestSince.IsZero() {
		return 0
	}
	return time.Since(b.oldestSince)
}

// collector deletes the fragments of one disk that their shard declares dead. The store lists the unconfirmed
// fragments with their ages, so the collector has no state per fragment that could overflow or be lost in a restart.
type collector struct {
	disk       *disk
	store      *segment.Store
	recentPass recentPass
	digestPass digestPass
	// completedAt holds, by shard ID, the start of the last round that completed all of the shard's due queries.
	completedAt map[protocol.ShardID]segment.Uptime
}

func newCollector(d *disk, store *segment.Store) *collector {
	c := &collector{disk: d, store: store, completedAt: map[protocol.ShardID]segment.Uptime{}}
	c.restartPasses()
	return c
}

// restartPasses has every fragment checked again soon.
func (c *collector) restartPasses() {
	c.recentPass = newRecentPass(c.store)
	c.digestPass = newDigestPass(c.store)
}

func (c *collector) run(ctx context.Context) {
	var knownEpoch uint64
	roundStartTime := time.Now()
	stats := c.store.GetStats()
	isRestart := stats.FragmentCount > 0 || stats.UnreclaimedBytes > 0
	c.publishBacklog()
	for roundIndex := 0; ; roundIndex++ {
		view, record := c.disk.waitForRecord(ctx)
		if record == nil {
			c.disk.backlog.Store(&backlog{})
			return
		}
		err := async.Sleep(ctx, getRoundInterval(view.Settings())-time.Since(roundStartTime))
		if err != nil {
			return
		}
		roundStartTime = time.Now()
		if view.HasRecoveryAfter(knownEpoch) {
			// The recovered shards may have lost the commits of confirmed fragments.
			c.restartPasses()
		}
		knownEpoch = view.Epoch()
		c.runRound(ctx, newRound(c.disk, c.store, record.Id, view.Settings()))
		if isRestart && slices.Contains(checkpointRoundIndexes, roundIndex) {
			c.store.StartCheckpoint()
		}
	}
}

func getRoundInterval(settings *protocol.Settings) time.Duration {
	return min(max(settings.StageTimeout()/roundsPerStageTimeout, minRoundInterval), maxRoundInterval)
}

func (c *collector) runRound(ctx context.Context, r *round) {
	err := c.collectUnconfirmed(ctx, r)
	if err == nil {
		err = c.recentPass.checkNextPage(ctx, r)
	}
	if err == nil {
		err = c.compareDigests(ctx, r)
	}
	if err != nil && ctx.Err() == nil {
		c.disk.logger.Warn("the collector's round is interrupted", "error", err)
	}
	c.publishBacklog()
	c.reportCorruptFragments(ctx, r)
}

// compareDigests compares one page. Until the digests have covered the disk, which the health check waits for,
// it continues with further pages for a part of the round.
func (c *collector) compareDigests(ctx context.Context, r *round) error {
	// The shards' audits begin shortly before the registration, so earlier digests could leave a gap.
	if c.disk.registration.Load() == nil {
		return nil
	}
	deadline := time.Now().Add(getRoundInterval(r.settings) / firstAuditTimeDivisor)
	for {
		err := c.digestPass.compareNextPage(ctx, r)
		if err != nil {
			return err
		}
		if c.digestPass.hasCoveredDisk() {
			c.disk.isAudited.Store(true)
		}
		isWaiting := (len(c.digestPass.deferredPages) > 0) || (r.settings.Revision < protocol.Revision1)
		if c.disk.isAudited.Load() || isWaiting || time.Now().After(deadline) {
			return nil
		}
	}
}

// visitUnconfirmed visits each page of the unconfirmed fragments, until visit fails.
func (c *collector) visitUnconfirmed(visit func([]segment.UnconfirmedFragment) error) error {
	var cursor []byte
	for {
		page, next, err := c.store.ScanUnconfirmed(cursor, unconfirmedPageSize)
		if err == nil {
			err = visit(page)
		}
		if err != nil || len(next) == 0 {
			return err
		}
		cursor = next
	}
}

// collectUnconfirmed applies the verdict of each unconfirmed fragment with a query due since completedAt.
func (c *collector) collectUnconfirmed(ctx context.Context, r *round) error {
	now := c.store.GetUptime()
	err := c.visitUnconfirmed(func(page []segment.UnconfirmedFragment) error {
		var dueIDs, expiredIDs []protocol.FragmentID
		for _, fragment := range page {
			age := now.Sub(fragment.Since)
			completedAge := c.completedAt[r.getShardID(fragment.ID)].Sub(fragment.Since)
			if countDueQueries(r.settings, age) == countDueQueries(r.settings, completedAge) {
				continue
			}
			dueIDs = append(dueIDs, fragment.ID)
			if age >= r.settings.StageTimeout() {
				expiredIDs = append(expiredIDs, fragment.ID)
			}
		}
		return r.collectFragments(ctx, dueIDs, expiredIDs)
	})
	if err != nil {
		return err
	}
	for shardID := range protocol.ShardID(r.settings.ShardCount) {
		if !r.needsRetry[shardID] {
			c.completedAt[shardID] = now
		}
	}
	return nil
}

// countDueQueries returns the number of verdict queries that are due for a fragment by an age. The first is due after
// one round, when nearly all are committed; the next each time that the age has doubled, and at each stage_timeout.
func countDueQueries(settings *protocol.Settings, age time.Duration) int {
	age = max(age, 0)
	roundCount := min(age, settings.StageTimeout()) / getRoundInterval(settings)
	return bits.Len64(uint64(roundCount)) + int(age/settings.StageTimeout())
}

func (c *collector) publishBacklog() {
	summary := &backlog{}
	oldestSince := c.store.GetUptime()
	err := c.visitUnconfirmed(func(page []segment.UnconfirmedFragment) error {
		summary.fragmentCount += uint64(len(page))
		for _, fragment := range page {
			oldestSince = min(oldestSince, fragment.Since)
		}
		return nil
	})
	if err != nil {
		return // The store is offline, which its supervisor reports.
	}
	retainedAge := max(c.store.GetRetainedAge(), c.store.GetDeadSpaceAge())
	if summary.fragmentCount > 0 || retainedAge > 0 {
		summary.oldestSince = time.Now().Add(-max(c.store.GetUptime().Sub(oldestSince), retainedAge))
		c.store.RecordUptime()
	}
	c.disk.backlog.Store(summary)
}
