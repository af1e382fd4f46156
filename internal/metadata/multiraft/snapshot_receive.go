package multiraft

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	maxIncomingSnapshots = 16
	// snapshotIdleTimeout without a chunk discards a partly received snapshot.
	snapshotIdleTimeout = 30 * time.Second
)

type snapshotTransfers struct {
	mutex sync.Mutex
	// waiting holds the incoming transfers that are between two chunks, by transfer ID.
	waiting     map[uint64]*incomingSnapshot
	activeCount int // incoming transfers that are processing a chunk
}

// incomingSnapshot writes received rows to tables for ingestion.
type incomingSnapshot struct {
	host      *Host
	next      chunkHeader // expected of the next chunk
	state     appliedState
	lastKey   []byte
	paths     []string
	writer    *sstable.Writer
	updatedAt time.Time
	// termStarts holds committed positions of the sender's history.
	termStarts []logPosition
	history    historyRecord
	budget     snapshotBudget
	// closedBytes is the estimated size of the finished tables.
	closedBytes uint64
}

func (t *snapshotTransfers) initialize() {
	t.waiting = map[uint64]*incomingSnapshot{}
}

// acquire returns the transfer that a chunk starts or continues. The caller calls release.
func (t *snapshotTransfers) acquire(h *Host, header chunkHeader) (*incomingSnapshot, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	snapshot := t.waiting[header.transferID]
	switch {
	case snapshot != nil && snapshot.next == header:
		delete(t.waiting, header.transferID)
	case snapshot != nil || header.sequence != 0:
		return nil, protocol.Errorf(
			protocol.Code_UNAVAILABLE, "snapshot chunk %d of group %d is out of sequence", header.sequence,
			header.groupID,
		)
	case len(t.waiting)+t.activeCount >= maxIncomingSnapshots:
		return nil, protocol.Errorf(
			protocol.Code_OVERLOADED, "this server is receiving %d snapshots", maxIncomingSnapshots,
		)
	default:
		snapshot = &incomingSnapshot{host: h, next: header}
	}
	t.activeCount++
	return snapshot, nil
}

func (t *snapshotTransfers) release(snapshot *incomingSnapshot, expectsChunk bool) {
	t.mutex.Lock()
	t.activeCount--
	expectsChunk = expectsChunk && t.waiting[snapshot.next.transferID] == nil
	if expectsChunk {
		snapshot.next.sequence++
		snapshot.updatedAt = time.Now()
		t.waiting[snapshot.next.transferID] = snapshot
	}
	t.mutex.Unlock()
	if !expectsChunk {
		snapshot.discard()
	}
}

// takeIdle removes the transfers that have waited for at least minIdleTime. The caller discards them.
func (t *snapshotTransfers) takeIdle(minIdleTime time.Duration) (idle []*incomingSnapshot) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for transferID, snapshot := range t.waiting {
		if time.Since(snapshot.updatedAt) >= minIdleTime {
			idle = append(idle, snapshot)
			delete(t.waiting, transferID)
		}
	}
	return idle
}

func (h *Host) discardIdleSnapshots() {
	for _, snapshot := range h.snapshots.takeIdle(snapshotIdleTimeout) {
		h.tasks.Go(snapshot.discard)
	}
}

func (t *snapshotTransfers) discardAll() {
	for _, snapshot := range t.takeIdle(0) {
		snapshot.discard()
	}
}

// ReceiveSnapshotChunk processes a chunk from a peer's Transport.SendSnapshotChunk.
// It blocks on the disk, does not retain chunk, and installs the snapshot with its last chunk.
func (h *Host) ReceiveSnapshotChunk(chunk []byte) error {
	batch, body, err := parseBatch(chunk)
	if err != nil {
		return err
	}
	decoder := &codec.Decoder{Remaining: body}
	header := chunkHeader{
		protocol.GroupID(decoder.ReadUint32()), decoder.ReadUint(), decoder.ReadUint(), decoder.ReadUint(),
	}
	if batch.kind != kindSnapshotChunk || decoder.Err != nil {
		return newBatchError("kind %d with %d bytes is not a snapshot chunk", batch.kind, len(body))
	}
	isImport := batch.nodeID == 0
	if !isImport {
		err = h.checkSender(batch)
		if err != nil {
			return err
		}
	}
	g := h.getGroup(header.groupID)
	if g == nil || g.ReplicaID != header.replicaID || h.nodeID.Load() == 0 || !h.beginTask() {
		return protocol.Errorf(
			protocol.Code_UNAVAILABLE, "replica %#x of group %d is not running on this server", header.replicaID,
			header.groupID,
		)
	}
	defer h.tasks.Done()
	snapshot, err := h.snapshots.acquire(h, header)
	if err != nil {
		return err
	}
	isLast := batch.flags&flagLastChunk != 0
	err = h.checkSnapshotSpace(g, snapshot, isImport, uint64(len(chunk)))
	if err == nil {
		err = snapshot.writeRows(decoder)
	}
	if err == nil && isLast {
		err = snapshot.closeTable()
		if err == nil {
			err = h.changeLifecycle(func() error { return h.installSnapshot(g, snapshot) })
		}
	}
	h.snapshots.release(snapshot, err == nil && !isLast)
	return err
}

func (s *incomingSnapshot) writeRows(decoder *codec.Decoder) (err error) {
	span := getGroupSpan(s.next.groupID)
	termStartPrefix := makeTermStartPrefix(s.next.groupID)
	installationKey := makeInstallationKey(s.next.groupID)
	historyKey := makeHistoryKey(s.next.groupID)
	for decoder.HasMore() || s.lastKey == nil {
		key := decoder.ReadBytes()
		value := decoder.ReadBytes()
		isFirst := s.lastKey == nil
		if decoder.Err != nil || isFirst != bytes.Equal(key, span.Start) || bytes.Compare(key, s.lastKey) <= 0 ||
			bytes.Compare(key, span.End) >= 0 {
			return newBatchError(
				"snapshot of group %d has a row that is truncated, out of order or out of range", s.next.groupID,
			)
		}
		if isFirst {
			s.state, err = decodeAppliedState(value)
			if err != nil || !s.state.isValid() {
				return errors.Join(
					newBatchError("snapshot of group %d has an invalid applied state", s.next.groupID), err,
				)
			}
		}
		if key[len(span.Start)-1] == keyTagStateMachine {
			err = s.writeRow(key, value)
		} else {
			err = errors.Join(s.collectTermStart(termStartPrefix, key, value),
				s.collectHistory(historyKey, key, value), s.copyRow(installationKey, key, value))
		}
		if err != nil {
			return fmt.Errorf("write snapshot of group %d: %w", s.next.groupID, err)
		}
		s.lastKey = append(s.lastKey[:0], key...)
	}
	return nil
}

// makeInstallationKey returns the key of a replica's installation ID, which is random for each snapshot that it
// installs, and 0 before the first. Comparisons say nothing about the rows that it had under another ID.
func makeInstallationKey(groupID protocol.GroupID) []byte {
	return append(makeGroupKey(groupID, keyTagAppliedState), 0)
}

func (g *group) loadInstallationID(reader pebble.Reader) error {
	installationID, err := readReplicaRecord(reader, makeInstallationKey(g.GroupID))
	g.installationID.Store(installationID)
	return err
}

// copyRow replaces the sender's installation ID, whose key directly follows that of the first row.
func (s *incomingSnapshot) copyRow(installationKey, key, value []byte) error {
	if bytes.Equal(key, installationKey) {
		return nil
	}
	err := s.writeRow(key, value)
	if (err != nil) || (s.lastKey != nil) {
		return err
	}
	return s.writeRow(installationKey, codec.AppendUints(nil, comparisonVersion, newRandomID()))
}

func (s *incomingSnapshot) writeRow(key, value []byte) error {
	h := s.host
	if s.writer == nil {
		path := h.options.FS.PathJoin(h.getPath(snapshotDirectoryName), fmt.Sprintf("%016x.sst", newRandomID()))
		file, err := h.options.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		s.paths = append(s.paths, path)
		// The tables are ingested into the last level.
		writerOptions := h.databaseOptions.MakeWriterOptions(len(h.databaseOptions.Levels)-1, h.db.TableFormat())
		s.writer = sstable.NewWriter(newTableWritable(file), writerOptions)
	}
	err := s.writer.Set(key, value)
	if err != nil || s.writer.Raw().EstimatedSize() < uint64(h.options.Sizes.MemTableBytes) {
		return err
	}
	return s.closeTable()
}

func (s *incomingSnapshot) getWrittenBytes() uint64 {
	if s.writer == nil {
		return s.closedBytes
	}
	return s.closedBytes + s.writer.Raw().EstimatedSize()
}

// closeTable finishes and syncs the table that is being written.
func (s *incomingSnapshot) closeTable() error {
	if s.writer == nil {
		return nil
	}
	s.closedBytes = s.getWrittenBytes()
	writer := s.writer
	s.writer = nil
	return writer.Close()
}

// discard deletes the tables that were not ingested. Open deletes any that remain.
func (s *incomingSnapshot) discard() {
	_ = s.closeTable()
	for _, path := range s.paths {
		_ = s.host.options.FS.Remove(path)
	}
}

// installSnapshot replaces g's keys in one manifest write and restarts its Raft
// node. That restart is the one of crash recovery, so a crash at any point is safe.
func (h *Host) installSnapshot(g *group, snapshot *incomingSnapshot) error {
	isNeeded := false
	err := h.runInLoop(func() error {
		if (g.damage != nil) && (h.getGroup(g.GroupID) == g) {
			isNeeded = h.acceptRequestedSnapshot(g, snapshot)
			return nil
		}
		if g.node == nil {
			return protocol.Errorf(protocol.Code_UNAVAILABLE, "group %d was removed from this server", g.GroupID)
		}
		err := h.loop.checkSnapshotHistory(g, snapshot)
		if err != nil {
			return err
		}
		isNeeded = g.leadership == nil && snapshot.state.index > g.log.HardState().Commit
		if isNeeded {
			h.loop.stopNode(g)
		}
		return nil
	})
	if err != nil || !isNeeded {
		return err
	}
	g.applying.Wait()
	_, err = h.flushGroupKeys(g.GroupID)
	if err == nil {
		_, err = h.db.IngestAndExcise(context.Background(), snapshot.paths, nil, nil, getGroupSpan(g.GroupID))
	}
	err = errors.Join(err, h.Err())
	if err == nil {
		err = g.loadCaches(h.db)
	}
	if err != nil {
		h.fail(fmt.Errorf("install snapshot of group %d: %w", g.GroupID, err))
		return err
	}
	return h.changeLog(func() error {
		h.loop.log.RequestFrame()
		return h.loop.startNode(g, snapshot.state)
	})
}
