package storage

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// metadataTimeout bounds one exchange with the shards, retries included.
const metadataTimeout = 10 * time.Second

// answer is a shard leader's verdict on a fragment.
type answer struct {
	id      protocol.FragmentID
	verdict protocol.Verdict
}

// verdictQuery is the state of one fetchVerdicts call.
type verdictQuery struct {
	router     *routing.Router
	diskID     protocol.DiskID
	storeID    uint64
	shardCount uint32
	deliver    func([]answer)

	mutex      sync.Mutex
	unanswered map[protocol.ShardID][]protocol.FragmentID
}

// fetchVerdicts requests the verdicts of fragments of a disk, in one batch per metadata
// server. It passes each answer to deliver once, concurrently and as soon as it
// arrives, and returns an error if any is missing. The router must have a map.
func fetchVerdicts(
	ctx context.Context, router *routing.Router, diskID protocol.DiskID, storeID uint64, ids []protocol.FragmentID,
	deliver func([]answer),
) error {
	if len(ids) == 0 {
		return nil
	}
	query := verdictQuery{
		router: router, diskID: diskID, storeID: storeID, shardCount: router.View().Settings().ShardCount,
		deliver: deliver,
	}
	query.unanswered = groupByShard(ids, query.shardCount)
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	return router.CallShards(ctx, slices.Sorted(maps.Keys(query.unanswered)), query.fetchFromServer)
}

func groupByShard(ids []protocol.FragmentID, shardCount uint32) map[protocol.ShardID][]protocol.FragmentID {
	groups := map[protocol.GroupID][]protocol.FragmentID{}
	for _, id := range ids {
		shardID := id.AttemptID().ShardID(shardCount)
		groups[shardID] = append(groups[shardID], id)
	}
	return groups
}

// fetchFromServer sends requests until each of shardIDs has been answered or redirected.
func (q *verdictQuery) fetchFromServer(
	ctx context.Context, address string, shardIDs []protocol.ShardID,
) ([]*protocol.Redirect, error) {
	var redirects []*protocol.Redirect
	isRedirected := map[protocol.ShardID]bool{}
	for {
		var ids []protocol.FragmentID
		q.mutex.Lock()
		for _, shardID := range shardIDs {
			remaining := q.unanswered[shardID]
			if !isRedirected[shardID] {
				ids = append(ids, remaining[:min(len(remaining), protocol.MaxBatchFragments-len(ids))]...)
			}
		}
		q.mutex.Unlock()
		if len(ids) == 0 {
			return redirects, nil
		}
		var response protocol.GetVerdictsResponse
		_, err := q.router.Pool().Call(ctx, address, rpc.Request{
			Method: protocol.Method_GET_VERDICTS,
			Message: &protocol.GetVerdictsRequest{
				DiskId: q.diskID, DiskStoreId: q.storeID, FragmentIds: protocol.EncodeFragmentIDs(ids),
			},
			Response: &response,
		})
		if err == nil {
			err = q.router.View().CheckDeletionEpoch(response.MapEpoch)
		}
		if err != nil {
			return nil, err
		}
		if len(response.Verdicts) != len(ids) {
			return nil, protocol.Errorf(
				protocol.Code_INTERNAL, "%s returned %d verdicts for %d fragments", address, len(response.Verdicts),
				len(ids),
			)
		}
		redirects = append(redirects, response.Redirects...)
		for _, redirect := range response.Redirects {
			isRedirected[redirect.ShardId] = true
		}
		answers := make([]answer, 0, len(ids))
		q.mutex.Lock()
		for i, id := range ids {
			shardID := id.AttemptID().ShardID(q.shardCount)
			if !isRedirected[shardID] {
				q.unanswered[shardID] = q.unanswered[shardID][1:]
				answers = append(answers, answer{id, protocol.Verdict(response.Verdicts[i])})
			}
		}
		q.mutex.Unlock()
		q.deliver(answers)
	}
}
