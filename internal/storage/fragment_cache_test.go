package storage

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/stripe/erasure"
	"github.com/curlew-genomics/cpstore/internal/stripe/stripeio"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// hotObject is one 2+1 stripe in a cluster of 18 storage servers.
type hotObject struct {
	t               *testing.T
	router          *routing.Router
	stripe          *protocol.Stripe
	data            []byte
	holders, others []*testNode
}

func (c *testCluster) stageHotObject() *hotObject {
	var nodes []*testNode
	for index := range 18 {
		nodes = append(nodes, c.startNode(fmt.Sprint("storage-", index+1), 1))
	}
	c.network.SetDefaultDelay(time.Millisecond / 2)
	h := &hotObject{t: c.t, router: c.newRouter("client"), data: testutil.GenerateBytes(64 << 10)}
	c.t.Cleanup(h.router.Close)
	_, err := h.router.Refresh(c.t.Context())
	require.NoError(c.t, err)
	attemptID := protocol.NewAttemptID(testBucketID, 0, time.Now())
	h.stripe, err = stripeio.New(h.router).Stage(c.t.Context(), attemptID, h.data)
	require.NoError(c.t, err)
	for index, node := range nodes {
		if slices.Contains(h.stripe.DiskIds, protocol.DiskID(index+1)) {
			h.holders = append(h.holders, node)
		} else {
			h.others = append(h.others, node)
		}
	}
	return h
}

// runReads verifies 5,000 reads per second from clientCount new clients, and returns the highest latency.
func (h *hotObject) runReads(readCount, clientCount int) time.Duration {
	transfers := make([]*stripeio.Transfer, clientCount)
	for index := range transfers {
		transfers[index] = stripeio.New(h.router)
	}
	extent := erasure.PlanExtent(h.stripe, 0, len(h.data), 1<<20)
	latencies := make([]time.Duration, readCount)
	var group sync.WaitGroup
	for index := range readCount {
		group.Go(func() {
			startedAt := time.Now()
			pieces, err := transfers[index%clientCount].ReadExtent(h.t.Context(), h.stripe, extent)
			latencies[index] = time.Since(startedAt)
			if assert.NoError(h.t, err) {
				assert.True(h.t, bytes.Equal(h.data, slices.Concat(pieces[0].Bytes, pieces[1].Bytes)))
			}
			stripeio.ReleaseAll(pieces)
		})
		time.Sleep(time.Second / 5000)
	}
	group.Wait()
	return slices.Max(latencies)
}

func TestHotObjectIsSpreadOverTheCluster(t *testing.T) {
	const readCount = 4000
	// Without caches each holder would send a third of the bytes.
	for clientCount, maxShare := range map[int]float64{20: 0.12, readCount: 0.2} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			h := c.stageHotObject()
			h.runReads(readCount, clientCount)
			var shares []float64
			for _, node := range slices.Concat(h.holders, h.others) {
				shares = append(
					shares, float64(c.network.Host(node.name).GetSentBytes())/float64(readCount*len(h.data)),
				)
				require.LessOrEqual(t, node.getMetric("cache_fills_total"), 1.0)
			}
			t.Logf("%d clients: the busiest server sent %.3f of the bytes", clientCount, slices.Max(shares))
			require.Less(t, slices.Max(shares), maxShare)
			require.Positive(t, slices.Min(shares))
		})
	}
}

func TestFailingCachesOnlyDelayReads(t *testing.T) {
	faults := map[string]func(n *testNode){
		"crashed": (*testNode).crash,
		"paused":  func(n *testNode) { n.cluster.network.Stall(n.name) },
		"corrupt": func(n *testNode) {
			n.replaceCacheEntries(func(entry *cacheEntry) { entry.data = make([]byte, len(entry.data)) })
		},
		"not found": func(n *testNode) {
			err := protocol.Errorf(protocol.Code_NOT_FOUND, "injected")
			n.replaceCacheEntries(func(entry *cacheEntry) { entry.err = err })
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testCluster) {
				h := c.stageHotObject()
				// Only k fragments remain, so each one that a cache fails must be requested again from its disk.
				h.holders[0].crash()
				h.runReads(600, 4)
				for _, node := range h.others {
					injectFault(node)
				}
				require.Less(t, h.runReads(300, 4), time.Second)
				time.Sleep(time.Second)
				c.inspect(func() { assert.Empty(t, c.reportedIDs) })
			})
		})
	}
}

func (n *testNode) replaceCacheEntries(modify func(*cacheEntry)) {
	cache := n.server.cache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for key, entry := range cache.entries {
		copied := *entry
		modify(&copied)
		cache.entries[key] = &copied
	}
}

func (f testFragment) newCachedRead(blockCount uint32) rpc.Request {
	request := f.newRead()
	message := request.Message.(*protocol.ReadFragmentRequest)
	message.UseCache = true
	message.BlockCount = blockCount
	return request
}

func TestCacheChecksGrantsAndExpires(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		holder := c.startNode("holder", 1)
		other := c.startNode("other", 1)
		stored := holder.write(1, 0, 100)
		data, err := other.call("reader", stored.newCachedRead(1))
		require.NoError(t, err)
		require.Equal(t, stored.data, data)
		other.requireCode(protocol.Code_PERMISSION_DENIED, "writer", stored.newCachedRead(1))
		other.requireCode(protocol.Code_INVALID_ARGUMENT, "reader", stored.newCachedRead(0))
		oversizedRead := stored.newCachedRead(stripeio.MaxCachedBlockCount + 1)
		other.requireCode(protocol.Code_INVALID_ARGUMENT, "reader", oversizedRead)
		other.requireCode(protocol.Code_UNAVAILABLE, "reader", newTestFragment(99, 0, 1).newCachedRead(1))

		_, err = holder.call(protocol.NodeKeyID, stored.newDelete())
		require.NoError(t, err)
		time.Sleep(cacheEntryLifetime)
		other.requireCode(protocol.Code_UNAVAILABLE, "reader", stored.newCachedRead(1))
	})
}

func TestCacheMemoryIsBounded(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		const maxEntryCount = cacheCapacityBlocks / stripeio.MaxCachedBlockCount
		c.startNode("holder", 1)
		other := c.startNode("other", 1)
		newRead := func() rpc.Request { return newTestFragment(1, 0, 1).newCachedRead(stripeio.MaxCachedBlockCount) }
		c.network.Stall("holder")
		for range maxEntryCount {
			other.pools["reader"].Send(other.name, newRead())
		}
		other.requireCode(protocol.Code_OVERLOADED, "reader", newRead())

		c.network.Resume("holder")
		time.Sleep(cacheFillTimeout)
		for range 2 * maxEntryCount {
			other.requireCode(protocol.Code_UNAVAILABLE, "reader", newRead())
		}
		entryCount := 0
		other.replaceCacheEntries(func(*cacheEntry) { entryCount++ })
		require.Equal(t, maxEntryCount, entryCount)
	})
}
