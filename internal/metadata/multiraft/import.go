package multiraft

import (
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ImportIndex is the applied index of a replica from the start of its import until its activation.
const ImportIndex = 1

// RowImport encodes exported rows as the chunks of a snapshot, which makes an empty replica passive.
type RowImport struct {
	header chunkHeader
}

// NewRowImport returns an import into the given replica.
func NewRowImport(groupID protocol.GroupID, replicaID uint64) *RowImport {
	return &RowImport{header: chunkHeader{groupID: groupID, replicaID: replicaID, transferID: newRandomID()}}
}

// EncodeChunk returns the next argument of Host.ReceiveSnapshotChunk. rows may be empty.
func (i *RowImport) EncodeChunk(rows []byte, isLast bool) []byte {
	header := i.header
	i.header.sequence++
	chunk := codec.AppendUints(startBatch(nil),
		uint64(header.groupID), header.replicaID, header.transferID, header.sequence)
	if header.sequence == 0 {
		state := appliedState{index: ImportIndex, term: 1, configuration: newPassiveConfiguration(header.replicaID)}
		chunk = codec.AppendBytes(chunk, makeGroupKey(header.groupID, keyTagAppliedState))
		chunk = codec.AppendBytes(chunk, state.appendTo(nil))
	}
	var flags byte
	if isLast {
		flags = flagLastChunk
	}
	// Node ID 0 marks an import, whose sender has no store.
	return new(Host).finishBatch(append(chunk, rows...), getNodeID(header.replicaID), kindSnapshotChunk, flags)
}

// ImportEntries durably applies exported entries to a replica after its RowImport. chunks is a sequence of
// codec.AppendBytes of the arguments of ApplyExportedEntries. The call is not idempotent.
func (h *Host) ImportEntries(groupID protocol.GroupID, replicaID uint64, chunks []byte) error {
	return h.changeReplica(groupID, replicaID, func(g *group) error {
		if (g.appliedIndex.Load() != ImportIndex) || g.view.Load().configuration.isVoter(replicaID) {
			return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
				"replica %#x of group %d is not being imported", replicaID, groupID)
		}
		decoder := &codec.Decoder{Remaining: chunks}
		for decoder.HasMore() {
			err := ApplyExportedEntries(h.db, g.stateMachine, decoder.ReadBytes())
			if err != nil {
				return err
			}
		}
		return h.flushDatabase()
	})
}
