package shard

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"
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
	source pebble.Reader
	err    error
}

func (r *reader) recordError(err error) {
	if r.err == nil {
		r.err = err
	}
}

// getRow reports whether key exists, and decodes its value into value unless that is nil.
func (r *reader) getRow(key rowKey, value message) bool {
	encoded, closer, err := r.source.Get(key)
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			r.recordError(err)
		}
		return false
	}
	defer closer.Close()
	return value == nil || r.decodeRow(key, encoded, value)
}

func (r *reader) decodeRow(key, encoded []byte, value message) bool {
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
			if r.recordError(err); err != nil || !yield(iterator.Key(), value) {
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

// writer reads and writes through an indexed batch.
type writer struct {
	reader
	batch *pebble.Batch
}

func (w *writer) setRow(key rowKey, value message) {
	operation := w.batch.SetDeferred(len(key), value.SizeVT())
	copy(operation.Key, key)
	_, err := value.MarshalToSizedBufferVT(operation.Value)
	w.recordError(err)
	w.recordError(operation.Finish())
}

func (w *writer) setBytes(key rowKey, value []byte) { w.recordError(w.batch.Set(key, value, nil)) }

func (w *writer) deleteRow(key rowKey) { w.recordError(w.batch.Delete(key, nil)) }

// deleteRange deletes the rows in [start, end).
func (w *writer) deleteRange(start, end rowKey) {
	var keys []rowKey
	for key := range w.scanRange(start, end) {
		if len(keys) == maxPointDeletes {
			w.recordError(w.batch.DeleteRange(start, end, nil))
			return
		}
		keys = append(keys, slices.Clone(key))
	}
	for _, key := range keys {
		w.deleteRow(key)
	}
}

// runQuery runs query on source and gives a read error precedence over its result.
func runQuery[Result any](s *Shard, source pebble.Reader, query func(*reader) (Result, error)) (Result, error) {
	r := reader{keyspace: s.keyspace, source: source}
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
	return runQuery(s, snapshot, query)
}
