package netfault

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
)

// The layout of a batch in docs/internals/formats/raft.md.
const (
	batchChecksumOffset = 1
	batchKindOffset     = 5
	batchHeaderBytes    = 39
	batchKindMessages   = 1
	messageFlagHasClaim = 1 << 8
	claimFieldCount     = 5
)

// The names of the steps of a replica move, in their order. An abandoned move also has a "RemoveNode".
const (
	StepAddLearner  = "AddLearnerNode"
	StepEnterJoint  = "EnterJoint"
	StepLeaveJoint  = "LeaveJoint"
	StepRecordEpoch = "UpdateNode"
)

// raftMessage is one message of a batch, with the fields that faults are aimed by.
type raftMessage struct {
	encoded     []byte
	groupID     uint64
	commitIndex uint64
	entryCount  int
	steps       []step
}

// step is a log entry that changes a group's configuration.
type step struct {
	index uint64
	name  string
}

// splitBatch returns the messages of a batch of batchKindMessages. They alias batch.
// It panics on a malformed batch, since the format has then changed and no fault would be aimed.
func splitBatch(batch []byte) (messages []raftMessage) {
	decoder := codec.Decoder{Remaining: batch[batchHeaderBytes:]}
	for decoder.HasMore() {
		start := decoder.Remaining
		// Group ID, type, two sequences, term, log term, index, commit index and reject hint.
		var fields [9]uint64
		for index := range fields {
			fields[index] = decoder.ReadUint()
		}
		if fields[1]&messageFlagHasClaim != 0 {
			for range claimFieldCount {
				decoder.ReadUint()
			}
		}
		decoder.ReadBytes() // The context.
		message := raftMessage{groupID: fields[0], commitIndex: fields[7], entryCount: decoder.ReadCount(1)}
		for offset := range uint64(message.entryCount) {
			decoder.ReadUint() // The term.
			entryType := raftpb.EntryType(decoder.ReadUint32())
			data := decoder.ReadBytes()
			if entryType == raftpb.EntryConfChangeV2 {
				message.steps = append(message.steps, step{index: fields[6] + 1 + offset, name: describeChange(data)})
			}
		}
		if decoder.Err != nil {
			panic(fmt.Errorf("decode message %d of a Raft batch: %w", len(messages), decoder.Err))
		}
		message.encoded = start[:len(start)-len(decoder.Remaining)]
		messages = append(messages, message)
	}
	return messages
}

func describeChange(data []byte) string {
	change := new(raftpb.ConfChangeV2)
	err := proto.Unmarshal(data, change)
	if err != nil {
		panic(fmt.Errorf("decode a configuration entry: %w", err))
	}
	_, isEnteringJoint := change.EnterJoint()
	switch {
	case change.LeaveJoint():
		return StepLeaveJoint
	case isEnteringJoint:
		return StepEnterJoint
	}
	return strings.TrimPrefix(change.Changes[0].GetType().String(), "ConfChange")
}

// rebuildBatch returns a batch with the header of original, the given messages and a valid checksum.
func rebuildBatch(original []byte, messages []raftMessage) []byte {
	batch := slices.Clone(original[:batchHeaderBytes])
	for _, message := range messages {
		batch = append(batch, message.encoded...)
	}
	binary.LittleEndian.PutUint32(batch[batchChecksumOffset:], codec.ComputeChecksum(0, batch[batchKindOffset:]))
	return batch
}
