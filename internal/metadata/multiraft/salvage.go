package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// salvageIndexGap exceeds the number of entries that a group can have lost, so no index is used twice.
	salvageIndexGap = 1 << 40
	// maxEntriesPerSecond exceeds the rate of any log. Its product with Unix time stays below 2^53 until 2242.
	maxEntriesPerSecond = 1 << 20
	salvageBatchBytes   = 4 << 20
)

// OfflineStore is a store that is opened only to copy its replicas. It runs no Raft and appends nothing to its log.
type OfflineStore struct{ host *Host }

// OpenOffline opens the store in options.Directory, which must exist.
func OpenOffline(options Options) (*OfflineStore, error) {
	options.setDefaults()
	h := &Host{options: options, failed: make(chan struct{})}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	store := &OfflineStore{host: h}
	err := fmt.Errorf("%s is missing", identityFileName)
	if h.hasFile(identityFileName) {
		err = h.recoverStore()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open Raft store %s: %w", options.Directory, err), store.Close())
	}
	return store, nil
}

// Close releases the store.
func (s *OfflineStore) Close() error {
	s.host.cancel()
	return s.host.closeStore()
}

// logPosition identifies the last entry of a log.
type logPosition struct{ term, index uint64 }

func (p logPosition) isAfter(other logPosition) bool {
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index)) > 0
}

// FindNewestStore returns the store whose replica of a group would win an election among them,
// or nil if none has an initialized replica.
func FindNewestStore(stores []*OfflineStore, groupID protocol.GroupID) (newest *OfflineStore, err error) {
	var newestPosition logPosition
	for _, store := range stores {
		g := store.host.getGroup(groupID)
		if g == nil || !g.configuration.isInitialized() {
			continue
		}
		position := logPosition{index: g.log.GetLastIndex()}
		if position.term, err = g.log.Term(position.index); err != nil {
			return nil, fmt.Errorf("group %d in %s: %w", groupID, store.host.options.Directory, err)
		}
		if position.isAfter(newestPosition) {
			newest, newestPosition = store, position
		}
	}
	return newest, nil
}

// ImportGroup creates replicaID, the only voter of a group, from the replica in source. The host must not be started.
// It applies the whole log, because the lost replicas may have committed entries that source holds as uncommitted.
func (h *Host) ImportGroup(source *OfflineStore, groupID protocol.GroupID, replicaID, unixSeconds uint64) error {
	original := source.host.getGroup(groupID)
	if err := copyKeys(source.host.db, h.db, KeyPrefix(groupID), getGroupSpan(groupID).End); err != nil {
		return err
	}
	if err := h.replayLog(original); err != nil {
		return err
	}
	voters := []uint64{replicaID}
	state := appliedState{
		index: computeImportIndex(original.log.GetLastIndex(), unixSeconds), term: 1,
		configuration: newConfiguration(&raftpb.ConfState{Voters: voters}, 0, 0),
	}
	if err := h.db.Set(original.appliedStateKey, state.appendTo(nil), pebble.NoSync); err != nil {
		return err
	}
	if err := h.flushDatabase(); err != nil {
		return err
	}
	return h.BootstrapGroup(groupID, replicaID, voters)
}

// RewriteImportedRows runs rewrite and makes its changes durable. The host must be reopened before it is started.
func (h *Host) RewriteImportedRows(rewrite func(*pebble.DB) error) error {
	err := rewrite(h.db)
	if err != nil {
		return err
	}
	return h.flushDatabase()
}

// computeImportIndex returns an index above those of every lost continuation of a log. Two imports of one copy
// differ only in their time, so the index follows the clock, unless lastIndex shows that the clock is behind.
func computeImportIndex(lastIndex, unixSeconds uint64) uint64 {
	clockIndex := unixSeconds * maxEntriesPerSecond
	if clockIndex > max(lastIndex, salvageIndexGap) {
		return clockIndex
	}
	return lastIndex + salvageIndexGap
}

func copyKeys(source, target *pebble.DB, start, end []byte) error {
	iterator, err := source.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	defer iterator.Close()
	batch := target.NewBatch()
	defer batch.Close()
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err := errors.Join(err, batch.Set(iterator.Key(), value, nil)); err != nil {
			return err
		}
		if batch.Len() >= salvageBatchBytes {
			if err := batch.Commit(pebble.NoSync); err != nil {
				return err
			}
			batch.Reset()
		}
	}
	return errors.Join(iterator.Error(), batch.Commit(pebble.NoSync))
}

// PreviewLog loads machine from the store's replica of a group, applies the rest of its log and publishes the result.
// The store does not change. All writes of those entries must fit in memory.
func (s *OfflineStore) PreviewLog(groupID protocol.GroupID, machine StateMachine) error {
	err := machine.Load(s.host.db)
	if err != nil {
		return err
	}
	batch := s.host.db.NewIndexedBatch()
	defer batch.Close()
	err = readUnappliedEntries(s.host.getGroup(groupID), func(entries []*raftpb.Entry) error {
		return replayEntries(batch, machine, entries)
	})
	if err != nil {
		return err
	}
	machine.Publish()
	return nil
}

// replayLog applies the entries that original has not applied to the copy of its keys.
func (h *Host) replayLog(original *group) error {
	machine := h.options.NewStateMachine(original.GroupID)
	err := machine.Load(h.db)
	if err != nil {
		return err
	}
	return readUnappliedEntries(original, func(entries []*raftpb.Entry) error {
		return commitEntries(h.db, machine, entries)
	})
}

// readUnappliedEntries passes them to consume in order, about salvageBatchBytes at a time.
func readUnappliedEntries(g *group, consume func([]*raftpb.Entry) error) error {
	for index, lastIndex := g.appliedIndex.Load()+1, g.log.GetLastIndex(); index <= lastIndex; {
		entries, err := g.log.Entries(index, lastIndex+1, salvageBatchBytes)
		if err != nil {
			return err
		}
		err = consume(entries)
		if err != nil {
			return err
		}
		index += uint64(len(entries))
	}
	return nil
}
