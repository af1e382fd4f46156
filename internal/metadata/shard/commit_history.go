package shard

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// From Revision5, tableCommits holds a history of each bucket for each KeyClass: one row for each log entry that
// committed such keys. A watcher reads it from its position on, so it reads only what it has missed.
//
// Invariant: each current version from max(State.first_history_index, CommitHistory.first_index) on is in a row.

const (
	// maxGenerationBytes bounds a generation of a history. The previous generation is deleted when the next begins.
	maxGenerationBytes = 1 << 20
	// commitRowOverheadBytes is charged for the key of a row.
	commitRowOverheadBytes = 32
)

// KeyClass selects the keys of a history. Its values are part of the disk format.
type KeyClass byte

// The values of KeyClass.
const (
	AllKeys KeyClass = iota
	// ManifestKeys are those that end with manifestSuffix.
	ManifestKeys
	keyClassCount
)

// commitRow builds the value of an entry's row. Each key is the length that it shares with the previous one,
// the length of its remainder, both as varints, and that remainder.
type commitRow struct {
	encoded []byte
	lastKey string
}

func (c *commitRow) addKey(key string) (addedBytes int) {
	sharedBytes := 0
	for (sharedBytes < min(len(key), len(c.lastKey))) && (key[sharedBytes] == c.lastKey[sharedBytes]) {
		sharedBytes++
	}
	previousBytes := len(c.encoded)
	c.encoded = binary.AppendUvarint(c.encoded, uint64(sharedBytes))
	c.encoded = binary.AppendUvarint(c.encoded, uint64(len(key)-sharedBytes))
	c.encoded = append(c.encoded, key[sharedBytes:]...)
	c.lastKey = key
	return len(c.encoded) - previousBytes
}

// decodeCommitRow passes each key to visit, which must not retain it.
func decodeCommitRow(encoded []byte, visit func(key []byte)) (isValid bool) {
	var key []byte
	for len(encoded) > 0 {
		sharedBytes, firstSize := binary.Uvarint(encoded)
		if (firstSize <= 0) || (sharedBytes > uint64(len(key))) {
			return false
		}
		remainingBytes, secondSize := binary.Uvarint(encoded[firstSize:])
		if (secondSize <= 0) || (remainingBytes > uint64(len(encoded)-firstSize-secondSize)) {
			return false
		}
		encoded = encoded[firstSize+secondSize:]
		key = append(key[:sharedBytes], encoded[:remainingBytes]...)
		encoded = encoded[remainingBytes:]
		visit(key)
	}
	return true
}

func (p keyspace) makeCommitKey(bucketID protocol.BucketID, class KeyClass, index uint64) rowKey {
	return p.makeKey(tableCommits).addBucketID(bucketID).addByte(byte(class)).addUint64(index)
}

// beginCommitHistories precedes an increase of the shard's revision to that of the command.
func (t *transaction) beginCommitHistories() {
	reachesRevision5 := (t.getRevision() < protocol.Revision5) && (t.command.Revision >= protocol.Revision5)
	if reachesRevision5 && (t.stats.ObjectCount > 0) {
		t.state.FirstHistoryIndex = t.index
	}
}

// updateCommitHistories follows a commit or a removal of the command's key, and the update of the counters in bucket.
// The caller saves bucket.
func (t *transaction) updateCommitHistories(bucket *row.Bucket, isCommit bool) {
	switch {
	case t.getRevision() < protocol.Revision5:
	case isCommit:
		t.recordCommit(bucket, AllKeys)
		if SelectKeyClass(t.command.Key) == ManifestKeys {
			t.recordCommit(bucket, ManifestKeys)
		}
	case bucket.ObjectCount == 0:
		// Without a current version, an empty history is complete.
		for class, history := range bucket.CommitHistories {
			t.deleteCommitRows(KeyClass(class), history.PreviousStartIndex, history.LastIndex+1)
		}
		bucket.CommitHistories = nil
	}
}

func (t *transaction) recordCommit(bucket *row.Bucket, class KeyClass) {
	if len(bucket.CommitHistories) == int(class) {
		history := &row.CommitHistory{PreviousStartIndex: t.index, StartIndex: t.index}
		bucket.CommitHistories = append(bucket.CommitHistories, history)
	}
	history := bucket.CommitHistories[class]
	if history.LastIndex != t.index {
		if history.GenerationBytes >= maxGenerationBytes {
			t.beginGeneration(class, history)
		}
		history.LastIndex = t.index
		history.GenerationBytes += commitRowOverheadBytes
	}
	history.GenerationBytes += uint64(t.commitRows[class].addKey(t.command.Key))
}

func (t *transaction) beginGeneration(class KeyClass, history *row.CommitHistory) {
	if history.PreviousStartIndex < history.StartIndex {
		t.deleteCommitRows(class, history.PreviousStartIndex, history.StartIndex)
		history.FirstIndex = history.StartIndex
	}
	history.PreviousStartIndex = history.StartIndex
	history.StartIndex = t.index
	history.GenerationBytes = 0
}

func (t *transaction) deleteCommitRows(class KeyClass, firstIndex, endIndex uint64) {
	bucketID := t.command.BucketId
	t.deleteRange(t.makeCommitKey(bucketID, class, firstIndex), t.makeCommitKey(bucketID, class, endIndex))
}

// flushCommitRows runs after each command, so that a batch writes one row.
func (t *transaction) flushCommitRows() {
	for class := range keyClassCount {
		encoded := t.commitRows[class].encoded
		if len(encoded) > 0 {
			t.setBytes(t.makeCommitKey(t.command.BucketId, class, t.index), encoded)
		}
	}
}

// HistoryBounds describes a history in a state that includes all entries published before it was read.
type HistoryBounds struct {
	// The history has every current version from FirstIndex on. It has none from EndIndex on.
	FirstIndex, EndIndex uint64
	// firstRowIndex lets a read skip the tombstones of earlier rows.
	firstRowIndex uint64
}

// ReadHistoryBounds returns the bounds of a bucket's history. Below Revision5, FirstIndex exceeds every index.
func (s *Shard) ReadHistoryBounds(db *pebble.DB, bucketID protocol.BucketID, class KeyClass) (HistoryBounds, error) {
	return runQuery(s, db, func(r *reader) (HistoryBounds, error) {
		return s.readHistoryBounds(r, bucketID, class)
	})
}

func (s *Shard) readHistoryBounds(r *reader, bucketID protocol.BucketID, class KeyClass) (HistoryBounds, error) {
	stats := s.GetStats()
	if stats.Revision < protocol.Revision5 {
		return HistoryBounds{FirstIndex: math.MaxUint64}, nil
	}
	bounds := HistoryBounds{FirstIndex: stats.firstHistoryIndex}
	bucket := &row.Bucket{}
	r.getRow(r.makeKey(tableBuckets).addBucketID(bucketID), bucket)
	if int(class) < len(bucket.CommitHistories) {
		history := bucket.CommitHistories[class]
		bounds.FirstIndex = max(bounds.FirstIndex, history.FirstIndex)
		bounds.EndIndex = history.LastIndex + 1
		bounds.firstRowIndex = history.PreviousStartIndex
	}
	_, err := s.checkQueriedBucket(bucketID)
	return bounds, err
}

// HistoryQuery selects the commits of a bucket with a version in [FirstIndex, EndIndex), and receives them in order.
type HistoryQuery struct {
	BucketID             protocol.BucketID
	Class                KeyClass
	FirstIndex, EndIndex uint64
	// BeginEntry precedes the keys of each entry. The query ends before that entry unless it returns true.
	BeginEntry func() bool
	// MatchesKey is called for each committed key, which it must not retain.
	MatchesKey func(key []byte) bool
	// AddVersion receives each matching commit whose version is current.
	AddVersion func(key string, object *protocol.Object)
}

// ReadHistory runs query on one state of the shard, which must have published the entries below query.EndIndex.
// It returns the index up to which it has read. That is query.FirstIndex if the history no longer begins by then.
func (s *Shard) ReadHistory(db *pebble.DB, query HistoryQuery) (nextIndex uint64, _ error) {
	return runSnapshotQuery(s, db, func(r *reader) (uint64, error) {
		bounds, err := s.readHistoryBounds(r, query.BucketID, query.Class)
		if (err != nil) || (query.FirstIndex < bounds.FirstIndex) {
			return query.FirstIndex, err
		}
		start := r.makeCommitKey(query.BucketID, query.Class, max(query.FirstIndex, bounds.firstRowIndex))
		end := r.makeCommitKey(query.BucketID, query.Class, min(query.EndIndex, bounds.EndIndex))
		for position, value := range r.scanRange(start, end) {
			index := binary.BigEndian.Uint64(position[len(position)-8:])
			if !query.BeginEntry() {
				return index, nil
			}
			isValid := decodeCommitRow(value, func(key []byte) {
				if !query.MatchesKey(key) {
					return
				}
				object := r.getVersion(query.BucketID, string(key)).GetObject()
				if object.GetVersion() == index {
					query.AddVersion(string(key), object)
				}
			})
			if !isValid {
				return 0, fmt.Errorf("decode row %x of shard %d: a key exceeds its value", position, s.id)
			}
		}
		return query.EndIndex, nil
	})
}
