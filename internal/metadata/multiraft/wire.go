package multiraft

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/raftlog"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	wireVersion      = 1
	batchHeaderBytes = 39
)

// Kinds of batch.
const (
	kindMessages = iota + 1
	kindConfirmRequest
	kindConfirmResponse
	kindSnapshotChunk
)

// Flags of a kindMessages batch.
const (
	// flagHasContact: the sender has recently received a batch from the receiver.
	flagHasContact = 1 << iota
	// flagRefusesLeadership: the sender's disk hangs, or it is about to stop.
	flagRefusesLeadership
	// flagSharesGroup: the sender needs heartbeats from the receiver.
	flagSharesGroup
	// flagIsCatchingUp: the sender would stall a group that it began to lead now.
	flagIsCatchingUp
	// flagIsFull: only the reserve is left of the sender's disk.
	flagIsFull
	// flagIsExhausted and flagNeedsCompaction are those fields of the sender's Space.
	flagIsExhausted
	flagNeedsCompaction
	// flagLacksLease: the sender's Options.HasLease is false. It needs Revision4.
	flagLacksLease

	spaceFlagMask = flagIsFull | flagIsExhausted | flagNeedsCompaction
)

type batchHeader struct {
	kind, flags                     byte
	nodeID, toNodeID                protocol.NodeID
	storeID, incarnation, syncCount uint64
}

// startBatch resets buffer to the space that finishBatch fills.
func startBatch(buffer []byte) []byte { return append(buffer[:0], make([]byte, batchHeaderBytes)...) }

// finishBatch writes the header. It reads the sync count last, so the count
// covers the fsync behind every acknowledgement and vote in the batch.
func (h *Host) finishBatch(batch []byte, toNodeID protocol.NodeID, kind, flags byte) []byte {
	batch[0], batch[5], batch[6] = wireVersion, kind, flags
	binary.LittleEndian.PutUint32(batch[7:], h.nodeID.Load())
	binary.LittleEndian.PutUint64(batch[11:], h.storeID)
	binary.LittleEndian.PutUint64(batch[19:], h.incarnation)
	binary.LittleEndian.PutUint64(batch[27:], h.getAnnouncedCount())
	binary.LittleEndian.PutUint32(batch[35:], uint32(toNodeID))
	binary.LittleEndian.PutUint32(batch[1:], codec.ComputeChecksum(0, batch[5:]))
	return batch
}

func newBatchError(format string, arguments ...any) error {
	return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "invalid Raft batch: %s", fmt.Sprintf(format, arguments...))
}

func parseBatch(batch []byte) (header batchHeader, body []byte, err error) {
	switch {
	case len(batch) > 0 && batch[0] != wireVersion:
		return header, nil, newBatchError("format version is %d, expected %d", batch[0], wireVersion)
	case len(batch) < batchHeaderBytes:
		return header, nil, newBatchError("length is %d bytes, expected at least %d", len(batch), batchHeaderBytes)
	case binary.LittleEndian.Uint32(batch[1:]) != codec.ComputeChecksum(0, batch[5:]):
		return header, nil, newBatchError("checksum mismatch")
	}
	return batchHeader{
		kind: batch[5], flags: batch[6], nodeID: GetSenderID(batch), storeID: binary.LittleEndian.Uint64(batch[11:]),
		incarnation: binary.LittleEndian.Uint64(batch[19:]), syncCount: binary.LittleEndian.Uint64(batch[27:]),
		toNodeID: protocol.NodeID(binary.LittleEndian.Uint32(batch[35:])),
	}, batch[batchHeaderBytes:], nil
}

// GetSenderID returns the node ID of the sender of a batch that Host.Receive has accepted.
func GetSenderID(batch []byte) protocol.NodeID {
	return protocol.NodeID(binary.LittleEndian.Uint32(batch[7:]))
}

// messageFlagHasClaim is added to the type and reject bit of a message with a historyClaim.
const messageFlagHasClaim = 1 << 8

// appendMessage encodes message with commitIndex in place of its own.
func appendMessage(
	batch []byte, groupID protocol.GroupID, message *raftpb.Message, commitIndex uint64, claim historyClaim,
) []byte {
	typeAndReject := uint64(message.GetType()) << 1
	if message.GetReject() {
		typeAndReject |= 1
	}
	hasClaim := claim.commit.index != 0
	if hasClaim {
		typeAndReject |= messageFlagHasClaim
	}
	// The node IDs of both replicas follow from the batch, so only their sequences are sent.
	batch = codec.AppendUints(batch, uint64(groupID), typeAndReject, uint64(uint32(message.GetTo())),
		uint64(uint32(message.GetFrom())),
		message.GetTerm(), message.GetLogTerm(), message.GetIndex(), commitIndex, message.GetRejectHint())
	if hasClaim {
		batch = codec.AppendUints(batch,
			claim.commit.index, claim.commit.term, claim.startIndex, claim.id, claim.previousID)
	}
	return appendEntries(codec.AppendBytes(batch, message.Context), message.Entries)
}

func appendEntries(batch []byte, entries []*raftpb.Entry) []byte {
	batch = codec.AppendUints(batch, uint64(len(entries)))
	for _, entry := range entries {
		batch = codec.AppendBytes(codec.AppendUints(batch, entry.GetTerm(), uint64(entry.GetType())), entry.Data)
	}
	return batch
}

// incomingMessage lets a message and the fields that it points to share one allocation.
type incomingMessage struct {
	message                                            raftpb.Message
	to, from, term, logTerm, index, commit, rejectHint uint64
	claim                                              historyClaim
	storeID, incarnation, syncCount                    uint64 // of the sender
	groupID                                            protocol.GroupID
	messageType                                        raftpb.MessageType
	isRejection                                        bool
}

// decodeMessages decodes the body of a kindMessages batch. The result aliases body.
func decodeMessages(body []byte, fromNodeID, toNodeID protocol.NodeID) ([]*incomingMessage, error) {
	decoder := &codec.Decoder{Remaining: body}
	var messages []*incomingMessage
	for decoder.HasMore() {
		m := &incomingMessage{groupID: protocol.GroupID(decoder.ReadUint32())}
		typeAndReject := decoder.ReadUint32()
		m.messageType = raftpb.MessageType((typeAndReject &^ messageFlagHasClaim) >> 1)
		m.isRejection = typeAndReject&1 != 0
		m.to = protocol.NewReplicaID(toNodeID, decoder.ReadUint32())
		m.from = protocol.NewReplicaID(fromNodeID, decoder.ReadUint32())
		m.term = decoder.ReadUint()
		m.logTerm = decoder.ReadUint()
		m.index = decoder.ReadUint()
		m.commit = decoder.ReadUint()
		m.rejectHint = decoder.ReadUint()
		if typeAndReject&messageFlagHasClaim != 0 {
			m.claim = historyClaim{
				commit:     logPosition{index: decoder.ReadUint(), term: decoder.ReadUint()},
				startIndex: decoder.ReadUint(), id: decoder.ReadUint(), previousID: decoder.ReadUint(),
			}
		}
		m.message = raftpb.Message{
			Type: &m.messageType, To: &m.to, From: &m.from, Term: &m.term, LogTerm: &m.logTerm, Index: &m.index,
			Commit: &m.commit,
			Reject: &m.isRejection, RejectHint: &m.rejectHint, Context: decoder.ReadBytes(),
			Entries: decodeEntries(decoder, m.index+1),
		}
		if decoder.Err != nil {
			return nil, newBatchError("message %d: %v", len(messages), decoder.Err)
		}
		if !isRemoteMessageType(m.messageType) || m.term == 0 {
			return nil, newBatchError("message %d has type %s and term %d", len(messages), m.messageType, m.term)
		}
		messages = append(messages, m)
	}
	return messages, nil
}

func decodeEntries(decoder *codec.Decoder, firstIndex uint64) []*raftpb.Entry {
	count := decoder.ReadCount(3)
	if count == 0 {
		return nil
	}
	storage := make([]raftlog.EntryStorage, count)
	entries := make([]*raftpb.Entry, count)
	for i := range entries {
		term := decoder.ReadUint()
		entryType := raftpb.EntryType(decoder.ReadUint32())
		if entryType != raftpb.EntryNormal && entryType != raftpb.EntryConfChangeV2 &&
			entryType != entryTypeComparison {
			decoder.Fail()
		}
		entries[i] = storage[i].Initialize(firstIndex+uint64(i), term, entryType, decoder.ReadBytes())
	}
	return entries
}

func isRemoteMessageType(messageType raftpb.MessageType) bool {
	switch messageType {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow,
		messageTypeChecksums, messageTypeSnapshotRequest, messageTypeLostCommits, messageTypeHistoryConflict:
		return true
	}
	return false
}
