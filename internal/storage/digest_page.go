package storage

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/storage/segment"
)

// digestPage holds a disk's fragments that were issued in [firstUnixMs, endUnixMs).
type digestPage struct {
	firstUnixMs, endUnixMs int64
	// shards has the fragments of each shard whose comparison is not complete.
	shards map[protocol.ShardID][]segment.ListedFragment
}

// compareWithShards sends the digests, then the fingerprints of the shards that differ,
// and then fetches the verdicts on the fragments that those shards do not reference.
// It skips the shards in hasDeferred, and adds those that defer this page.
func (p *digestPage) compareWithShards(ctx context.Context, r *round, hasDeferred map[protocol.ShardID]bool) error {
	shardIDs := slices.DeleteFunc(slices.Collect(maps.Keys(p.shards)), func(shardID protocol.ShardID) bool {
		return r.isUnreachable[shardID] || hasDeferred[shardID]
	})
	results := p.fetchComparisons(ctx, r, shardIDs, false)
	shardIDs = slices.DeleteFunc(shardIDs, func(shardID protocol.ShardID) bool {
		return results[shardID].GetResult() != protocol.ShardComparison_DIFFERENT
	})
	maps.Copy(results, p.fetchComparisons(ctx, r, shardIDs, true))

	var unreferencedIDs []protocol.FragmentID
	for shardID, result := range results {
		hasDeferred[shardID] = result.Result == protocol.ShardComparison_DEFERRED
		for _, index := range result.UnreferencedIndexes {
			if int(index) >= len(p.shards[shardID]) {
				return protocol.Errorf(protocol.Code_INTERNAL,
					"shard %d names fingerprint %d of %d", shardID, index, len(p.shards[shardID]))
			}
			unreferencedIDs = append(unreferencedIDs, p.shards[shardID][index].ID)
		}
	}
	unansweredIDs, err := r.recheckFragments(ctx, unreferencedIDs)
	if err != nil {
		return err
	}
	for _, id := range unansweredIDs {
		delete(results, r.getShardID(id))
	}
	maps.DeleteFunc(p.shards, func(shardID protocol.ShardID, _ []segment.ListedFragment) bool {
		return results[shardID].GetResult() == protocol.ShardComparison_COMPLETE
	})
	return nil
}

// fetchComparisons sends one request per metadata server. The result has no entry for a shard that did not answer.
func (p *digestPage) fetchComparisons(
	ctx context.Context, r *round, shardIDs []protocol.ShardID, listsFingerprints bool,
) map[protocol.ShardID]*protocol.ShardComparison {
	exchangeCtx, cancel := r.limitExchange(ctx)
	defer cancel()
	var mutex sync.Mutex
	results := map[protocol.ShardID]*protocol.ShardComparison{}
	router := r.disk.options.Router
	fetchFromServer := func(
		ctx context.Context, address string, shardIDs []protocol.ShardID,
	) ([]*protocol.Redirect, error) {
		release, err := r.disk.server.digestSlots.acquireSlot(ctx, address)
		if err != nil {
			return nil, err
		}
		defer release()
		request := &protocol.CompareDigestsRequest{DiskId: r.diskID, FirstUnixMs: p.firstUnixMs, EndUnixMs: p.endUnixMs}
		for _, shardID := range shardIDs {
			request.Shards = append(request.Shards, p.buildDigest(shardID, listsFingerprints))
		}
		response := &protocol.CompareDigestsResponse{}
		_, err = router.Pool().Call(ctx, address, rpc.Request{
			Method: protocol.Method_COMPARE_DIGESTS, Message: request, Response: response,
		})
		if err != nil {
			return nil, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, result := range response.Shards {
			results[result.ShardId] = result
		}
		return response.Redirects, nil
	}
	err := router.CallShards(exchangeCtx, shardIDs, fetchFromServer)
	if (err != nil) && (ctx.Err() == nil) {
		r.disk.logger.Debug("some digests were not compared", "error", err)
	}
	for _, shardID := range shardIDs {
		r.isUnreachable[shardID] = results[shardID] == nil
	}
	return results
}

func (p *digestPage) buildDigest(shardID protocol.ShardID, listsFingerprints bool) *protocol.ShardDigest {
	message := &protocol.ShardDigest{ShardId: shardID}
	var digest protocol.Digest
	for _, fragment := range p.shards[shardID] {
		fingerprint := protocol.ComputeFingerprint(fragment.ID, fragment.Checksum)
		digest.AddFingerprint(fingerprint)
		if listsFingerprints {
			message.UnixMs = append(message.UnixMs, fingerprint.UnixMs)
			message.Hashes = append(message.Hashes, fingerprint.Hash)
		}
	}
	message.FragmentCount = digest.FragmentCount
	message.Sum = digest.Sum
	return message
}
