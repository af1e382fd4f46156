package multiraft

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// WriteExportedRows writes a chunk of a group's exported rows to db.
func WriteExportedRows(db *pebble.DB, groupID protocol.GroupID, rows []byte) error {
	batch := db.NewBatch()
	defer batch.Close()
	prefix := KeyPrefix(groupID)
	decoder := &codec.Decoder{Remaining: rows}
	for decoder.HasMore() {
		key := decoder.ReadBytes()
		value := decoder.ReadBytes()
		if (decoder.Err != nil) || !bytes.HasPrefix(key, prefix) {
			return fmt.Errorf("row %x is truncated or does not belong to group %d", key, groupID)
		}
		err := batch.Set(key, value, nil)
		if err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}

// ApplyExportedEntries applies a chunk of exported entries to db through machine, and publishes the result.
func ApplyExportedEntries(db *pebble.DB, machine StateMachine, encoded []byte) error {
	// A state machine may retain parts of an entry.
	decoder := &codec.Decoder{Remaining: bytes.Clone(encoded)}
	firstIndex := decoder.ReadUint()
	entries := decodeEntries(decoder, firstIndex)
	if decoder.Err != nil {
		return fmt.Errorf("decode the entries from index %d: %w", firstIndex, decoder.Err)
	}
	return commitEntries(db, machine, entries)
}

// commitEntries applies entries to db in one batch, and publishes the result.
func commitEntries(db *pebble.DB, machine StateMachine, entries []*raftpb.Entry) error {
	batch := db.NewIndexedBatch()
	defer batch.Close()
	err := replayEntries(batch, machine, entries)
	if err != nil {
		return err
	}
	err = batch.Commit(pebble.NoSync)
	if err != nil {
		return err
	}
	machine.Publish()
	return nil
}

func replayEntries(batch *pebble.Batch, machine StateMachine, entries []*raftpb.Entry) error {
	for _, entry := range entries {
		if (entry.GetType() != raftpb.EntryNormal) || (len(entry.Data) == 0) {
			continue
		}
		_, err := machine.Apply(batch, entry.GetIndex(), entry.Data)
		if err != nil {
			return fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
		}
	}
	return nil
}
