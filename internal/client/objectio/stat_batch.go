package objectio

import (
	"context"
	"errors"
	"fmt"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// KeyState is the result of StatBatch for one key.
type KeyState struct {
	// Info has Version 0 for an absent key. As in a listing, its maps are nil.
	Info ObjectInfo
	// HasTombstone is set for a deleted key of a write-once bucket, if the call detects those.
	HasTombstone bool
}

// StatBatch is Stat for distinct keys, with one request for up to 1,024 keys of a shard.
// It calls visit concurrently, once for each index of keys unless it fails.
func (c *Client) StatBatch(
	ctx context.Context, bucket string, keys []string, detectsTombstones bool, visit func(index int, state KeyState),
) error {
	statKeys := func(ctx context.Context, indexes []int) error {
		request := &protocol.StatBatchRequest{Keys: make([]string, len(indexes)), DetectsTombstones: detectsTombstones}
		for position, index := range indexes {
			request.Keys[position] = keys[index]
		}
		return c.RunWithKey(ctx, "stat", bucket, request.Keys[0], func(t Target) error {
			results, err := c.sendStatBatch(ctx, t, request)
			for position := 0; (err == nil) && (position < len(results)); position++ {
				state := KeyState{HasTombstone: results[position].HasTombstone}
				if results[position].Object != nil {
					state.Info, err = NewObjectInfo(bucket, request.Keys[position], results[position].Object)
				}
				if err == nil {
					visit(indexes[position], state)
				}
			}
			return err
		})
	}
	return c.forEachBatch(ctx, batchRequest{
		operation: "stat", bucket: bucket, memberCount: len(keys), send: statKeys, elementCount: 1,
		getKey:          func(index int) string { return keys[index] },
		getEncodedBytes: func(index int) int { return len(keys[index]) },
	})
}

// sendStatBatch sends a request for one key as a lookup, which every revision has.
func (c *Client) sendStatBatch(
	ctx context.Context, t Target, request *protocol.StatBatchRequest,
) ([]*protocol.StatResult, error) {
	if len(request.Keys) == 1 {
		lookup := &protocol.LookupRequest{DetectsTombstone: request.DetectsTombstones}
		response, err := c.AdmitAndLookUp(ctx, t, lookup, nil)
		result := &protocol.StatResult{Object: response.GetObject()}
		result.HasTombstone = errors.Is(err, ErrPreconditionFailed)
		if result.HasTombstone || errors.Is(err, ErrNotFound) {
			err = nil
		}
		if result.Object != nil {
			result.Object.Attributes = nil
			result.Object.Tags = nil
		}
		return []*protocol.StatResult{result}, err
	}
	step, err := c.admitOperation(ctx, c.getLeaderResource(t, admission.Lookups), noResource)
	if err != nil {
		return nil, err
	}
	request.BucketId = t.bucketID
	response := &protocol.StatBatchResponse{}
	err = c.queryShard(ctx, t, protocol.Method_STAT_BATCH, request, response)
	endBatchStep(step, err)
	if (err == nil) && (len(response.Results) != len(request.Keys)) {
		err = fmt.Errorf("%w: the reply has %d results for %d keys", ErrUnavailable, len(response.Results),
			len(request.Keys))
	}
	return response.Results, err
}
