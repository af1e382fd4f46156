package storage

// After a restart every disk compares digests with every shard. These rules keep that from overloading the shards.

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxDigestRetryRounds bounds the backoff of a shard's comparisons.
const maxDigestRetryRounds = 6

// digestSlots allows all disks of a server one open comparison at each metadata server. So that server's queue is
// bounded by the storage servers, and a disk that times out while it waits has cost it nothing.
type digestSlots struct {
	// semaphores maps an address to its *semaphore.Weighted.
	semaphores sync.Map
}

func (s *digestSlots) acquireSlot(ctx context.Context, address string) (release func(), _ error) {
	value, _ := s.semaphores.LoadOrStore(address, semaphore.NewWeighted(1))
	slot := value.(*semaphore.Weighted)
	err := slot.Acquire(ctx, 1)
	if err != nil {
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "other disks await their comparisons at %s", address)
	}
	return func() { slot.Release(1) }, nil
}

// digestBackoff holds the shards that have not answered their latest comparison.
type digestBackoff map[protocol.ShardID]digestRetry

type digestRetry struct {
	failureCount int
	dueTime      time.Time
}

// listWaitingShards returns a new set of the shards that the present round skips.
func (b digestBackoff) listWaitingShards() map[protocol.ShardID]bool {
	isWaiting := map[protocol.ShardID]bool{}
	for shardID, retry := range b {
		if time.Now().Before(retry.dueTime) {
			isWaiting[shardID] = true
		}
	}
	return isWaiting
}

// recordRound takes the shards that r has skipped. Those with equal failure counts get equal delays, so that they
// keep sharing their requests.
func (b digestBackoff) recordRound(r *round, wasWaiting map[protocol.ShardID]bool) {
	interval := async.AddJitter(getRoundInterval(r.settings), 50, 100)
	now := time.Now()
	for shardID := range protocol.ShardID(r.settings.ShardCount) {
		switch {
		case wasWaiting[shardID]:
		case r.isUnreachable[shardID]:
			failureCount := b[shardID].failureCount
			// The first retry is in the next round.
			roundCount := min(1<<min(failureCount, maxDigestRetryRounds)-1, maxDigestRetryRounds)
			b[shardID] = digestRetry{failureCount + 1, now.Add(time.Duration(roundCount) * interval)}
		default:
			delete(b, shardID)
		}
	}
}
