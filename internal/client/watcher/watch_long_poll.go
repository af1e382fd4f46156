package watcher

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// maxWatchWait is the interval of the replies to an idle watcher, and so the age of its positions.
	maxWatchWait = 10 * time.Second
	// watchSilenceTimeout detects a silent server whose successor's announcement is lost.
	watchSilenceTimeout = maxWatchWait + (5 * time.Second)
)

// longPoll is one open request of a watchPoller.
type longPoll struct {
	shardIDs []protocol.ShardID
	cancel   context.CancelFunc
	// isSuperseded means that the poll was cancelled only to add shards to it.
	isSuperseded bool
}

func (p *watchPoller) startLongPoll(address string, shardIDs []protocol.ShardID) {
	request := p.newRequest(p.cursor, shardIDs)
	// Both limits are random, so that the watchers of one prefix do not renew their requests together.
	request.WaitMs = uint32(async.AddJitter(maxWatchWait, 75, 100).Milliseconds())
	request.PartialReplyCount = 1 + rand.Uint32N(protocol.MaxPartialWatchReplyCount)
	ctx, cancel := context.WithCancel(p.ctx)
	poll := &longPoll{shardIDs: shardIDs, cancel: cancel}
	p.polls[address] = poll
	p.calls.Go(func() {
		defer cancel()
		silenceTimer := time.AfterFunc(watchSilenceTimeout, cancel)
		defer silenceTimer.Stop()
		restartTimer := func() { silenceTimer.Reset(watchSilenceTimeout) }
		consume := func(partial *protocol.WatchObjectsResponse) {
			restartTimer()
			p.sendResult(watchResult{address: address, poll: poll, response: partial, isPartial: true})
		}
		response, err := p.client.streamWatch(ctx, address, request, restartTimer, consume)
		if err != nil {
			objectio.SleepBeforeRetry(ctx, 0)
		}
		p.sendResult(watchResult{address: address, poll: poll, response: response, err: err})
	})
}

// streamWatch passes the partial replies of a request to consume, in order and without a gap.
// It returns the answer only after all of them, since the answer's positions cover their events.
func (c *Client) streamWatch(
	ctx context.Context, address string, request *protocol.WatchObjectsRequest,
	onProgress func(), consume func(*protocol.WatchObjectsResponse),
) (*protocol.WatchObjectsResponse, error) {
	var mutex sync.Mutex
	var queuedReplies [][]byte
	signal := make(chan struct{}, 1)
	response := &protocol.WatchObjectsResponse{}
	c.objects.GetRouter().SetBucketNameHash(request)
	pending := c.objects.GetRouter().Pool().StartWithEvents(address, rpc.Request{
		Method: protocol.Method_WATCH_OBJECTS, Message: request, Response: response,
		IsBackground: true, SkipsPings: true, IsCancellable: true, OnProgress: onProgress,
		OnProvisional: func(message []byte) {
			mutex.Lock()
			queuedReplies = append(queuedReplies, bytes.Clone(message))
			mutex.Unlock()
			async.Notify(signal)
		},
	}, signal)
	defer pending.Cancel()
	for isDone := false; !isDone; {
		select {
		case <-signal:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		// Every partial reply is queued before the call ends, so this check must precede the read of the queue.
		isDone = pending.IsDone()
		mutex.Lock()
		replies := queuedReplies
		queuedReplies = nil
		mutex.Unlock()
		for _, encoded := range replies {
			partial := &protocol.WatchObjectsResponse{}
			err := partial.UnmarshalVT(encoded)
			if err != nil {
				return nil, err
			}
			consume(partial)
		}
	}
	_, err := pending.Result()
	return response, err
}
