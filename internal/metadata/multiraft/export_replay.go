package multiraft

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// WriteExportedRows writes a chunk of a group's exported rows to db.
func WriteExportedRows(db *pebble.DB, groupID protocol.GroupID, rows []byte) error {
	batch := db.NewBatch()
	defer batch.Close()
	prefix := KeyPrefix(groupID)
	effectsPrefix := makeDeferredEffectsPrefix(groupID)
	decoder := &codec.Decoder{Remaining: rows}
	for decoder.HasMore() {
		key := decoder.ReadBytes()
		value := decoder.ReadBytes()
		if (decoder.Err != nil) || (!bytes.HasPrefix(key, prefix) && !bytes.HasPrefix(key, effectsPrefix)) {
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
	batch := db.NewIndexedBatch()
	defer batch.Close()
	err := applyCommands(batch, machine, entries...)
	if err != nil {
		return err
	}
	return commitAndPublish(batch, machine)
}
