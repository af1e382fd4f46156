package netfault

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

const (
	sentBatchCount  = 100
	changingGroupID = 1
	stableGroupID   = 2
	// leaveJointIndex is the log index of the changing group's step.
	leaveJointIndex = 10
)

// appendEntryMessage adds an append of one empty entry that commits its predecessor.
func appendEntryMessage(batch []byte, groupID, index uint64) []byte {
	entryType := raftpb.EntryNormal
	if groupID == changingGroupID && index == leaveJointIndex {
		entryType = raftpb.EntryConfChangeV2
	}
	batch = codec.AppendUints(batch, groupID, 2*uint64(raftpb.MsgApp), 1, 1, 1, 1, index-1, index-1, 0)
	batch = codec.AppendBytes(batch, nil)
	batch = codec.AppendUints(batch, 1, 1, uint64(entryType))
	return codec.AppendBytes(batch, nil)
}

// sendBatches sends sentBatchCount batches with an append for both groups under rule, over 10 s, and then an
// empty one without it. It returns the commit indexes that have arrived, by group ID, and the reported steps.
func sendBatches(t *testing.T, rule BatchRule) (received map[uint64][]uint64, stepNames []string) {
	received = map[uint64][]uint64{}
	var mutex sync.Mutex
	synctest.Test(t, func(t *testing.T) {
		links := NewLinks(func(name string) { stepNames = append(stepNames, name) })
		handleBatch := func(call *rpc.Call, _ *protocol.Empty) {
			mutex.Lock()
			defer mutex.Unlock()
			for _, message := range splitBatch(call.Payload().Bytes) {
				received[message.groupID] = append(received[message.groupID], message.commitIndex)
			}
			call.Reply(nil)
		}
		pool := connectToServer(t, links, func(server *rpc.Server) {
			rpc.HandleAsync(server, protocol.Method_RAFT_MESSAGES, rpc.AccessKey, handleBatch)
		})
		links.SetRules(map[string]Rule{serverAddress: {Batches: rule}})
		for index := uint64(1); index <= sentBatchCount; index++ {
			batch := appendEntryMessage(make([]byte, batchHeaderBytes), changingGroupID, index)
			batch = appendEntryMessage(batch, stableGroupID, index)
			batch[batchKindOffset] = batchKindMessages
			pool.Send(serverAddress, rpc.Request{Method: protocol.Method_RAFT_MESSAGES, Payload: [][]byte{batch}})
			time.Sleep(100 * time.Millisecond)
		}
		links.SetRules(nil)
		time.Sleep(rule.MaxReorderDelay)
		emptyBatch := make([]byte, batchHeaderBytes)
		pool.Send(serverAddress, rpc.Request{Method: protocol.Method_RAFT_MESSAGES, Payload: [][]byte{emptyBatch}})
		synctest.Wait()
	})
	return received, stepNames
}

func TestLostBatchesNeverArrive(t *testing.T) {
	received, _ := sendBatches(t, BatchRule{LossProbability: 0.5})
	require.NotEmpty(t, received[stableGroupID])
	require.Less(t, len(received[stableGroupID]), sentBatchCount)
}

func TestReorderedBatchesArriveLate(t *testing.T) {
	received, _ := sendBatches(t, BatchRule{ReorderProbability: 0.5, MaxReorderDelay: time.Second})
	require.Len(t, received[stableGroupID], sentBatchCount)
	require.False(t, slices.IsSorted(received[stableGroupID]))
}

func TestStepOutageDropsOnlyItsGroupAndEnds(t *testing.T) {
	received, stepNames := sendBatches(t, BatchRule{StepOutageProbability: 1, OutageStepName: StepLeaveJoint})
	require.Equal(t, []string{StepLeaveJoint}, stepNames)
	require.Len(t, received[stableGroupID], sentBatchCount)
	require.Equal(t, received[stableGroupID][:leaveJointIndex-1], received[changingGroupID][:leaveJointIndex-1])
	require.NotContains(t, received[changingGroupID], uint64(leaveJointIndex+1))
	require.Contains(t, received[changingGroupID], uint64(sentBatchCount-1))
}

func TestLinkWideStepOutageDropsOtherGroups(t *testing.T) {
	rule := BatchRule{StepOutageProbability: 1, OutageStepName: StepLeaveJoint, IsOutageLinkWide: true}
	received, _ := sendBatches(t, rule)
	require.NotContains(t, received[stableGroupID], uint64(leaveJointIndex+1))
	require.Contains(t, received[stableGroupID], uint64(sentBatchCount-1))
}

func TestStepOutageSkipsOtherSteps(t *testing.T) {
	received, _ := sendBatches(t, BatchRule{StepOutageProbability: 1, OutageStepName: StepEnterJoint})
	require.Len(t, received[changingGroupID], sentBatchCount)
}

func TestStepOutagesSpareOneRandomPeer(t *testing.T) {
	sparedCounts := map[int]int{}
	for range 1000 {
		draw := newStepDraw(step{name: StepLeaveJoint}, BatchRule{}, simnet.NewRandom(rand.Uint64()))
		var sparedIndexes []int
		for peerIndex := range movePeerCount {
			isSelected := draw.selectNextPeer(2.0 / 3)
			if !isSelected {
				sparedIndexes = append(sparedIndexes, peerIndex)
			}
		}
		require.Len(t, sparedIndexes, 1)
		sparedCounts[sparedIndexes[0]]++
	}
	require.Len(t, sparedCounts, movePeerCount)
}
