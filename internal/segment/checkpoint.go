package segment

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/invariants"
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
}

// checkpoint is a consistent copy of the index's changes.
type checkpoint struct {
	state       checkpointState
	entries     entryMap
	unconfirmed uptimeMap
	segments    map[uint32]segmentUsage
}

func (x *index) loadCheckpoint(storeID uint64) error {
	x.state = checkpointState{StoreID: storeID, IsRebuilding: true}
	err := x.database.scan([]byte{stateKeyPrefix}, []byte{stateKeyPrefix + 1}, func(key, value []byte) (bool, error) {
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
	return x.database.scan([]byte{segmentKeyPrefix}, []byte{segmentKeyPrefix + 1}, func(key, value []byte) (bool, error) {
		if len(key) != 5 || len(value) != segmentRowSize {
			return false, newRowError(key)
		}
		usage := segmentUsage{fragmentCount: byteOrder.Uint64(value), storedBytes: byteOrder.Uint64(value[8:]), endPage: byteOrder.Uint32(value[16:])}
		x.segments[binary.BigEndian.Uint32(key[1:])] = usage
		x.total.fragmentCount += usage.fragmentCount
		x.total.storedBytes += usage.storedBytes
		return true, nil
	})
}

func (x *index) isCheckpointUrgentLocked() bool {
	return max(len(x.recent), len(x.recentUnconfirmed)) >= checkpointEntryCount || x.recentBytes >= checkpointBytes
}

// getBacklog reports whether there is anything to checkpoint, whether that is urgent,
// and whether further changes must be refused.
func (x *index) getBacklog() (hasChanges, isUrgent, isFull bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.hasChanges, x.isCheckpointUrgentLocked(), len(x.recent) >= maxRecentEntryCount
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
	frozen.state.Retained = maps.Clone(x.state.Retained)
	for segmentID := range x.changedSegments {
		frozen.segments[segmentID] = x.segments[segmentID]
		if x.segments[segmentID].fragmentCount == 0 {
			delete(x.segments, segmentID)
		}
	}
	clear(x.changedSegments)
	x.frozen, x.recent, x.recentBytes, x.hasChanges = x.recent, entryMap{}, 0, false
	x.frozenUnconfirmed = x.recentUnconfirmed
	x.recentUnconfirmed = uptimeMap{}
	return frozen
}

// writeCheckpoint makes a checkpoint durable.
func (x *index) writeCheckpoint(frozen checkpoint) error {
	var err error
	frozen.unconfirmed, err = x.omitRedundantDeletions(frozen.unconfirmed)
	if err != nil {
		return err
	}
	err = x.database.commit(frozen.fillBatch)
	if err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.frozen = nil
	x.frozenUnconfirmed = nil
	x.checkpointCount++
	return nil
}

// omitRedundantDeletions returns changes to the unconfirmed table without the deletions of rows that the database
// lacks. That is most of them, and every scan of the table would have to skip their tombstones.
func (x *index) omitRedundantDeletions(changes uptimeMap) (uptimeMap, error) {
	needed := uptimeMap{}
	for id, since := range changes {
		isNeeded := since.isPresent()
		if !isNeeded {
			var err error
			_, isNeeded, err = readRow(x.database, unconfirmedKeyPrefix, id, parseUptime)
			if err != nil {
				return nil, err
			}
		}
		if isNeeded {
			needed[id] = since
		}
	}
	return needed, nil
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
	for id, changed := range c.entries {
		key := encodeKey(fragmentKeyPrefix, id)
		value = appendEntry(value[:0], changed)
		putRow(key[:], changed.isPresent())
	}
	for id, since := range c.unconfirmed {
		key := encodeKey(unconfirmedKeyPrefix, id)
		value = byteOrder.AppendUint64(value[:0], uint64(since))
		putRow(key[:], since.isPresent())
	}
	for segmentID, usage := range c.segments {
		value = byteOrder.AppendUint64(byteOrder.AppendUint64(value[:0], usage.fragmentCount), usage.storedBytes)
		value = byteOrder.AppendUint32(value, usage.endPage)
		putRow(binary.BigEndian.AppendUint32([]byte{segmentKeyPrefix}, segmentID), usage.fragmentCount > 0)
	}
	return err
}
