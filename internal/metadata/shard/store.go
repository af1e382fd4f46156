package shard

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/base/invariants"
)

// maxPointDeletes is the number of rows above which one range tombstone is
// cheaper than point tombstones. Every range tombstone slows all reads of its memtable.
const maxPointDeletes = 256

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// reader reads a shard's rows. A failed read looks like an absent row and sets
// err, so no result is valid until err has been checked.
type reader struct {
	keyspace
	// source is nil if only the cache may be read.
	source pebble.Reader
	// cache is nil if source is a snapshot.
	cache         *rowCache
	cursors       []*rowCursor
	isTransaction bool
	err           error
}

var errNotCached = errors.New("the row is not cached")

func (r *reader) recordError(err error) {
	if r.err == nil {
		r.err = err
	}
}

// getRow reports whether key exists, and decodes its value into value unless that is nil.
func (r *reader) getRow(key rowKey, value message) bool {
	cursor := r.findCursor(key)
	if cursor != nil {
		return r.getCursorRow(cursor, key, value)
	}
	if r.cache != nil && isCachedTable(r.getTable(key)) {
		return r.getCachedRow(key, value)
	}
	return r.readRow(key, value, func([]byte, bool) {})
}

// readRow is getRow without the cache. Unless the read fails, it passes the encoded row to observe.
func (r *reader) readRow(key rowKey, value message, observe func(encoded []byte, exists bool)) bool {
	encoded, closer, err := r.source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		observe(nil, false)
		return false
	} else if err != nil {
		r.recordError(err)
		return false
	}
	// Get returns an empty value if it cannot read a replaced one, which only a snapshot sees. Close has the error.
	defer func() { r.recordError(closer.Close()) }()
	observe(encoded, true)
	return r.decodeRow(key, encoded, value)
}

func (r *reader) decodeRow(key, encoded []byte, value message) bool {
	if value == nil {
		return true
	}
	err := value.UnmarshalVT(encoded)
	if err != nil {
		r.recordError(fmt.Errorf("decode row %x: %w", key, err))
	}
	return err == nil
}

// openIterator returns nil if [start, end) is empty by its bounds, or on an error.
func (r *reader) openIterator(start, end rowKey) *pebble.Iterator {
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	r.recordError(err)
	return iterator
}

// scanRange yields the rows in [start, end) as they were when the scan began.
// Each key and value is valid during its iteration only.
func (r *reader) scanRange(start, end rowKey) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		iterator := r.openIterator(start, end)
		if iterator == nil {
			return
		}
		defer func() { r.recordError(iterator.Close()) }()
		// NextPrefix seeks past the shadowed values of a hot key; Next would visit each.
		for isValid := iterator.First(); isValid; isValid = iterator.NextPrefix() {
			value, err := iterator.ValueAndErr()
			r.recordError(err)
			if err != nil || !yield(iterator.Key(), value) {
				return
			}
		}
	}
}

func (r *reader) scanPrefix(prefix rowKey) iter.Seq2[[]byte, []byte] {
	return r.scanRange(prefix, prefix.computeEnd())
}

// findLastKey returns the highest key in [start, end), or nil.
func (r *reader) findLastKey(start, end rowKey) []byte {
	iterator := r.openIterator(start, end)
	if iterator == nil {
		return nil
	}
	defer func() { r.recordError(iterator.Close()) }()
	if !iterator.Last() {
		return nil
	}
	return slices.Clone(iterator.Key())
}

func (t *transaction) setRow(key rowKey, value message) {
	operation := t.batch.SetDeferred(len(key), value.SizeVT())
	copy(operation.Key, key)
	_, err := value.MarshalToSizedBufferVT(operation.Value)
	t.recordError(err)
	t.updateCaches(key, operation.Value, true)
	t.recordError(operation.Finish())
}

func (t *transaction) setBytes(key rowKey, value []byte) {
	t.updateCaches(key, value, true)
	t.recordError(t.batch.Set(key, value, nil))
}

func (t *transaction) deleteRow(key rowKey) {
	t.updateCaches(key, nil, false)
	t.recordError(t.batch.Delete(key, nil))
}

// updateCaches is called for every write of a single row.
func (t *transaction) updateCaches(key rowKey, value []byte, exists bool) {
	if invariants.Enabled && exists {
		t.newChecker().checkWrite(key, value)
	} else if invariants.Enabled {
		t.newChecker().checkRowDeletion(key)
	}
	t.excludeFromCursors(key)
	table := t.getTable(key)
	if (table == tableAttempts) || (table == tablePackLocations) {
		clear(t.releasedPacks)
	}
	if isCachedTable(table) {
		t.cache.getSlot(key).Store(t.describeWrite(key, value, exists))
	} else {
		queue := slices.Index(queueTables[:], table)
		if queue >= 0 && exists {
			t.queueHeads[queue].addRow(t.trimTable(key))
		}
	}
}

// describeWrite returns the content of a written row's slot. The rows of a large batch would only evict each other,
// so they share one value, which caches none of them.
func (t *transaction) describeWrite(key rowKey, value []byte, exists bool) *cachedRow {
	if (len(t.cursors) == 0) || (t.getTable(key) != tableVersions) {
		return newCachedRow(t.index, key, value, exists)
	}
	if t.uncachedWrite == nil {
		t.uncachedWrite = &cachedRow{writeIndex: t.index}
	}
	return t.uncachedWrite
}

// deleteRange deletes the rows in [start, end), which must not be in a cached table.
func (t *transaction) deleteRange(start, end rowKey) {
	var keys []rowKey
	for key := range t.scanRange(start, end) {
		if len(keys) == maxPointDeletes {
			t.recordError(t.batch.DeleteRange(start, end, nil))
			return
		}
		keys = append(keys, slices.Clone(key))
	}
	for _, key := range keys {
		t.deleteRow(key)
	}
}

// runQuery runs query on the cache and db. Each read sees at least the published state.
func runQuery[Result any](s *Shard, db *pebble.DB, query func(*reader) (Result, error)) (Result, error) {
	return runQueryOn(s, reader{keyspace: s.keyPrefix, source: db, cache: s.rows.Load()}, query)
}

// runQueryOn gives a read error precedence over the result of query.
func runQueryOn[Result any](s *Shard, r reader, query func(*reader) (Result, error)) (Result, error) {
	result, err := query(&r)
	if r.err != nil {
		var zero Result
		return zero, fmt.Errorf("read shard %d: %w", s.id, r.err)
	}
	return result, err
}

// runSnapshotQuery is runQuery for a query whose reads must all see one state.
func runSnapshotQuery[Result any](s *Shard, db *pebble.DB, query func(*reader) (Result, error)) (Result, error) {
	snapshot := db.NewSnapshot()
	defer snapshot.Close()
	return runQueryOn(s, reader{keyspace: s.keyPrefix, source: snapshot}, query)
}
