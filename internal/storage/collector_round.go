package storage

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/storage/segment"
)

const (
	minExchangeTimeout = 2 * time.Second
	maxAbortBatchSize  = 1024
)

// verdictMap has no entry for a fragment that received no answer.
type verdictMap map[protocol.FragmentID]protocol.Verdict

// selectIDs returns those of ids that received the expected verdict.
func (m verdictMap) selectIDs(ids []protocol.FragmentID, expected protocol.Verdict) []protocol.FragmentID {
	return slices.DeleteFunc(slices.Clone(ids), func(id protocol.FragmentID) bool {
		verdict, isAnswered := m[id]
		return !isAnswered || verdict != expected
	})
}

func (m verdictMap) selectUnanswered(ids []protocol.FragmentID) []protocol.FragmentID {
	return slices.DeleteFunc(slices.Clone(ids), func(id protocol.FragmentID) bool {
		_, isAnswered := m[id]
		return isAnswered
	})
}

// round holds the collector's exchanges with the shards during one round.
type round struct {
	disk     *disk
	store    *segment.Store
	diskID   protocol.DiskID
	settings *protocol.Settings
	// isUnreachable holds the shards that answered nothing in an exchange. The round
	// sends them no more requests, so each costs one timeout however many fragments it has.
	isUnreachable map[protocol.ShardID]bool
	// needsRetry holds the shards with a verdict query or an abort that the next round must repeat.
	needsRetry map[protocol.ShardID]bool
}

func newRound(d *disk, store *segment.Store, diskID protocol.DiskID, settings *protocol.Settings) *round {
	return &round{
		disk: d, store: store, diskID: diskID, settings: settings,
		isUnreachable: map[protocol.ShardID]bool{}, needsRetry: map[protocol.ShardID]bool{},
	}
}

func (r *round) getShardID(id protocol.FragmentID) protocol.ShardID {
	return id.AttemptID().ShardID(r.settings.ShardCount)
}

// computeIssueTime returns the issue time of a fragment of the given age.
func (r *round) computeIssueTime(age time.Duration) int64 {
	return max(r.disk.options.WallClock().Add(-age).UnixMilli(), 0)
}

// limitExchange bounds the delay that an unreachable shard adds to a round.
func (r *round) limitExchange(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, max(getRoundInterval(r.settings), minExchangeTimeout))
}

// collectFragments applies the verdicts of ids. It proposes to abort the pending ones of expiredIDs, a subset.
func (r *round) collectFragments(ctx context.Context, ids, expiredIDs []protocol.FragmentID) error {
	verdicts, err := r.applyVerdicts(ctx, ids)
	if err != nil {
		return err
	}
	pendingIDs := verdicts.selectIDs(expiredIDs, protocol.Verdict_VERDICT_PENDING)
	r.abortAttempts(ctx, pendingIDs)
	verdicts, err = r.applyVerdicts(ctx, pendingIDs)
	for _, id := range verdicts.selectIDs(pendingIDs, protocol.Verdict_VERDICT_PENDING) {
		r.needsRetry[r.getShardID(id)] = true
	}
	return err
}

// recheckFragments is applyVerdicts for fragments that may be confirmed. It makes those without a final verdict
// unconfirmed, and returns those that received no answer.
func (r *round) recheckFragments(ctx context.Context, ids []protocol.FragmentID) ([]protocol.FragmentID, error) {
	verdicts, err := r.applyVerdicts(ctx, ids)
	var undecidedIDs []protocol.FragmentID
	for id, verdict := range verdicts {
		if (verdict != protocol.Verdict_VERDICT_KEEP) && (verdict != protocol.Verdict_VERDICT_DEAD) {
			undecidedIDs = append(undecidedIDs, id)
		}
	}
	if (err == nil) && (len(undecidedIDs) > 0) {
		err = r.store.Unconfirm(undecidedIDs)
	}
	return verdicts.selectUnanswered(ids), err
}

// applyVerdicts fetches the verdicts of ids, deletes the DEAD fragments and confirms the KEEP ones.
// Any other verdict, like a missing one, changes nothing.
func (r *round) applyVerdicts(ctx context.Context, ids []protocol.FragmentID) (verdictMap, error) {
	requestedAt := r.store.GetUptime()
	verdicts := r.fetchReachableVerdicts(ctx, ids)
	// A store that has a new ID takes new fragments, which a leader with a stale map declares dead under the old one.
	currentDiskID := r.disk.findRecord(r.disk.options.Router.View()).GetId()
	if currentDiskID != r.diskID {
		return nil, fmt.Errorf("the disk's ID has changed from %d to %d", r.diskID, currentDiskID)
	}
	for batch := range slices.Chunk(
		verdicts.selectIDs(ids, protocol.Verdict_VERDICT_DEAD), protocol.MaxBatchFragments,
	) {
		err := r.store.Delete(batch)
		if err != nil {
			return nil, err
		}
	}
	err := r.store.Confirm(verdicts.selectIDs(ids, protocol.Verdict_VERDICT_KEEP), requestedAt)
	return verdicts, cmp.Or(err, ctx.Err())
}

// fetchReachableVerdicts skips the shards in isUnreachable, and updates that and needsRetry.
func (r *round) fetchReachableVerdicts(ctx context.Context, ids []protocol.FragmentID) verdictMap {
	requestedIDs := slices.DeleteFunc(slices.Clone(ids), func(id protocol.FragmentID) bool {
		return r.isUnreachable[r.getShardID(id)]
	})
	exchangeCtx, cancel := r.limitExchange(ctx)
	defer cancel()
	var mutex sync.Mutex
	verdicts := make(verdictMap, len(requestedIDs))
	hasAnswered := map[protocol.ShardID]bool{}
	storeID := r.disk.store.ID()
	err := fetchVerdicts(exchangeCtx, r.disk.options.Router, r.diskID, storeID, requestedIDs, func(batch []answer) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, a := range batch {
			verdicts[a.id] = a.verdict
			hasAnswered[r.getShardID(a.id)] = true
		}
	})
	if err != nil && ctx.Err() == nil {
		r.disk.logger.Warn("some fragments received no verdict", "error", err)
	}
	for _, id := range verdicts.selectUnanswered(ids) {
		shardID := r.getShardID(id)
		r.needsRetry[shardID] = true
		r.isUnreachable[shardID] = !hasAnswered[shardID]
	}
	return verdicts
}

// abortAttempts proposes to abort the attempts of fragments. The result decides nothing: a commit may win the race.
func (r *round) abortAttempts(ctx context.Context, ids []protocol.FragmentID) {
	var proposing sync.WaitGroup
	for shardID, shardFragments := range groupByShard(ids, r.settings.ShardCount) {
		proposing.Go(func() {
			err := r.proposeAborts(ctx, shardID, shardFragments)
			if err != nil && ctx.Err() == nil {
				r.disk.logger.Warn("cannot abort expired attempts", "shard", shardID, "error", err)
			}
		})
	}
	proposing.Wait()
}

func (r *round) proposeAborts(ctx context.Context, shardID protocol.ShardID, ids []protocol.FragmentID) error {
	ctx, cancel := r.limitExchange(ctx)
	defer cancel()
	for batch := range slices.Chunk(ids, maxAbortBatchSize) {
		abort := &protocol.AbortAttempts{}
		for i := range batch {
			abort.AttemptIds = append(abort.AttemptIds, batch[i][:protocol.AttemptIDSize])
		}
		command := &protocol.Command{Operation: &protocol.Command_AbortAttempts{AbortAttempts: abort}}
		err := r.disk.options.Router.CallGroup(ctx, shardID, rpc.Request{
			Method:  protocol.Method_PROPOSE,
			Message: &protocol.ProposeRequest{ShardId: shardID, Command: command},
		})
		if err != nil {
			return err
		}
	}
	return nil
}
