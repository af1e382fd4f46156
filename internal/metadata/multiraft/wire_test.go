package multiraft

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/raftlog"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

var exampleClaim = historyClaim{commit: logPosition{term: 2, index: 9}, startIndex: 4, id: 1 << 63, previousID: 6}

func makeAppend() *raftpb.Message {
	return &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(protocol.NewReplicaID(1, 7)), To: new(protocol.NewReplicaID(2, 9)),
		Term: new(uint64(3)), LogTerm: new(uint64(2)), Index: new(uint64(10)), Commit: new(uint64(8)),
		Reject: new(true), RejectHint: new(uint64(5)),
		Context: []byte("context"),
		Entries: []*raftpb.Entry{new(raftlog.EntryStorage).Initialize(11, 3, raftpb.EntryConfChangeV2, []byte("data"))},
	}
}

func TestMessageRoundTrip(t *testing.T) {
	messages, err := decodeMessages(appendMessage(nil, math.MaxUint32, makeAppend(), 8, exampleClaim), 1, 2)
	require.NoError(t, err)
	require.Len(t, messages, 1)
	require.EqualValues(t, uint32(math.MaxUint32), messages[0].groupID)
	require.Equal(t, exampleClaim, messages[0].claim)
	require.True(t, proto.Equal(makeAppend(), &messages[0].message))
}

func TestDamagedBatchIsRefused(t *testing.T) {
	batch := new(Host).finishBatch(appendMessage(startBatch(nil), 1, makeAppend(), 8, exampleClaim), 2, kindMessages, 0)
	for i := range batch {
		_, _, err := parseBatch(batch[:i])
		require.Error(t, err)
		batch[i] ^= 3
		_, _, err = parseBatch(batch)
		require.Equal(t, protocol.Code_INVALID_ARGUMENT, protocol.GetCode(err))
		batch[i] ^= 3
	}
	batch[0] = 2
	_, _, err := parseBatch(batch)
	require.ErrorContains(t, err, "format version is 2")
}

func FuzzDecodeMessages(f *testing.F) {
	f.Add(appendMessage(nil, 1, makeAppend(), 8, exampleClaim))
	f.Fuzz(func(t *testing.T, body []byte) {
		messages, _ := decodeMessages(body, 1, 2)
		for _, m := range messages {
			decoded, err := decodeMessages(appendMessage(nil, m.groupID, &m.message, m.commit, m.claim), 1, 2)
			require.NoError(t, err)
			require.True(t, proto.Equal(&m.message, &decoded[0].message))
		}
	})
}

// FuzzSnapshotChunk checks that no chunk stops the host or writes outside its group.
func FuzzSnapshotChunk(f *testing.F) {
	state := appliedState{5, 2, newConfiguration(&raftpb.ConfState{Voters: makeReplicaIDs(1, 2)}, 0, 0)}
	rows := codec.AppendBytes(codec.AppendBytes(nil, makeGroupKey(1, keyTagAppliedState)), state.appendTo(nil))
	f.Add(codec.AppendBytes(codec.AppendBytes(rows, makeRowKey(KeyPrefix(2), 1)), []byte("outside")))
	f.Add(rows)
	f.Fuzz(func(t *testing.T, rows []byte) {
		host, err := Open(Options{
			FS: vfs.NewMem(), Directory: "raft", Transport: discardTransport{}, NewStateMachine: newSequenceMachine,
			Sizes: GetSmallSizes(),
		})
		require.NoError(t, err)
		defer host.Close()
		replicaID := protocol.NewReplicaID(1, 1)
		require.NoError(t, host.JoinGroup(1, replicaID))
		host.Start(1)
		chunk := append(codec.AppendUints(startBatch(nil), 1, replicaID, 1, 0), rows...)
		err = host.ReceiveSnapshotChunk(host.finishBatch(chunk, 1, kindSnapshotChunk, flagLastChunk))
		status, _ := host.GetStatus(1)
		require.Equal(t, err == nil, status.IsInitialized)
		require.NoError(t, host.Err())
		require.Empty(t, readHistory(t, host, 2))
	})
}

type discardTransport struct{ Transport }

func (discardTransport) Send(protocol.NodeID, []byte) {}
