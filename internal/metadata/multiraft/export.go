package multiraft

import (
	"bytes"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/raftlog"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxExportedEntries bounds the work of the event loop for one ExportEntries.
const maxExportedEntries = 4096

// trustTimeoutTicks outlasts a restart, which should not make a backup read new snapshots.
const trustTimeoutTicks = 6 * comparisonIntervalTicks

// ErrLogTruncated means that the log no longer holds the requested entries.
var ErrLogTruncated = errors.New("the log no longer holds the entries")

// RowExport reads the rows of a group's state machine as they were at one index, after the deferred effects of a
// fenced replica. It must be closed before its Host.
type RowExport struct {
	// Index is that of the last entry which the rows reflect.
	Index uint64
	// InstallationID changes whenever a snapshot replaces the replica's rows.
	InstallationID uint64
	iterator       *pebble.Iterator
	groupID        protocol.GroupID
	// isInDeferredEffects means that the iterator is bounded to those records, which precede the rows.
	isInDeferredEffects bool
}

// ExportRows returns the rows that the local replica of a group has applied. It blocks no other operation.
func (h *Host) ExportRows(groupID protocol.GroupID) (*RowExport, error) {
	iterator, err := h.openGroupIterator(groupID)
	if err != nil {
		return nil, err
	}
	state, err := decodeAppliedState(iterator.Value())
	if err != nil {
		return nil, errors.Join(err, iterator.Close())
	}
	export := &RowExport{Index: state.index, iterator: iterator, groupID: groupID, isInDeferredEffects: true}
	decoder, err := seekRecord(iterator, makeInstallationKey(groupID))
	if err != nil {
		return nil, errors.Join(err, iterator.Close())
	}
	if decoder != nil {
		export.InstallationID = decoder.ReadUint()
	}
	iterator.SetBounds(getDeferredEffectsBounds(groupID))
	iterator.First()
	export.seekRowsAfterEffects()
	return export, nil
}

// seekRowsAfterEffects moves to the state machine's rows once the deferred effects have been read without an error.
func (e *RowExport) seekRowsAfterEffects() {
	if e.isInDeferredEffects && !e.iterator.Valid() && (e.iterator.Error() == nil) {
		e.isInDeferredEffects = false
		e.iterator.SetBounds(KeyPrefix(e.groupID), getGroupSpan(e.groupID).End)
		e.iterator.First()
	}
}

// seekRecord is readComparisonRecord for an iterator. The result is valid until that moves.
func seekRecord(iterator *pebble.Iterator, key []byte) (*codec.Decoder, error) {
	if !iterator.SeekGE(key) || !bytes.Equal(iterator.Key(), key) {
		return nil, iterator.Error()
	}
	encoded, err := iterator.ValueAndErr()
	if err != nil {
		return nil, err
	}
	return newComparisonDecoder(encoded)
}

// HasRows reports whether unread rows remain.
func (e *RowExport) HasRows() bool { return e.iterator.Valid() }

// ReadRows returns the next rows, of about targetBytes, for WriteExportedRows.
func (e *RowExport) ReadRows(targetBytes int) ([]byte, error) {
	rows, err := appendRows(make([]byte, 0, targetBytes+targetBytes/8), e.iterator, targetBytes)
	if err != nil {
		return nil, err
	}
	e.seekRowsAfterEffects()
	return rows, e.iterator.Error()
}

// Close releases the tables and memtables that the export has pinned.
func (e *RowExport) Close() {
	_ = e.iterator.Close() // ReadRows returns the same error.
}

// ExportEntries returns the first entries in [firstIndex, lastIndex], which must be applied, for ApplyExportedEntries:
// as many as fit in maxBytes, and at least one. The event loop does not wait for the reads.
func (h *Host) ExportEntries(
	groupID protocol.GroupID, firstIndex, lastIndex, maxBytes uint64,
) (_ []byte, count int, err error) {
	var entryRange raftlog.Range
	err = h.runInLoop(func() (err error) {
		g := h.getGroup(groupID)
		if (g == nil) || (g.node == nil) {
			return newNoReplicaError(groupID)
		}
		entryRange, err = g.log.GetRange(firstIndex, min(lastIndex+1, firstIndex+maxExportedEntries))
		if err != nil {
			return ErrLogTruncated
		}
		return nil
	})
	if err != nil {
		return nil, 0, err
	}
	entries, err := entryRange.ReadEntries(maxBytes)
	if err != nil {
		return nil, 0, errors.Join(ErrLogTruncated, err)
	}
	return appendEntries(codec.AppendUints(nil, firstIndex), entries), len(entries), nil
}

// readHistoryID returns the history ID at an applied index. It fails if the replica has been removed.
func (h *Host) readHistoryID(groupID protocol.GroupID, index uint64) (uint64, error) {
	iterator, err := h.openGroupIterator(groupID)
	if err != nil {
		return 0, err
	}
	defer iterator.Close()
	decoder, err := seekRecord(iterator, makeHistoryKey(groupID))
	if err != nil {
		return 0, err
	}
	record, err := decodeHistoryRecord(decoder)
	if err != nil {
		return 0, err
	}
	return record.findID(index), nil
}

// ReadFingerprint identifies the entry at index, which must be applied. If the log does not hold even its term, it
// returns ErrLogTruncated and a fingerprint with only HistoryId.
func (h *Host) ReadFingerprint(groupID protocol.GroupID, index uint64) (*protocol.EntryFingerprint, error) {
	historyID, err := h.readHistoryID(groupID, index)
	if err != nil {
		return nil, err
	}
	fingerprint, err := h.readLoggedFingerprint(groupID, index)
	return &protocol.EntryFingerprint{
		Term: fingerprint.GetTerm(), Checksum: fingerprint.GetChecksum(), HistoryId: historyID,
	}, err
}

func (h *Host) readLoggedFingerprint(groupID protocol.GroupID, index uint64) (*protocol.EntryFingerprint, error) {
	fingerprint := new(protocol.EntryFingerprint)
	var entryRange raftlog.Range
	var hasData bool
	err := h.runInLoop(func() (err error) {
		g := h.getGroup(groupID)
		if (g == nil) || (g.node == nil) {
			return newNoReplicaError(groupID)
		}
		fingerprint.Term, err = g.log.Term(index)
		hasData = index > g.getTruncatedIndex()
		if (err == nil) && hasData {
			entryRange, err = g.log.GetRange(index, index+1)
		}
		if err != nil {
			return ErrLogTruncated
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if hasData {
		entries, err := entryRange.ReadEntries(math.MaxUint64)
		if err != nil {
			return nil, errors.Join(ErrLogTruncated, err)
		}
		fingerprint.Checksum = xxh3.Hash(entries[0].Data) | 1
	}
	return fingerprint, nil
}

// ListTrustedReplicas returns the IDs in a group's configuration, except those of peers that have reported being in
// the minority, or that are no longer compared because they are down. It also returns the known installation IDs.
func (h *Host) ListTrustedReplicas(groupID protocol.GroupID) ([]uint64, map[uint64]uint64, error) {
	var replicaIDs []uint64
	installationIDs := map[uint64]uint64{}
	err := h.runInLoop(func() error {
		g := h.getGroup(groupID)
		if (g == nil) || (g.node == nil) {
			return newNoReplicaError(groupID)
		}
		for _, replicaID := range g.configuration.replicaIDs {
			if (replicaID == g.ReplicaID) || h.loop.isPeerTrusted(g, replicaID) {
				replicaIDs = append(replicaIDs, replicaID)
			}
		}
		for replicaID, report := range g.exchange.received {
			installationIDs[replicaID] = report.installationID
		}
		installationIDs[g.ReplicaID] = g.installationID.Load()
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	return replicaIDs, installationIDs, nil
}

func (l *eventLoop) isPeerTrusted(g *group, replicaID uint64) bool {
	var heardTick int64
	p := l.peers[getNodeID(replicaID)]
	if p != nil {
		heardTick = max(p.contact.heardTick, 0)
	}
	return !g.exchange.received[replicaID].isInMinority && (l.tickCount-heardTick <= trustTimeoutTicks)
}

func newNoReplicaError(groupID protocol.GroupID) error {
	return protocol.Errorf(protocol.Code_UNAVAILABLE, "this server has no initialized replica of group %d", groupID)
}
