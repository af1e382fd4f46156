package watcher

import (
	"context"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A silent Watcher may be caught up, or behind by any time: its shards have no common order, and a scan is in the order
// of the keys. So a caller that needs to know fetches the end of the shards' logs, and waits until it has reached that.

// LogEnd follows every commit that was acknowledged before a call of FetchEnd.
type LogEnd struct {
	// nextIndexes is indexed by shard ID.
	nextIndexes []uint64
}

// FetchEnd asks the leader of each shard. Unlike a Watcher's methods, it may be called at any time.
func (c *Client) FetchEnd(ctx context.Context, bucket, prefix string) (LogEnd, error) {
	view, err := c.objects.WaitForView(ctx)
	if err != nil {
		return LogEnd{}, err
	}
	cursor, err := newWatchCursor(view, bucket, WatchOptions{Prefix: prefix})
	if err != nil {
		return LogEnd{}, err
	}
	var mutex sync.Mutex
	end := LogEnd{nextIndexes: make([]uint64, len(cursor.Shards))}
	callServer := func(ctx context.Context, address string, shardIDs []protocol.ShardID) ([]*protocol.Redirect, error) {
		request := cursor.newRequest(shardIDs)
		request.SkipsExisting = true
		response, err := c.callWatch(ctx, address, request)
		if err != nil {
			return nil, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, position := range response.Positions {
			end.nextIndexes[position.ShardId] = position.NextIndex
		}
		return response.Redirects, nil
	}
	err = c.objects.RunStep(ctx, objectio.ErrUnavailable, func(ctx context.Context) error {
		return c.objects.GetRouter().CallShards(ctx, objectio.ListShardIDs(uint32(len(cursor.Shards))), callServer)
	})
	return end, objectio.WrapError("watch", bucket, prefix, err)
}

// HasReached reports whether ReadObjects has returned each commit before end that is still current.
// It disregards the pending manifests of RunsOnly.
func HasReached(w *Watcher, end LogEnd) bool {
	for shardID, position := range w.cursor.Shards {
		if position.NextIndex < end.nextIndexes[shardID] {
			return false
		}
	}
	return true
}

// RefreshPositions ends the long polls, so that the positions of idle shards advance at the next ReadObjects.
func RefreshPositions(w *Watcher) {
	for _, poll := range w.poller.polls {
		poll.cancel()
	}
}
