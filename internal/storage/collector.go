package storage

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/segment"
)

const (
	// A round runs every stage_timeout/roundsPerStageTimeout, within these bounds: 10 s by default.
	roundsPerStageTimeout = 30
	minRoundInterval      = 100 * time.Millisecond
	maxRoundInterval      = 10 * time.Second
	minExchangeTimeout    = 2 * time.Second

	// maxTrackedCount bounds the collector's memory. Each shard has an equal
	// share, so that an unreachable one cannot starve the others.
	maxTrackedCount = 1 << 20

	// A full pass adds this many confirmed fragments to each round. The first is faster,
	// because a disk that was rolled back has fragments whose deletes nobody will repeat.
	firstPassPageSize = 4096
	laterPassPageSize = 512
	// The pause between full passes, in stage timeouts: a day by default.
	passPauseStageTimeouts = 288

	maxAbortBatchSize = 1024
	noPosition        = segment.Position(math.MaxUint64)
)

// candidate is a fragment that awaits a final verdict.
type candidate struct {
	// position is noPosition for a fragment that a full pass added.
	position segment.Position
	// The fragment was written before seenAt. askAt is the time of the next question.
	seenAt, askAt time.Time
	// isUnconfirmed is false while a full pass has found no sign that the fragment is dead.
	isUnconfirmed bool
}

// backlog summarizes the unconfirmed fragments.
type backlog struct {
	fragmentCount uint64
	oldestSeenAt  time.Time
}

func (b *backlog) getOldestAge() time.Duration {
	if b.fragmentCount == 0 {
		return 0
	}
	return time.Since(b.oldestSeenAt)
}

// collector deletes the fragments of one disk that their shard declares dead.
// It finds new fragments by reading the segment headers, so the write path does
// nothing for it, and one saved position says which are unconfirmed after a restart.
type collector struct {
	disk  *disk
	store *segment.Store
	// diskID and settings are refreshed for each round.
	diskID   uint32
	settings *protocol.Settings

	// Fragments below listedPosition have been tracked, except for those from
	// skippedPosition on that did not fit. markPosition was the store's end at markedAt.
	listedPosition, skippedPosition, markPosition segment.Position
	markedAt                                      time.Time

	passCursor   []byte
	passPageSize int
	nextPassAt   time.Time
	// isPassDue means that a fragment may have lost its header before it was tracked, so only a new full pass finds it.
	isPassDue bool

	// mutex guards candidates while answers are being delivered.
	mutex      sync.Mutex
	candidates map[uint32]map[protocol.FragmentID]candidate
}

func newCollector(d *disk, store *segment.Store) *collector {
	return &collector{
		disk: d, store: store, candidates: map[uint32]map[protocol.FragmentID]candidate{}, passPageSize: firstPassPageSize,
		listedPosition: store.GetProgress().ConfirmedPosition, skippedPosition: noPosition, markPosition: store.GetPosition(), markedAt: time.Now(),
	}
}

func (c *collector) run(ctx context.Context) {
	for {
		view, record := c.disk.waitForRecord(ctx)
		if record == nil {
			c.disk.backlog.Store(&backlog{})
			return
		}
		c.diskID, c.settings = record.Id, view.Settings()
		if async.Sleep(ctx, c.getRoundInterval()-time.Since(c.markedAt)) != nil {
			return
		}
		if err := c.trackNewFragments(); err != nil {
			c.disk.logger.Warn("cannot list new fragments", "error", err)
		}
		if err := c.trackFullPassPage(); err != nil {
			c.disk.logger.Warn("cannot scan the index", "error", err)
		}
		c.abortAttempts(ctx, c.settle(ctx, c.listDueFragments()))
		c.publishProgress()
	}
}

func (c *collector) getRoundInterval() time.Duration {
	return min(max(c.settings.StageTimeout()/roundsPerStageTimeout, minRoundInterval), maxRoundInterval)
}

// limitExchange bounds the delay that an unreachable shard adds to a round.
func (c *collector) limitExchange(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, max(c.getRoundInterval(), minExchangeTimeout))
}

// track adds a candidate and reports whether its shard had room for it.
func (c *collector) track(id protocol.FragmentID, added candidate) bool {
	shardID := id.AttemptID().ShardID(c.settings.ShardCount)
	tracked := c.candidates[shardID]
	if tracked == nil {
		tracked = map[protocol.FragmentID]candidate{}
		c.candidates[shardID] = tracked
	}
	if existing, isTracked := tracked[id]; isTracked {
		existing.position = min(existing.position, added.position)
		tracked[id] = existing
	} else if len(tracked) < c.getShardLimit() {
		tracked[id] = added
	} else {
		return false
	}
	return true
}

func (c *collector) getShardLimit() int { return maxTrackedCount / int(c.settings.ShardCount) }

// trackNewFragments tracks the fragments that are at least one round old. Nearly all have been committed by then.
func (c *collector) trackNewFragments() error {
	end, seenAt := c.markPosition, c.markedAt
	c.markPosition, c.markedAt = c.store.GetPosition(), time.Now()
	if c.skippedPosition != noPosition && c.hasRoomInEveryShard() {
		c.listedPosition, c.skippedPosition = c.skippedPosition, noPosition
	}
	for c.listedPosition < end {
		fragments, next, hasGap, err := c.store.ListWritten(c.listedPosition, end, protocol.MaxBatchFragments)
		if err != nil {
			return err
		}
		c.isPassDue = c.isPassDue || hasGap
		for _, fragment := range fragments {
			if !c.track(fragment.ID, candidate{position: fragment.Position, seenAt: seenAt, isUnconfirmed: true}) {
				c.skippedPosition = min(c.skippedPosition, fragment.Position)
			}
		}
		c.listedPosition = next
	}
	return nil
}

func (c *collector) hasRoomInEveryShard() bool {
	for _, tracked := range c.candidates {
		if len(tracked) > c.getShardLimit()/2 {
			return false
		}
	}
	return true
}

// trackFullPassPage asks again about confirmed fragments, which finds every
// leak. A fragment that does not fit waits for the next pass.
func (c *collector) trackFullPassPage() error {
	now := time.Now()
	if c.isPassDue && len(c.passCursor) == 0 {
		c.isPassDue, c.passPageSize, c.nextPassAt = false, firstPassPageSize, now
	}
	if now.Before(c.nextPassAt) {
		return nil
	}
	ids, next, err := c.store.ScanFragments(c.passCursor, c.passPageSize)
	if err != nil {
		return err
	}
	for _, id := range ids {
		c.track(id, candidate{position: noPosition, seenAt: now})
	}
	if c.passCursor = next; len(next) == 0 {
		c.passPageSize, c.nextPassAt = laterPassPageSize, now.Add(passPauseStageTimeouts*c.settings.StageTimeout())
	}
	return nil
}

func (c *collector) listDueFragments() []protocol.FragmentID {
	var ids []protocol.FragmentID
	now := time.Now()
	for _, tracked := range c.candidates {
		for id, state := range tracked {
			if !now.Before(state.askAt) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// settle asks about candidates and acts on the answers. Only a DEAD verdict
// deletes. It returns those that are still pending after stage_timeout.
func (c *collector) settle(ctx context.Context, ids []protocol.FragmentID) (expired []protocol.FragmentID) {
	exchangeCtx, cancel := c.limitExchange(ctx)
	defer cancel()
	err := fetchVerdicts(exchangeCtx, c.disk.options.Router, c.diskID, c.disk.storeID, ids, func(answers []answer) {
		var dead []protocol.FragmentID
		for _, a := range answers {
			if a.verdict == protocol.Verdict_VERDICT_DEAD {
				dead = append(dead, a.id)
			}
		}
		isDeleted := len(dead) > 0 && c.store.Delete(dead) == nil
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for _, a := range answers {
			tracked := c.candidates[a.id.AttemptID().ShardID(c.settings.ShardCount)]
			if a.verdict == protocol.Verdict_VERDICT_KEEP || a.verdict == protocol.Verdict_VERDICT_DEAD && isDeleted {
				delete(tracked, a.id)
			} else if a.verdict == protocol.Verdict_VERDICT_PENDING && c.postpone(tracked, a.id) {
				expired = append(expired, a.id)
			}
		}
	})
	if err != nil && ctx.Err() == nil {
		c.disk.logger.Warn("some fragments received no verdict", "error", err)
	}
	return expired
}

// postpone schedules the next question about a pending fragment for when its
// age has doubled, or at stage_timeout. It reports whether that has passed.
func (c *collector) postpone(tracked map[protocol.FragmentID]candidate, id protocol.FragmentID) (isExpired bool) {
	state := tracked[id]
	age, timeout := time.Since(state.seenAt), c.settings.StageTimeout()
	state.askAt, state.isUnconfirmed = state.seenAt.Add(min(2*age, timeout)), true
	tracked[id] = state
	return age >= timeout
}

// abortAttempts proposes to abort the attempts of fragments, and then asks about them again.
// The proposal's result decides nothing: a commit may have won the race.
func (c *collector) abortAttempts(ctx context.Context, ids []protocol.FragmentID) {
	if len(ids) == 0 {
		return
	}
	proposalCtx, cancel := c.limitExchange(ctx)
	defer cancel()
	var proposing sync.WaitGroup
	for shardID, shardFragments := range groupByShard(ids, c.settings.ShardCount) {
		proposing.Go(func() {
			for batch := range slices.Chunk(shardFragments, maxAbortBatchSize) {
				abort := &protocol.AbortAttempts{}
				for i := range batch {
					abort.AttemptIds = append(abort.AttemptIds, batch[i][:protocol.AttemptIDSize])
				}
				err := c.disk.options.Router.CallGroup(proposalCtx, shardID, rpc.Request{
					Method:  protocol.Method_PROPOSE,
					Message: &protocol.ProposeRequest{ShardId: shardID, Command: &protocol.Command{Operation: &protocol.Command_AbortAttempts{AbortAttempts: abort}}},
				})
				if err != nil && ctx.Err() == nil {
					c.disk.logger.Warn("cannot abort expired attempts", "shard", shardID, "error", err)
					return
				}
			}
		})
	}
	proposing.Wait()
	c.settle(ctx, ids)
}

// publishProgress updates the backlog and the position below which every fragment is confirmed.
func (c *collector) publishProgress() {
	confirmedPosition, summary := min(c.listedPosition, c.skippedPosition), &backlog{}
	for shardID, tracked := range c.candidates {
		if len(tracked) == 0 {
			delete(c.candidates, shardID)
		}
		for _, state := range tracked {
			confirmedPosition = min(confirmedPosition, state.position)
			if state.isUnconfirmed {
				if summary.fragmentCount++; summary.fragmentCount == 1 || state.seenAt.Before(summary.oldestSeenAt) {
					summary.oldestSeenAt = state.seenAt
				}
			}
		}
	}
	c.disk.backlog.Store(summary)
	if confirmedPosition != c.store.GetProgress().ConfirmedPosition {
		c.store.UpdateProgress(func(progress *segment.Progress) { progress.ConfirmedPosition = confirmedPosition })
	}
}
