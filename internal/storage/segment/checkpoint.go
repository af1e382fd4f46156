package segment

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/base/invariants"
)

// A checkpoint is urgent at either limit; together they bound memory and recovery time.
const (
	checkpointEntryCount = 64 << 10
	checkpointBytes      = 4 << 30
	// Writes and deletes are refused while checkpoints lag this far behind.
	maxRecentEntryCount = 4 * checkpointEntryCount
)

const segmentRowSize = 20

// indexVersion 0 had no unconfirmed table.
const indexVersion = 1

// checkpointState is the index row that says what the other rows cover.
type checkpointState struct {
	Version int
	StoreID uint64
	Uptime  Uptime
	// CheckpointID is random for each checkpoint, or 0 if v0.1.0 wrote it.
	CheckpointID uint64
	// Position follows the last commit in the index.
	Position Position
	// LogNumber is the last delete log in the index.
	LogNumber uint32
	// IsRebuilding is set until the index has covered every segment once.
	IsRebuilding bool
	Progress     Progress
	// RetainsHoles is set if the file system cannot free single pages. It is constant while the store is open.
	RetainsHoles bool
	// Retained is indexed by segment ID. Only the maintainer changes it.
	Retained map[uint32]retainedSpace
	// UnreadablePages holds the pages that recovery could not read, and that may belong to fragments which the index
	// lacks. It is constant once the store is recovered.
	UnreadablePages []Position `json:",omitempty"`
}

// checkpoint is a consistent copy of the index's changes.
type checkpoint struct {
	previousID  uint64
	state       checkpointState
	entries     changeSet[entry]
	unconfirmed changeSet[Uptime]
	segments    map[uint32]segmentUsage
}

func (x *index) loadCheckpoint(storeID uint64) error {
	x.state = checkpointState{StoreID: storeID, IsRebuilding: true}
	err := x.getDatabase().scanTable(stateKeyPrefix, func(key, value []byte) (bool, error) {
		if json.Unmarshal(value, &x.state) != nil {
			return false, newRowError(key)
		}
		return false, nil
	})
	if err != nil {
		return err
	}
	if x.state.Version > indexVersion {
		return fmt.Errorf("the index has version %d, and this program supports versions up to %d",
			x.state.Version, indexVersion)
	}
	if x.state.StoreID != storeID {
		return fmt.Errorf("%w: it belongs to store %016x", ErrIndexCorrupt, x.state.StoreID)
	}
	return x.getDatabase().scanTable(segmentKeyPrefix, func(key, value []byte) (bool, error) {
		if len(key) != 5 || len(value) != segmentRowSize {
			return false, newRowError(key)
		}
		usage := segmentUsage{
			fragmentCount: byteOrder.Uint64(value), storedBytes: byteOrder.Uint64(value[8:]),
			endPage: byteOrder.Uint32(value[16:]),
		}
		x.segments[binary.BigEndian.Uint32(key[1:])] = usage
		x.total.fragmentCount += usage.fragmentCount
		x.total.storedBytes += usage.storedBytes
		return true, nil
	})
}

func (x *index) isCheckpointUrgentLocked() bool {
	changeCount := max(x.recent.countChanges(), x.recentUnconfirmed.countChanges())
	// A rebuild reads no data, so its bytes do not measure the work that a crash would repeat.
	return (changeCount >= checkpointEntryCount) || ((x.recentBytes >= checkpointBytes) && !x.state.IsRebuilding)
}

// getBacklog reports whether there is anything to checkpoint, whether that is urgent,
// and whether further changes must be refused.
func (x *index) getBacklog() (hasChanges, isUrgent, isFull bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.hasChanges, x.isCheckpointUrgentLocked(), x.recent.countChanges() >= maxRecentEntryCount
}

// beginCheckpoint freezes the changes. The previous checkpoint must have been written.
func (x *index) beginCheckpoint() checkpoint {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.state.Uptime = x.getUptime()
	if invariants.Enabled {
		x.assertCheckpointLocked()
	}
	frozen := checkpoint{
		state: x.state, entries: x.recent, unconfirmed: x.recentUnconfirmed, segments: map[uint32]segmentUsage{},
	}
	frozen.previousID = x.state.CheckpointID
	x.state.CheckpointID = rand.Uint64()
	frozen.state.CheckpointID = x.state.CheckpointID
	frozen.state.Retained = maps.Clone(x.state.Retained)
	frozen.state.UnreadablePages = slices.Clone(x.state.UnreadablePages)
	for segmentID := range x.changedSegments {
		frozen.segments[segmentID] = x.segments[segmentID]
		if x.segments[segmentID].fragmentCount == 0 {
			delete(x.segments, segmentID)
		}
	}
	clear(x.changedSegments)
	x.recentBytes = 0
	x.hasChanges = false
	x.frozen = x.recent
	x.recent = newChangeSet[entry]()
	x.frozenUnconfirmed = x.recentUnconfirmed
	x.recentUnconfirmed = newChangeSet[Uptime]()
	return frozen
}

// writeCheckpoint makes a checkpoint durable.
func (x *index) writeCheckpoint(frozen checkpoint) error {
	x.store.checkDirectory()
	var err error
	frozen.unconfirmed, err = x.omitRedundantDeletions(frozen.unconfirmed)
	if err == nil {
		err = x.store.commitCheckpoint(frozen)
	}
	if err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.frozen = changeSet[entry]{}
	x.frozenUnconfirmed = changeSet[Uptime]{}
	x.checkpointCount++
	return nil
}

// omitRedundantDeletions returns changes to the unconfirmed table without the deletions of rows that the database
// lacks. That is most of them, and every scan of the table would have to skip their tombstones.
func (x *index) omitRedundantDeletions(changes changeSet[Uptime]) (changeSet[Uptime], error) {
	needed := newChangeSet[Uptime]()
	needed.rows = changes.rows
	for id := range changes.deletedIDs {
		_, exists, err := readRow(x.getDatabase(), unconfirmedKeyPrefix, id, parseUptime)
		if err != nil {
			return changeSet[Uptime]{}, err
		}
		if exists {
			needed.deletedIDs[id] = struct{}{}
		}
	}
	return needed, nil
}

// addChanges adds the changes of the table with keyPrefix to batch.
func addChanges[Value rowValue](
	batch *pebble.Batch, keyPrefix byte, changes changeSet[Value], appendValue func([]byte, Value) []byte,
) error {
	var err error
	var encoded []byte
	for id, value := range changes.rows {
		key := encodeKey(keyPrefix, id)
		encoded = appendValue(encoded[:0], value)
		err = errors.Join(err, batch.Set(key[:], encoded, nil))
	}
	for id := range changes.deletedIDs {
		key := encodeKey(keyPrefix, id)
		err = errors.Join(err, batch.Delete(key[:], nil))
	}
	return err
}

func (c checkpoint) fillBatch(batch *pebble.Batch) error {
	value, err := json.Marshal(c.state)
	putRow := func(key []byte, isPresent bool) {
		if isPresent {
			err = errors.Join(err, batch.Set(key, value, nil))
		} else {
			err = errors.Join(err, batch.Delete(key, nil))
		}
	}
	putRow([]byte{stateKeyPrefix}, true)
	err = errors.Join(err, addChanges(batch, fragmentKeyPrefix, c.entries, appendEntry))
	err = errors.Join(err, addChanges(batch, unconfirmedKeyPrefix, c.unconfirmed, appendUptime))
	for segmentID, usage := range c.segments {
		value = byteOrder.AppendUint64(byteOrder.AppendUint64(value[:0], usage.fragmentCount), usage.storedBytes)
		value = byteOrder.AppendUint32(value, usage.endPage)
		putRow(binary.BigEndian.AppendUint32([]byte{segmentKeyPrefix}, segmentID), usage.fragmentCount > 0)
	}
	return err
}
