package multiraft

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/raftlog"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

var moveStateCount = flag.Int("move-states", 150, "states per case of TestMoveFinishesFromEveryState")

// replicaMove is a change of a group's voters.
type replicaMove struct {
	name                 string
	oldVoters, newVoters []uint64
}

// replicaMoves holds the changes that the control group makes. It replaces a voter, except that a move for
// balance in v0.1.0 added one and later removed another.
var replicaMoves = []replicaMove{
	{"replace 1 of 1", makeReplicaIDs(1), makeReplicaIDs(2)},
	{"add to 1", makeReplicaIDs(1), makeReplicaIDs(1, 2)},
	{"remove 1 of 2", makeReplicaIDs(1, 2), makeReplicaIDs(2)},
	{"replace 1 of 3", makeReplicaIDs(1, 2, 3), makeReplicaIDs(2, 3, 4)},
	{"add to 3", makeReplicaIDs(1, 2, 3), makeReplicaIDs(1, 2, 3, 4)},
	{"remove 1 of 4", makeReplicaIDs(1, 2, 3, 4), makeReplicaIDs(2, 3, 4)},
	{"replace 1 of 5", makeReplicaIDs(1, 2, 3, 4, 5), makeReplicaIDs(2, 3, 4, 5, 6)},
	{"add to 5", makeReplicaIDs(1, 2, 3, 4, 5), makeReplicaIDs(1, 2, 3, 4, 5, 6)},
	{"remove 1 of 6", makeReplicaIDs(1, 2, 3, 4, 5, 6), makeReplicaIDs(2, 3, 4, 5, 6)},
}

func listTestedMoves() []replicaMove {
	return slices.DeleteFunc(slices.Clone(replicaMoves), func(move replicaMove) bool {
		return testing.Short() && move.name != "replace 1 of 3"
	})
}

func (m replicaMove) listAddedIDs() []uint64 { return subtractIDs(m.newVoters, m.oldVoters) }

func (m replicaMove) listReplicaIDs() []uint64 { return slices.Concat(m.oldVoters, m.listAddedIDs()) }

// toleratesLoss reports whether the old and the new voters keep a majority without lostIDs.
func (m replicaMove) toleratesLoss(lostIDs []uint64) bool {
	isAlive := func(replicaID uint64) bool { return !slices.Contains(lostIDs, replicaID) }
	return hasMajority(m.oldVoters, isAlive) && hasMajority(m.newVoters, isAlive)
}

// The indexes of the configuration changes in the log of a move. The other entries are writes.
const (
	firstMoveIndex    = 2
	addLearnerIndex   = 3
	enterJointIndex   = 4
	leaveJointIndex   = 6
	completeMoveIndex = 8

	moveTerm  = 2
	moveEpoch = 1
)

// makeLog returns the entries from firstMoveIndex to completeMoveIndex.
func (m replicaMove) makeLog(t *testing.T) (entries []*raftpb.Entry) {
	update := makeChanges(raftpb.ConfChangeUpdateNode, m.newVoters[:1])
	voterChanges := slices.Concat(
		makeChanges(raftpb.ConfChangeAddNode, m.listAddedIDs()),
		makeChanges(raftpb.ConfChangeRemoveNode, subtractIDs(m.oldVoters, m.newVoters)))
	changes := map[uint64]*raftpb.ConfChangeV2{
		addLearnerIndex:   {Changes: makeChanges(raftpb.ConfChangeAddLearnerNode, m.listAddedIDs())},
		enterJointIndex:   {Changes: voterChanges, Transition: raftpb.ConfChangeTransitionJointExplicit.Enum()},
		leaveJointIndex:   {},
		completeMoveIndex: {Changes: update},
	}
	if len(m.listAddedIDs()) == 0 {
		changes[addLearnerIndex].Changes = update // The last entry of the preceding move.
	}
	for index := uint64(firstMoveIndex); index <= completeMoveIndex; index++ {
		write := fmt.Append(nil, "write ", index)
		entry := new(raftlog.EntryStorage).Initialize(index, moveTerm, raftpb.EntryNormal, write)
		change := changes[index]
		if change != nil {
			var completedEpoch uint64
			if index == completeMoveIndex {
				completedEpoch = moveEpoch
			}
			change.Context = codec.AppendUints(nil, moveEpoch, completedEpoch)
			data, err := proto.Marshal(change)
			require.NoError(t, err)
			entry.Type = raftpb.EntryConfChangeV2.Enum()
			entry.Data = data
		}
		entries = append(entries, entry)
	}
	return entries
}

// replicaProgress is what one replica has stored of the log of a move.
type replicaProgress struct{ lastIndex, commitIndex uint64 }

// moveState holds the progress of each replica, by node ID.
type moveState [7]replicaProgress

// computeCommitIndex returns the last entry that a leader can have committed in state.
func (m replicaMove) computeCommitIndex(state moveState) uint64 {
	for index := uint64(firstMoveIndex); ; index++ {
		hasEntry := func(replicaID uint64) bool { return state[getNodeID(replicaID)].lastIndex >= index }
		// A write is committed in the configuration before the preceding change if one acknowledgement covers both.
		lacksOldMajority := index <= leaveJointIndex && !hasMajority(m.oldVoters, hasEntry)
		lacksNewMajority := index >= leaveJointIndex && !hasMajority(m.newVoters, hasEntry)
		if lacksOldMajority || lacksNewMajority {
			return index - 1
		}
	}
}

// drawStates returns count distinct states that message loss can produce, or all of them if there are fewer.
// A commit index may lag by any number of configuration changes, as it could in v0.1.0.
func (m replicaMove) drawStates(lostIDs []uint64, count int) (states []moveState) {
	const maxRejectedDraws = 100_000
	isDrawn := map[moveState]bool{}
	for rejectedCount := 0; len(states) < count && rejectedCount < maxRejectedDraws; rejectedCount++ {
		var state moveState
		proposedIndex := firstMoveIndex + rand.Uint64N(completeMoveIndex-firstMoveIndex+1)
		for _, replicaID := range m.listReplicaIDs() {
			state[getNodeID(replicaID)].lastIndex = proposedIndex
			if !slices.Contains(lostIDs, replicaID) {
				state[getNodeID(replicaID)].lastIndex -= rand.Uint64N(proposedIndex - firstMoveIndex + 1)
			}
		}
		commitIndex := m.computeCommitIndex(state)
		pendingChanges := slices.DeleteFunc(
			[]uint64{addLearnerIndex, enterJointIndex, leaveJointIndex, completeMoveIndex},
			func(index uint64) bool { return index <= commitIndex || index > proposedIndex })
		for _, replicaID := range subtractIDs(m.listReplicaIDs(), lostIDs) {
			progress := &state[getNodeID(replicaID)]
			progress.commitIndex = firstMoveIndex + rand.Uint64N(min(progress.lastIndex, commitIndex)-firstMoveIndex+1)
		}
		if len(pendingChanges) <= 1 && !isDrawn[state] {
			isDrawn[state] = true
			states = append(states, state)
			rejectedCount = 0
		}
	}
	return states
}

// storeStates adds one replica per state to the store of a stopped node. Group i has states[i].
func (c *testCluster) storeStates(move replicaMove, replicaID uint64, states []moveState) {
	host, err := c.openHost(getNodeID(replicaID))
	require.NoError(c.t, err)
	var replicas []InitialReplica
	for groupID := range states {
		replicas = append(replicas, InitialReplica{protocol.GroupID(groupID), replicaID, move.oldVoters})
	}
	require.NoError(c.t, host.addGroups(replicas))
	entries := move.makeLog(c.t)
	require.NoError(c.t, host.changeLog(func() error {
		for groupID, state := range states {
			progress := state[getNodeID(replicaID)]
			hardState := raftlog.HardState{Term: moveTerm, Commit: progress.commitIndex}
			host.getGroup(protocol.GroupID(groupID)).log.Save(hardState, entries[:progress.lastIndex-firstMoveIndex+1])
		}
		return nil
	}))
	require.NoError(c.t, host.Close())
}

// TestMoveFinishesFromEveryState starts one group from each combination of log lengths and commit indexes that an
// interrupted move can leave, without the lost replicas. It samples the combinations unless -move-states is large.
func TestMoveFinishesFromEveryState(t *testing.T) {
	for _, move := range listTestedMoves() {
		// Node 1 may leave and the last node may join. The nodes between them are interchangeable.
		lastID := protocol.NodeID(len(move.listReplicaIDs()))
		for _, lostNodeIDs := range [][]protocol.NodeID{
			{}, {1}, {2}, {lastID}, {1, 2}, {1, lastID}, {2, 3}, {2, lastID},
		} {
			lostIDs := makeReplicaIDs(lostNodeIDs...)
			if !move.toleratesLoss(lostIDs) {
				continue
			}
			t.Run(fmt.Sprintf("%s without %v", move.name, lostNodeIDs), func(t *testing.T) {
				t.Parallel()
				states := move.drawStates(lostIDs, *moveStateCount)
				t.Logf("%d states", len(states))
				for chunk := range slices.Chunk(states, 500) {
					synctest.Test(t, func(t *testing.T) { resumeMoves(t, move, lostIDs, chunk) })
				}
			})
		}
	}
}

// finishMove completes a move, or omits its added replica if that is lost, as the control group does.
func (c *testCluster) finishMove(move replicaMove, lostIDs []uint64) {
	c.t.Helper()
	if len(subtractIDs(lostIDs, move.oldVoters)) > 0 {
		c.setMembership(moveEpoch+1, subtractIDs(move.newVoters, move.listAddedIDs()))
	} else {
		c.setMembership(moveEpoch, move.newVoters)
	}
}

// Only the leaving replica can be elected. It commits the leave-joint entry, which ends its leadership.
func TestLeaderThatRemovesItselfNominatesSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		move := replicaMove{oldVoters: makeReplicaIDs(1, 2, 3), newVoters: makeReplicaIDs(2, 3, 4)}
		longLog := replicaProgress{lastIndex: leaveJointIndex, commitIndex: enterJointIndex}
		shortLog := replicaProgress{lastIndex: enterJointIndex, commitIndex: enterJointIndex}
		state := moveState{1: longLog, 2: longLog, 3: shortLog, 4: shortLog}
		const minElectionTimeout = (raftElectionTicks - 1) * ticksPerRaftTick * tickInterval
		require.Less(t, resumeMoves(t, move, makeReplicaIDs(2), []moveState{state}), minElectionTimeout)
	})
}

// resumeMoves finishes a move from each state, and returns the time until all groups had a leader.
func resumeMoves(t *testing.T, move replicaMove, lostIDs []uint64, states []moveState) (electionTime time.Duration) {
	c := startCluster(t, len(move.listReplicaIDs()), 0, 0)
	for _, node := range c.nodes {
		c.crash(node.id)
	}
	c.groupCount = uint32(len(states))
	for _, replicaID := range subtractIDs(move.listReplicaIDs(), lostIDs) {
		c.storeStates(move, replicaID, states)
		c.restart(getNodeID(replicaID))
	}
	for groupID, state := range states {
		hasLeader := func() bool { return c.findLeader(protocol.GroupID(groupID)) != 0 }
		electionTime += c.waitUntil(fmt.Sprintf("state %v has a leader", state), hasLeader)
	}
	c.finishMove(move, lostIDs)
	entries := move.makeLog(t)
	for groupID, state := range states {
		history := readHistory(t, c.getHost(c.findLeader(protocol.GroupID(groupID))), protocol.GroupID(groupID))
		for _, entry := range entries[:move.computeCommitIndex(state)-firstMoveIndex+1] {
			if entry.GetType() == raftpb.EntryNormal {
				require.Contains(t, history, string(entry.Data), "state %+v", state)
			}
		}
	}
	return electionTime
}

// TestMoveSurvivesCrashAtEveryStep moves replicas under load. The groups start 1 ms apart, which is the network's
// delay, so one crash interrupts them at all steps.
func TestMoveSurvivesCrashAtEveryStep(t *testing.T) {
	for _, move := range listTestedMoves() {
		lastID := protocol.NodeID(len(move.listReplicaIDs()))
		for leaderID := protocol.NodeID(1); leaderID <= protocol.NodeID(min(len(move.oldVoters), 2)); leaderID++ {
			for _, crashedID := range slices.Compact([]protocol.NodeID{1, 2, lastID}) {
				for _, isLost := range slices.Compact([]bool{false, move.toleratesLoss(makeReplicaIDs(crashedID))}) {
					name := fmt.Sprintf("%s leader=%d crashed=%d lost=%t", move.name, leaderID, crashedID, isLost)
					t.Run(name, func(t *testing.T) {
						t.Parallel()
						synctest.Test(t, func(t *testing.T) { crashDuringMoves(t, move, leaderID, crashedID, isLost) })
					})
				}
			}
		}
	}
}

func crashDuringMoves(t *testing.T, move replicaMove, leaderID, crashedID protocol.NodeID, isLost bool) {
	c := startCluster(t, len(move.listReplicaIDs()), len(move.oldVoters), 96)
	c.moveLeaders(leaderID)
	for _, replicaID := range move.listAddedIDs() {
		c.joinGroups(replicaID)
	}
	stopClients := c.startClients(32)
	defer stopClients()
	for groupID := range protocol.GroupID(c.groupCount) {
		c.announceGroupMembership(groupID, moveEpoch, move.newVoters)
		time.Sleep(networkDelay)
	}
	c.crash(crashedID)
	lostIDs := makeReplicaIDs(crashedID)
	if !isLost {
		c.restart(crashedID)
		lostIDs = nil
	}
	t.Logf("all groups had a leader after %s", c.waitForLeaders())
	c.finishMove(move, lostIDs)
	stopClients()
	var nodeIDs []protocol.NodeID
	for _, replicaID := range subtractIDs(move.newVoters, lostIDs) {
		nodeIDs = append(nodeIDs, getNodeID(replicaID))
	}
	c.requireConvergence(nodeIDs...)
}
