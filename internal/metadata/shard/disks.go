package shard

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// DeleteQueue summarizes the dead fragments that a disk has not acknowledged.
// A sequence number is the log index of the entry that queued them.
type DeleteQueue struct {
	FragmentCount uint64
	// FirstSequence is the lowest unacknowledged sequence number.
	FirstSequence uint64
}

func (s *Shard) loadDisks(r *reader) {
	s.stats.FencedDisks = map[protocol.DiskID]protocol.State{}
	s.deleteQueues = map[protocol.DiskID]DeleteQueue{}
	s.hasDeleteQueuesChanged = true
	s.deleteCache.clearRows()
	for key, value := range r.scanPrefix(r.makeKey(tableFencedDisks)) {
		s.stats.FencedDisks[protocol.DiskID(binary.BigEndian.Uint32(r.trimTable(key)))] = protocol.State(value[0])
	}
	for key, value := range r.scanPrefix(r.makeKey(tableDeletes)) {
		diskID := protocol.DiskID(binary.BigEndian.Uint32(r.trimTable(key)))
		s.countDeletes(diskID, decodeSequence(key), slices.Clone(value))
	}
}

func decodeSequence(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// countDeletes records the newest row of a queue. It retains fragmentIDs.
func (s *Shard) countDeletes(diskID protocol.DiskID, sequence uint64, fragmentIDs []byte) {
	queue, exists := s.deleteQueues[diskID]
	if !exists {
		queue.FirstSequence = sequence
	}
	s.deleteCache.addRow(diskID, deleteRow{sequence, fragmentIDs}, !exists)
	queue.FragmentCount += uint64(len(fragmentIDs) / protocol.FragmentIDSize)
	s.deleteQueues[diskID] = queue
	s.hasDeleteQueuesChanged = true
}

func (t *transaction) queueDelete(diskID protocol.DiskID, fragmentID []byte) {
	if t.deletes == nil {
		t.deletes = map[protocol.DiskID][]byte{}
	}
	t.deletes[diskID] = append(t.deletes[diskID], fragmentID...)
}

// flushDeletes writes one queue row per disk.
func (t *transaction) flushDeletes() {
	if len(t.deletes) == 0 {
		return
	}
	for _, diskID := range slices.Sorted(maps.Keys(t.deletes)) {
		if t.stats.FencedDisks[diskID] != protocol.State_STATE_REMOVED {
			t.setBytes(t.makeDeleteKey(diskID, t.index), t.deletes[diskID])
			t.countDeletes(diskID, t.index, t.deletes[diskID])
		}
	}
}

func (p keyspace) makeDeleteKey(diskID protocol.DiskID, sequence uint64) rowKey {
	return p.makeKey(tableDeletes).addDiskID(diskID).addUint64(sequence)
}

func (p keyspace) makeDeleteBounds(diskID protocol.DiskID, firstSequence uint64) (start, end rowKey) {
	return p.makeDeleteKey(diskID, firstSequence), p.makeKey(tableDeletes).addDiskID(diskID).computeEnd()
}

// dropDeletes removes a disk's queue rows up to and including lastSequence.
func (t *transaction) dropDeletes(diskID protocol.DiskID, lastSequence uint64) {
	queue, exists := t.deleteQueues[diskID]
	if !exists || queue.FirstSequence > lastSequence {
		return
	}
	t.hasDeleteQueuesChanged = true
	rowCount := 0
	for sequence, fragmentIDs := range t.scanDeleteRows(diskID, t.deleteCache.rows[diskID], queue.FirstSequence) {
		queue.FirstSequence = sequence
		if sequence > lastSequence {
			break
		}
		queue.FragmentCount -= uint64(len(fragmentIDs) / protocol.FragmentIDSize)
		t.deleteRow(t.makeDeleteKey(diskID, sequence))
		rowCount++
	}
	t.deleteCache.removeRows(diskID, rowCount)
	if queue.FirstSequence > lastSequence {
		t.deleteQueues[diskID] = queue
	} else {
		delete(t.deleteQueues, diskID)
	}
}

func (t *transaction) applyFenceDisks(fence *protocol.FenceDisks) {
	if t.getRevision() >= protocol.Revision1 && fence.MinPlacementEpoch > t.state.MinPlacementEpoch {
		t.state.MinPlacementEpoch = fence.MinPlacementEpoch
		t.saveState()
	}
	t.stats.FencedDisks = maps.Clone(t.stats.FencedDisks)
	fenceDisk := func(diskID protocol.DiskID, state protocol.State) {
		if t.stats.FencedDisks[diskID] < state {
			t.stats.FencedDisks[diskID] = state
			t.setBytes(t.makeKey(tableFencedDisks).addDiskID(diskID), []byte{byte(state)})
		}
	}
	for _, diskID := range fence.DrainingDiskIds {
		fenceDisk(diskID, protocol.State_STATE_DRAINING)
	}
	for _, diskID := range fence.RemovedDiskIds {
		fenceDisk(diskID, protocol.State_STATE_REMOVED)
		t.dropDeletes(diskID, math.MaxUint64)
	}
	t.dropAudits(fence.RemovedDiskIds)
	t.unfenceDisks(fence.UnfencedDiskIds)
}

// unfenceDisks ignores a command from an outdated map, in which a disk that is draining again may be in service.
// The fence of that later drain has raised MinPlacementEpoch to its epoch. FencedDisks must be a private copy.
func (t *transaction) unfenceDisks(diskIDs []protocol.DiskID) {
	if (t.getRevision() < protocol.Revision2) || (t.command.PlacementEpoch < t.state.MinPlacementEpoch) {
		return
	}
	for _, diskID := range diskIDs {
		if t.stats.FencedDisks[diskID] == protocol.State_STATE_DRAINING {
			delete(t.stats.FencedDisks, diskID)
			t.deleteRow(t.makeKey(tableFencedDisks).addDiskID(diskID))
		}
	}
}

// ReadDeleteQueue returns the concatenated IDs of a disk's oldest dead
// fragments above afterSequence, and the sequence number that acknowledges them
// (afterSequence if there are none). It returns whole rows, so it exceeds limit
// fragments only if the first row does; a row holds about 2,000 at most.
func (s *Shard) ReadDeleteQueue(
	db *pebble.DB, diskID protocol.DiskID, afterSequence uint64, limit int,
) (fragmentIDs []byte, lastSequence uint64, err error) {
	lastSequence = afterSequence
	queue, exists := s.GetStats().DeleteQueues[diskID]
	if !exists {
		return nil, lastSequence, nil
	}
	cachedRows := (*s.deleteCache.published.Load())[diskID]
	fragmentIDs, err = runQuery(s, db, func(r *reader) (ids []byte, _ error) {
		for sequence, value := range r.scanDeleteRows(diskID, cachedRows, max(queue.FirstSequence, afterSequence+1)) {
			if len(ids) > 0 && len(ids)+len(value) > limit*protocol.FragmentIDSize {
				break
			}
			ids = append(ids, value...)
			lastSequence = sequence
		}
		return ids, nil
	})
	return fragmentIDs, lastSequence, err
}
