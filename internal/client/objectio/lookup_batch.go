package objectio

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxConcurrentLookupBatches bounds the groups of MaxLookupBatchKeys keys that one call has in flight.
const maxConcurrentLookupBatches = 8

// KeyState is the result of LookUpBatch for one key.
type KeyState struct {
	// Info has Version 0 for an absent key. Without IncludesMetadata, its maps are nil.
	Info ObjectInfo
	// RenewalIndex is that of runfence.Object.
	RenewalIndex uint64
	// HasTombstone is set for a deleted key of a write-once bucket, if the call detects those.
	HasTombstone bool
	// IfStillAbsent is set for an absent key, with IncludesMetadata and from Revision4. It fails a put if the key has
	// had a version since the lookup, or a shard has been recovered. After an hour, the removal of any key of its shard
	// may fail it too.
	IfStillAbsent Condition
	// Removal is set with IncludesRemovals, while the shard has a record of it.
	Removal Removal

	// inlineData or located may hold the content. The read lease of located lasts from requestedAt.
	inlineData  []byte
	located     *protocol.LocatedSpan
	requestedAt time.Time
}

// Removal is the latest removal of a key's current version.
type Removal struct {
	// Index is that of its log entry.
	Index uint64
	// Checksum is that of the removed version, or zero if that is unknown.
	Checksum Checksum
}

// LookupBatchOptions are the options of LookUpBatch.
type LookupBatchOptions struct {
	DetectsTombstones bool
	// LocatesContent prepares the results for PlanBatchReads.
	LocatesContent bool
	// IncludesMetadata fills the maps of KeyState.Info.
	IncludesMetadata bool
	// IncludesRemovals fills KeyState.Removal. It requires IncludesMetadata.
	IncludesRemovals bool
}

// batchLookup is the state of one LookUpBatch in one incarnation of its bucket.
type batchLookup struct {
	client *Client
	// target has no key.
	target  Target
	keys    []string
	options LookupBatchOptions
	visit   func(index int, state KeyState)
	// mapEpoch is that of the client's map before the first request.
	mapEpoch uint64

	mutex sync.Mutex
	// omittedIndexes holds the keys whose metadata did not fit into their reply.
	omittedIndexes []int
}

// PreconnectForLookups dials all leaders if keys in shardCount shards will need most of them. It does not block,
// and must follow a successful request.
func (c *Client) PreconnectForLookups(shardCount int) { c.router.PreconnectLeaders(shardCount) }

// StatBatch is LookUpBatch without contents.
func (c *Client) StatBatch(
	ctx context.Context, bucket string, keys []string, detectsTombstones bool, visit func(index int, state KeyState),
) error {
	return c.LookUpBatch(ctx, bucket, keys, LookupBatchOptions{DetectsTombstones: detectsTombstones}, visit)
}

// LookUpBatch is Stat for distinct keys, with one request to each metadata server for up to 4,096 of them. Each result
// is linearizable by itself. It calls visit concurrently, once for each index of keys unless it fails, and starts anew
// if the bucket is deleted and created again.
func (c *Client) LookUpBatch(
	ctx context.Context, bucket string, keys []string, options LookupBatchOptions,
	visit func(index int, state KeyState),
) error {
	err := c.runWithBucket(ctx, bucket, func(current Incarnation) error {
		if options.LocatesContent {
			c.transfer.PreconnectServers()
		}
		target := Target{bucket: bucket, Incarnation: current}
		lookup := &batchLookup{
			client: c, target: target, keys: keys, options: options, visit: visit, mapEpoch: c.router.View().Epoch(),
		}
		err := lookup.lookUpAll(ctx)
		if err != nil {
			return err
		}
		return lookup.lookUpOmitted(ctx)
	})
	return WrapError("look up", bucket, "", err)
}

// lookUpAll divides the keys in the order of their shards, so that few requests open each shard.
func (l *batchLookup) lookUpAll(ctx context.Context) error {
	shards, err := l.client.sortByShard(l.target.bucketID, len(l.keys), func(index int) string { return l.keys[index] })
	if err != nil {
		return err
	}
	maxKeyCount, concurrency := 1, maxConcurrentSingles
	if l.client.supportsBatches() {
		maxKeyCount, concurrency = protocol.MaxLookupBatchKeys, maxConcurrentLookupBatches
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for remaining := slices.Concat(shards...); len(remaining) > 0; {
		keyCount, keyBytes := 0, 0
		for (keyCount < min(len(remaining), maxKeyCount)) && (keyBytes+MaxKeyBytes <= protocol.MaxBatchBytes) {
			keyBytes += len(l.keys[remaining[keyCount]])
			keyCount++
		}
		indexes := remaining[:keyCount]
		remaining = remaining[keyCount:]
		group.Go(func() error {
			// The reply to a single lookup has no removal mark.
			if (maxKeyCount == 1) || ((len(indexes) == 1) && !l.options.IncludesMetadata) {
				return l.lookUpSingle(ctx, indexes[0])
			}
			return l.lookUpGroup(ctx, indexes)
		})
	}
	return group.Wait()
}

// lookUpOmitted follows lookUpAll. The metadata of one key always fits into a reply.
func (l *batchLookup) lookUpOmitted(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentSingles)
	for _, index := range l.omittedIndexes {
		group.Go(func() error { return l.lookUpGroup(ctx, []int{index}) })
	}
	return group.Wait()
}

// lookUpSingle sends a lookup, which every revision has.
func (l *batchLookup) lookUpSingle(ctx context.Context, index int) error {
	t := l.target
	t.Key = l.keys[index]
	request := &protocol.LookupRequest{DetectsTombstone: l.options.DetectsTombstones}
	if l.options.LocatesContent {
		// That selects the first span, or all inline data.
		request.Length = 1
	}
	response, err := l.client.AdmitAndLookUp(ctx, t, request, nil)
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrPreconditionFailed) {
		l.visit(index, KeyState{HasTombstone: errors.Is(err, ErrPreconditionFailed)})
		return nil
	}
	if err != nil {
		return t.wrapError("look up", err)
	}
	state := KeyState{inlineData: response.InlineData, requestedAt: response.requestedAt}
	state.located = window{spans: protocol.DecodeLocations(response)}.findSpan(0)
	state.RenewalIndex = response.Object.GetRenewalIndex()
	state.Info, err = NewObjectInfo(t.bucket, t.Key, response.Object)
	if !l.options.IncludesMetadata {
		state.Info.UserMetadata, state.Info.SystemMetadata, state.Info.Tags = nil, nil, nil
	}
	if err == nil {
		l.visit(index, state)
	}
	return err
}

// lookUpGroup asks the leaders of the keys' shards, and follows their redirects.
func (l *batchLookup) lookUpGroup(ctx context.Context, indexes []int) error {
	c := l.client
	shardCount := c.GetSettings().ShardCount
	indexesByShard := make([][]int, shardCount)
	var shardIDs []protocol.ShardID
	for _, index := range indexes {
		shardID := protocol.ComputeShardID(l.target.bucketID, l.keys[index], shardCount)
		if indexesByShard[shardID] == nil {
			shardIDs = append(shardIDs, shardID)
		}
		indexesByShard[shardID] = append(indexesByShard[shardID], index)
	}
	return c.queryShards(ctx, l.target.bucketID, shardIDs,
		func(send sendFunction, shardIDs []protocol.ShardID) ([]*protocol.Redirect, error) {
			return l.askServer(ctx, send, shardIDs, indexesByShard)
		})
}

// askServer visits the keys of the shards that the server does not redirect.
func (l *batchLookup) askServer(
	ctx context.Context, send sendFunction, shardIDs []protocol.ShardID, indexesByShard [][]int,
) ([]*protocol.Redirect, error) {
	var keys []string
	for _, shardID := range shardIDs {
		for _, index := range indexesByShard[shardID] {
			keys = append(keys, l.keys[index])
		}
	}
	request := &protocol.LookupBatchRequest{
		BucketId: l.target.bucketID, DetectsTombstones: l.options.DetectsTombstones,
		LocatesContent: l.options.LocatesContent, IsRunCheck: protocol.IsRunCheck(ctx),
		IncludesMetadata: l.options.IncludesMetadata, IncludesRemovals: l.options.IncludesRemovals,
	}
	request.EncodeKeys(keys)
	response := &protocol.LookupBatchResponse{}
	requestedAt := time.Now()
	err := send(protocol.Method_LOOKUP_BATCH, request, response)
	if err != nil {
		return nil, err
	}
	if len(response.Results) != len(keys) {
		return nil, fmt.Errorf("a metadata server returned %d results for %d keys", len(response.Results), len(keys))
	}
	results := response.Results
	for _, shardID := range shardIDs {
		indexes := indexesByShard[shardID]
		isAnswered := !isRedirected(response.Redirects, shardID)
		for position := 0; isAnswered && (position < len(indexes)); position++ {
			// This error is not retried, so no key is visited twice.
			err := l.visitResult(indexes[position], response, results[position], requestedAt)
			if err != nil {
				return nil, err
			}
		}
		results = results[len(indexes):]
	}
	return response.Redirects, nil
}

func (l *batchLookup) visitResult(
	index int, response *protocol.LookupBatchResponse, result *protocol.LookupBatchResult, requestedAt time.Time,
) (err error) {
	state := KeyState{
		HasTombstone: result.HasTombstone, inlineData: result.InlineData, located: response.DecodeSpan(result),
		requestedAt: requestedAt, RenewalIndex: result.Object.GetRenewalIndex(),
	}
	state.Removal.Index = result.Removal.GetVersion()
	copy(state.Removal.Checksum[:], result.Removal.GetChecksum())
	if result.RemovalMark != nil {
		state.IfStillAbsent = Condition{IfAbsent: true, removalMark: result.RemovalMark, fenceMapEpoch: l.mapEpoch}
	}
	if (result.Object != nil) && l.options.IncludesMetadata && !result.HasMetadata {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.omittedIndexes = append(l.omittedIndexes, index)
		return nil
	}
	if result.Object != nil {
		state.Info, err = NewObjectInfo(l.target.bucket, l.keys[index], result.Object)
	}
	if err == nil {
		l.visit(index, state)
	}
	return err
}
