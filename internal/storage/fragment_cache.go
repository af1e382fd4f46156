package storage

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
	"github.com/curlew-genomics/cpstore/internal/stripe/stripeio"
)

const (
	// cacheCapacityBlocks includes the fills in progress.
	cacheCapacityBlocks = (64 << 20) / checksum.BlockSize
	// cacheEntryLifetime bounds how long a deleted fragment, or a copy that was damaged in transit, is served.
	cacheEntryLifetime = 10 * time.Second
	// cacheFailureLifetime is the time before a failed fill is repeated.
	cacheFailureLifetime = time.Second
	cacheFillTimeout     = time.Second
)

// fragmentCache serves hot fragments of other servers from memory. It needs no invalidation and no verification:
// fragments never change, clients verify every block, and after any error they ask the fragment's own server.
type fragmentCache struct {
	router               *routing.Router
	readCount, fillCount prometheus.Counter

	mutex   sync.Mutex
	entries map[readKey]*cacheEntry
	// blockCount is the sum over the keys of entries. It is at most cacheCapacityBlocks.
	blockCount uint32
}

type cacheEntry struct {
	// expiry is zero during the fill. Afterwards the entry is immutable.
	expiry      time.Time
	waiters     []cacheWaiter
	table, data []byte
	err         error
}

type cacheWaiter struct {
	call     *rpc.Call
	response *protocol.ReadFragmentResponse
}

func newFragmentCache(router *routing.Router, registerer prometheus.Registerer) *fragmentCache {
	factory := promauto.With(registerer)
	return &fragmentCache{
		router:  router,
		entries: map[readKey]*cacheEntry{},
		readCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "cpstore_storage_cache_reads_total", Help: "Requests for hot fragments of other servers.",
		}),
		fillCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "cpstore_storage_cache_fills_total", Help: "Reads from other servers after a cache miss.",
		}),
	}
}

// serveRead answers an authorized call, without blocking. Concurrent misses share one fill.
func (c *fragmentCache) serveRead(call *rpc.Call, key readKey, response *protocol.ReadFragmentResponse) {
	c.readCount.Inc()
	waiter := cacheWaiter{call: call, response: response}
	c.mutex.Lock()
	entry, err := c.getOrAddEntryLocked(key)
	isFilling := err == nil && entry.expiry.IsZero()
	if isFilling {
		entry.waiters = append(entry.waiters, waiter)
	}
	c.mutex.Unlock()
	if err != nil {
		call.Fail(err)
	} else if !isFilling {
		entry.sendReply(waiter)
	}
}

func (e *cacheEntry) sendReply(waiter cacheWaiter) {
	if e.err != nil {
		waiter.call.Fail(e.err)
		return
	}
	waiter.response.ChecksumTable = e.table
	waiter.call.ReplyPayload(waiter.response, buffer.Wrap(e.data))
}

func (c *fragmentCache) getOrAddEntryLocked(key readKey) (*cacheEntry, error) {
	entry := c.entries[key]
	if entry == nil {
		err := c.reserveLocked(key.blocks.Count)
		if err != nil {
			return nil, err
		}
	} else if entry.expiry.IsZero() || time.Until(entry.expiry) > 0 {
		return entry, nil
	}
	entry = &cacheEntry{}
	c.entries[key] = entry
	go c.fillEntry(key, entry)
	return entry, nil
}

// reserveLocked adds blockCount to the cache's size. It evicts the filled entries that expire first.
func (c *fragmentCache) reserveLocked(blockCount uint32) error {
	if blockCount == 0 || blockCount > stripeio.MaxCachedBlockCount {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"block_count is %d, expected 1 to %d with use_cache", blockCount, stripeio.MaxCachedBlockCount)
	}
	for c.blockCount+blockCount > cacheCapacityBlocks {
		var oldestKey readKey
		var oldest *cacheEntry
		for key, entry := range c.entries {
			if !entry.expiry.IsZero() && (oldest == nil || entry.expiry.Before(oldest.expiry)) {
				oldestKey = key
				oldest = entry
			}
		}
		if oldest == nil {
			return protocol.Errorf(protocol.Code_OVERLOADED,
				"cache fills are at their limit of %d blocks", cacheCapacityBlocks)
		}
		delete(c.entries, oldestKey)
		c.blockCount -= oldestKey.blocks.Count
	}
	c.blockCount += blockCount
	return nil
}

func (c *fragmentCache) fillEntry(key readKey, entry *cacheEntry) {
	c.fillCount.Inc()
	entry.table, entry.data, entry.err = c.fetchBlocks(key)
	lifetime := cacheEntryLifetime
	if entry.err != nil {
		lifetime = cacheFailureLifetime
		// The other server's code would be taken for a statement about this one.
		entry.err = protocol.Errorf(protocol.Code_UNAVAILABLE, "fill the cache from disk %d: %v", key.diskID, entry.err)
	}
	c.mutex.Lock()
	entry.expiry = time.Now().Add(lifetime)
	waiters := entry.waiters
	entry.waiters = nil
	c.mutex.Unlock()
	for _, waiter := range waiters {
		entry.sendReply(waiter)
	}
}

// fetchBlocks reads from the fragment's own server, which neither forwards nor redirects this request.
func (c *fragmentCache) fetchBlocks(key readKey) (table, data []byte, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), cacheFillTimeout)
	defer cancel()
	view, err := c.router.WaitForView(ctx, 1)
	if err != nil {
		return nil, nil, err
	}
	node := view.NodeByDisk(key.diskID)
	if node == nil {
		return nil, nil, protocol.Errorf(protocol.Code_STALE_MAP, "no such disk at map epoch %d", view.Epoch())
	}
	var response protocol.ReadFragmentResponse
	payload, err := c.router.Pool().Call(ctx, node.Address, rpc.Request{
		Method: protocol.Method_READ_FRAGMENT,
		Message: &protocol.ReadFragmentRequest{
			DiskId:     key.diskID,
			FragmentId: key.fragmentID[:],
			FirstBlock: key.blocks.First,
			BlockCount: key.blocks.Count,
			ByteOffset: key.blocks.ByteOffset,
			ByteCount:  key.blocks.ByteCount,
		},
		Response: &response,
		IsBulk:   key.blocks.Count > maxInlineBlockCount,
	})
	if err != nil {
		return nil, nil, err
	}
	// Queued replies may outlive the entry, so its data must not be pooled.
	defer payload.Release()
	return response.ChecksumTable, slices.Clone(payload.GetBytes()), nil
}
