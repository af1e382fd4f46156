package shard

import (
	"bytes"
	"math"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// MaxCachedRowBytes bounds the key and the value of a cached row together.
const MaxCachedRowBytes = 2048

// rowCache is a direct-mapped cache of the tables of isCachedTable, absent rows included.
//
// Invariant: a cached row equals that row after the last Apply. Every write
// replaces its key's slot. A query fills a slot only if the slot's last write
// was published before the query read the database, and only by compare-and-swap,
// so no write to the slot is missing from what it read. Only Load and Publish start a new
// cache, since every write is then in the database.
type rowCache struct {
	// slots is empty if the cache is disabled. Such a cache may replace another at any time.
	slots []atomic.Pointer[cachedRow]
	// publishedIndex is the log index up to which entries are readable in the database.
	publishedIndex atomic.Uint64
	// removals belongs to the transactions.
	removals removalFilter
}

// cachedRow is immutable.
type cachedRow struct {
	// writeIndex is the log index of the last write to any key of the slot.
	writeIndex uint64
	// keyAndValue is empty if that write was too large to be cached, or part of a large batch.
	keyAndValue []byte
	keyBytes    uint16
	exists      bool
}

// isCachedTable lists tables whose rows are never deleted by range.
func isCachedTable(table table) bool {
	return (table == tableVersions) || (table == tableAttempts) || (table == tablePackLocations)
}

// newRowCache takes the shard's State.removal_end_period.
func newRowCache(slotCount int, removalEndPeriod uint64) *rowCache {
	return &rowCache{
		slots: make([]atomic.Pointer[cachedRow], slotCount), removals: newRemovalFilter(removalEndPeriod, slotCount),
	}
}

func newDisabledRowCache() *rowCache { return newRowCache(0, math.MaxUint64) }

// SetCachedRowCount changes Options.CachedRowCount, from any goroutine. A different rowCount empties the cache at the
// next Publish or, if it is 0, at once.
func (s *Shard) SetCachedRowCount(rowCount int) {
	s.cachedRowCount.Store(int64(rowCount))
	if (rowCount == 0) && (len(s.rows.Load().slots) > 0) {
		s.rows.Store(newDisabledRowCache())
	}
}

// publishCachedRows requires that the database has every applied entry.
func (s *Shard) publishCachedRows() {
	cache := s.rows.Load()
	slotCount := int(s.cachedRowCount.Load())
	if (slotCount > 0) && (slotCount != len(cache.slots)) {
		cache = newRowCache(slotCount, s.state.RemovalEndPeriod)
		s.rows.Store(cache)
	}
	cache.publishedIndex.Store(s.appliedIndex)
}

func (c *rowCache) getSlot(key rowKey) *atomic.Pointer[cachedRow] {
	if len(c.slots) == 0 {
		return &atomic.Pointer[cachedRow]{}
	}
	return &c.slots[xxh3.Hash(key)%uint64(len(c.slots))]
}

func (c *rowCache) isPublished(cached *cachedRow) bool {
	return cached.getWriteIndex() <= c.publishedIndex.Load()
}

func newCachedRow(writeIndex uint64, key, value []byte, exists bool) *cachedRow {
	if len(key)+len(value) > MaxCachedRowBytes {
		return &cachedRow{writeIndex: writeIndex}
	}
	return &cachedRow{
		writeIndex: writeIndex, keyAndValue: slices.Concat(key, value), keyBytes: uint16(len(key)), exists: exists,
	}
}

func (c *cachedRow) getWriteIndex() uint64 {
	if c == nil {
		return 0
	}
	return c.writeIndex
}

func (c *cachedRow) hasKey(key rowKey) bool {
	return c != nil && bytes.Equal(c.keyAndValue[:c.keyBytes], key)
}

// newCacheReader returns a reader that fails with errNotCached instead of reading the database.
func (s *Shard) newCacheReader() reader { return reader{keyspace: s.keyPrefix, cache: s.rows.Load()} }

// getCachedRow is getRow for a cached table. Only a transaction sees unpublished rows.
func (r *reader) getCachedRow(key rowKey, value message) bool {
	slot := r.cache.getSlot(key)
	cached := slot.Load()
	isPublished := r.cache.isPublished(cached)
	switch {
	case cached.hasKey(key) && (isPublished || r.isTransaction):
		return cached.exists && r.decodeRow(key, cached.keyAndValue[cached.keyBytes:], value)
	case r.source == nil:
		r.recordError(errNotCached)
		return false
	}
	return r.readRow(key, value, func(encoded []byte, exists bool) {
		// A transaction usually overwrites the row next, and a verdict is asked for only a few times.
		if isPublished && !r.isTransaction && r.getTable(key) == tableVersions {
			slot.CompareAndSwap(cached, newCachedRow(cached.getWriteIndex(), key, encoded, exists))
		}
	})
}
