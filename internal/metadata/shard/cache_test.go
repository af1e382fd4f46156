package shard

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (r *replica) lookUpCachedVersion(key string) uint64 {
	response, err := r.shard.LookupCached(&protocol.LookupRequest{BucketId: testBucketID, Key: key})
	require.NoError(r.t, err)
	return response.GetObject().GetVersion()
}

func TestQueriesSeeNoUnpublishedRow(t *testing.T) {
	r := newReplica(t)
	_, firstVersion := r.putObject("key")
	require.Equal(t, firstVersion, r.lookUpCachedVersion("key"))

	put := r.newPut("key")
	batch := r.db.NewIndexedBatch()
	defer batch.Close()
	_, err := r.shard.Apply(batch, firstVersion+1, r.encodeCommand(put))
	require.NoError(t, err)
	require.Zero(t, r.lookUpCachedVersion("key"))
	require.Equal(t, firstVersion, r.lookUpRange("key", 0, 0).Object.Version)
	r.requireVerdict(verdictPending, put.GetCommit().Stripe)

	require.NoError(t, batch.Commit(pebble.NoSync))
	r.shard.Publish()
	require.Equal(t, firstVersion+1, r.lookUpCachedVersion("key"))
}

func TestLoadDiscardsCachedRows(t *testing.T) {
	r := newReplica(t)
	r.putObject("key")
	require.NoError(t, r.db.Delete(r.shard.keyPrefix.makeVersionKey(testBucketID, "key"), pebble.NoSync))
	require.NoError(t, r.shard.Load(r.db))
	require.Nil(t, r.lookUpRange("key", 0, 0))
}

func TestLargeRowInvalidatesCachedRow(t *testing.T) {
	r := newReplica(t)
	r.putObject("key")
	commit := &protocol.Commit{
		Write: r.newWrite(), Object: &protocol.Object{Size: MaxCachedRowBytes},
		InlineData: make([]byte, MaxCachedRowBytes),
	}
	version := r.requireOutcome(kindCommitted, newCommand("key", commit)).Version
	require.Equal(t, version, r.lookUpRange("key", 0, 0).Object.Version)
}

func TestResizedCacheHasNoStaleRow(t *testing.T) {
	r := newReplica(t)
	r.putObject("resized")
	r.shard.SetCachedRowCount(0)
	require.Zero(t, r.lookUpCachedVersion("resized"))
	r.putObject("resized")
	require.Zero(t, r.lookUpCachedVersion("resized"))

	// The new cache starts after this put, which is not in the database until then.
	r.shard.SetCachedRowCount(1024)
	_, version := r.putObject("resized")
	require.Len(t, r.shard.rows.Load().slots, 1024)
	require.Equal(t, version, r.lookUpRange("resized", 0, 0).Object.Version)
	require.Equal(t, version, r.lookUpCachedVersion("resized"))
}

func TestRemovalIsFoundWithAnyCache(t *testing.T) {
	for _, rowCounts := range [][2]int{{16, 16}, {16, 32}, {16, 0}, {0, 16}, {0, 0}} {
		r := newReplica(t)
		r.putObject("key")
		createdUnixMs := r.nowUnixMs
		r.shard.SetCachedRowCount(rowCounts[0])
		r.requireOutcome(kindCommitted, r.newDelete("key"))
		r.shard.SetCachedRowCount(rowCounts[1])
		r.advanceTime(1000)
		r.putObject("key")
		require.Equal(t, createdUnixMs, r.lookUpAsReader("key").FirstVersionUnixMs, "rowCounts %v", rowCounts)
	}
}

// With two slots, lookups keep filling slots that concurrent writes replace.
func TestConcurrentLookupsCacheNoStaleRow(t *testing.T) { runConcurrentLookups(t, func(*Shard) {}) }

func TestConcurrentResizesCacheNoStaleRow(t *testing.T) {
	runConcurrentLookups(t, func(s *Shard) {
		if rand.N(64) == 0 {
			s.SetCachedRowCount(rand.N(4))
		}
	})
}

// runConcurrentLookups calls beforeLookup on the goroutines of the readers.
func runConcurrentLookups(t *testing.T, beforeLookup func(*Shard)) {
	r := newIdleReplica(t)
	r.cachedRowCount = 2
	r.reload()
	var publishedVersions [4]atomic.Uint64
	var isFinished atomic.Bool
	var readers sync.WaitGroup
	for keyIndex := range publishedVersions {
		readers.Go(func() {
			for !isFinished.Load() {
				beforeLookup(r.shard)
				minVersion := publishedVersions[keyIndex].Load()
				response, _ := r.shard.Lookup(r.db, &protocol.LookupRequest{
					BucketId: testBucketID, Key: fmt.Sprint(keyIndex),
				})
				if !assert.GreaterOrEqual(t, response.GetObject().GetVersion(), minVersion) {
					return
				}
			}
		})
	}
	defer readers.Wait()
	defer isFinished.Store(true)
	for index := range 10_000 {
		keyIndex := index % len(publishedVersions)
		outcome := r.requireOutcome(kindCommitted, r.newPut(fmt.Sprint(keyIndex)))
		require.Equal(t, publishedVersions[keyIndex].Swap(outcome.Version), outcome.PreviousVersion)
	}
}
