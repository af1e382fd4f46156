package control

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// raftModel stands in for the groups' leaders. In each round, a group with a quorum takes one step toward the
// map's members: it adds the missing ones as learners or, when those run, replaces the voters jointly, as
// multiraft does. Unlike multiraft, it does not check that the new voters have a quorum: the planner must.
type raftModel struct {
	*mapFixture
	groups map[protocol.GroupID]*modelGroup
	// silences holds the nodes that are not running.
	silences map[protocol.NodeID]time.Duration
	// addedCount is the number of replicas that needed a snapshot.
	addedCount int
	load       loadObservation
}

type modelGroup struct {
	epoch            uint64
	voters, learners []uint64
}

func newRaftModel(t require.TestingT, settings *protocol.Settings, racks ...string) *raftModel {
	m := &raftModel{
		mapFixture: &mapFixture{t: t, View: clustermap.New(newTestGenesis(settings, racks...))},
		groups:     map[protocol.GroupID]*modelGroup{}, silences: map[protocol.NodeID]time.Duration{},
	}
	for _, group := range m.Groups() {
		m.groups[group.Id] = &modelGroup{voters: listReplicaIDs(group.Replicas)}
	}
	return m
}

func listReplicaIDs(replicas []*protocol.Replica) (ids []uint64) {
	for _, replica := range replicas {
		ids = append(ids, replica.Id)
	}
	return ids
}

// filterRunning keeps the replicas whose node runs with their store. A node destroys a replica that the map drops.
func (m *raftModel) filterRunning(groupID protocol.GroupID, ids []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool {
		replica := findRecord(m.Group(groupID).Replicas, func(replica *protocol.Replica) bool {
			return replica.Id == id
		})
		require.NotNil(
			m.t, replica, "the map dropped replica %x, which is in the configuration of group %d", id, groupID,
		)
		_, isStopped := m.silences[replica.NodeID()]
		return isStopped || replica.StoreId != m.Node(replica.NodeID()).StoreId
	})
}

func (m *raftModel) hasQuorum(groupID protocol.GroupID) bool {
	voters := m.groups[groupID].voters
	return 2*len(m.filterRunning(groupID, voters)) > len(voters)
}

func (m *raftModel) stepGroup(group *protocol.Group) {
	state := m.groups[group.Id]
	members := listReplicaIDs(listMembers(group))
	previousLearners := state.learners
	state.learners = nil
	isReady := true
	for _, id := range members {
		if slices.Contains(state.voters, id) {
			continue
		}
		state.learners = append(state.learners, id)
		if !slices.Contains(previousLearners, id) {
			isReady = false
			m.addedCount++
		}
	}
	if isReady && len(m.filterRunning(group.Id, state.learners)) == len(state.learners) {
		state.epoch = group.Epoch
		state.voters = members
		state.learners = nil
	}
}

// runRound takes one second. shouldStep selects the groups whose leaders make progress.
func (m *raftModel) runRound(shouldStep func() bool) {
	heartbeat := new(protocol.HeartbeatRequest)
	observed := newObservation()
	for _, group := range m.Groups() {
		if !m.hasQuorum(group.Id) {
			continue
		}
		if shouldStep() {
			m.stepGroup(group)
			require.True(m.t, m.hasQuorum(group.Id), "a membership change cost group %d its quorum", group.Id)
		}
		state := m.groups[group.Id]
		heartbeat.Groups = append(heartbeat.Groups, &protocol.GroupReport{
			GroupId: group.Id, ConfigurationEpoch: state.epoch, ReplicaIds: slices.Concat(state.voters, state.learners),
			HealthyVoterIds: m.filterRunning(group.Id, state.voters),
		})
	}
	for _, node := range m.Nodes() {
		observed.nodes[node.Id] = nodeObservation{heartbeat: heartbeat}
		_, isStopped := m.silences[node.Id]
		if isStopped {
			m.silences[node.Id] += time.Second
			observed.nodes[node.Id] = nodeObservation{silence: m.silences[node.Id]}
		}
	}
	observed.load = m.load
	m.plan(observed)
}

func (m *raftModel) runRounds(count int) {
	for range count {
		m.runRound(func() bool { return true })
	}
}

// runUntilStable returns the number of rounds before the map stopped changing.
func (m *raftModel) runUntilStable() int {
	const quietRoundCount, maxRoundCount = 10, 1000
	lastChange := 0
	for round := 1; round <= lastChange+quietRoundCount; round++ {
		require.Less(m.t, round, maxRoundCount, "the balancer does not converge")
		epoch := m.Epoch()
		m.runRounds(1)
		if m.Epoch() != epoch {
			lastChange = round
		}
	}
	return lastChange
}

func (m *raftModel) emptyNode(nodeID protocol.NodeID) {
	node := m.Node(nodeID).CloneVT()
	node.StoreId++
	node.Revision = protocol.LatestRevision
	m.register(node)
	delete(m.silences, nodeID)
}

func (m *raftModel) requireFullyReplicated() {
	for _, group := range m.Groups() {
		ids := listReplicaIDs(group.Replicas)
		require.Len(m.t, ids, int(m.Settings().ReplicaCount))
		require.ElementsMatch(m.t, ids, m.filterRunning(group.Id, m.groups[group.Id].voters))
		nodeIDs := map[protocol.NodeID]bool{}
		for _, replica := range group.Replicas {
			nodeIDs[replica.NodeID()] = true
			require.Equal(m.t, stateActive, m.Node(replica.NodeID()).State)
		}
		require.Len(m.t, nodeIDs, len(ids))
		require.True(m.t, nodeIDs[group.PreferredLeaderNodeId])
	}
}

func (m *raftModel) requireBalanced(expectedNodeCount int) {
	replicaCounts := map[protocol.NodeID]int{}
	leaderCounts := map[protocol.NodeID]int{}
	for _, group := range m.Groups() {
		leaderCounts[group.PreferredLeaderNodeId]++
		for _, replica := range group.Replicas {
			replicaCounts[replica.NodeID()]++
		}
	}
	for maxSpread, counts := range map[int]map[protocol.NodeID]int{1: replicaCounts, 2: leaderCounts} {
		require.Len(m.t, counts, expectedNodeCount)
		values := slices.Collect(maps.Values(counts))
		require.LessOrEqual(m.t, slices.Max(values)-slices.Min(values), maxSpread, "counts: %v", counts)
	}
}

func (m *raftModel) requireDistinctRacks() {
	for _, group := range m.Groups() {
		racks := map[string]bool{}
		for _, replica := range group.Replicas {
			racks[m.Node(replica.NodeID()).Rack] = true
		}
		require.Len(m.t, racks, len(group.Replicas))
	}
}

func TestGenesisIsBalancedAndStable(t *testing.T) {
	for _, nodeCount := range []int{3, 4, 5, 6, 9, 12, 30} {
		m := newRaftModel(t, newTestSettings(256), make([]string, nodeCount)...)
		m.requireFullyReplicated()
		m.runUntilStable()
		m.requireBalanced(nodeCount)
		require.Zero(t, m.addedCount)
	}
	m := newRaftModel(t, newTestSettings(256), "a", "a", "a", "b", "b", "b", "c", "c", "c")
	m.requireDistinctRacks()
	m.requireBalanced(9)
}

func TestGenesisInUnequalRacksHasFewRaftPeers(t *testing.T) {
	var racks []string
	for index := range 32 {
		racks = append(racks, []string{"a", "b", "c"}[index/11])
	}
	links := linkSet{}
	for _, group := range newTestGenesis(newTestSettings(256), racks...).Groups {
		links.addGroup(group)
	}
	meanPeerCount := len(links)/len(racks) - 1 // The set also pairs each node with itself.
	require.LessOrEqual(t, meanPeerCount, 8)
}

func TestGenesisIgnoresNodeOrder(t *testing.T) {
	nodes := []*protocol.Node{
		newMetadataNode(1, ""), newMetadataNode(2, ""), newMetadataNode(3, ""), newMetadataNode(4, ""),
	}
	expected := NewGenesis(newTestSettings(8), nodes, &protocol.AccessKey{Id: testAdminKeyID})
	slices.Reverse(nodes)
	require.True(t, expected.EqualVT(NewGenesis(newTestSettings(8), nodes, &protocol.AccessKey{Id: testAdminKeyID})))
}

func TestEmptiedServerIsRefilledAtOnce(t *testing.T) {
	m := newRaftModel(t, newTestSettings(32), "", "", "")
	m.emptyNode(2)
	m.runRounds(4)
	m.requireFullyReplicated()
	require.Equal(t, 33, m.addedCount)
	m.runUntilStable()
	m.requireBalanced(3)
}

func TestDeadServerIsReplacedOnlyAfterRepairDelay(t *testing.T) {
	m := newRaftModel(t, newTestSettings(32), "", "", "", "")
	m.silences[1] = 0
	m.runRounds(59)
	require.Zero(t, m.addedCount)
	m.runUntilStable()
	m.requireFullyReplicated()
	m.requireBalanced(3)
}

func TestGroupWithoutQuorumIsNotChanged(t *testing.T) {
	m := newRaftModel(t, newTestSettings(4), "", "", "")
	m.register(newMetadataNode(4, ""))
	m.silences[1], m.silences[2] = 0, 0
	m.runRounds(100)
	for _, group := range m.Groups() {
		require.EqualValues(t, 1, group.Epoch)
	}
}

func TestAddedServersReceiveReplicasAndLeaders(t *testing.T) {
	m := newRaftModel(t, newTestSettings(256), "", "", "")
	for number := 4; number <= 6; number++ {
		m.register(newMetadataNode(number, ""))
	}
	roundCount := m.runUntilStable()
	m.requireFullyReplicated()
	m.requireBalanced(6)
	t.Logf("%d replicas moved in %d rounds", m.addedCount, roundCount)
	require.LessOrEqual(t, m.addedCount, 257*3/2+maxOptionalMoves)
}

func TestAddedRacksSeparateReplicas(t *testing.T) {
	m := newRaftModel(t, newTestSettings(16), "a", "a", "a")
	m.register(newMetadataNode(4, "b"))
	m.register(newMetadataNode(5, "c"))
	m.runUntilStable()
	m.requireFullyReplicated()
	m.requireDistinctRacks()
}

func TestMoveForBalanceNeverHasTwoVotersInOneRack(t *testing.T) {
	m := newRaftModel(t, newTestSettings(16), "a", "b", "c")
	m.register(newMetadataNode(4, "c"))
	for range 30 {
		m.runRounds(1)
		for groupID, group := range m.groups {
			racks := map[string]bool{}
			for _, id := range group.voters {
				racks[m.Node((&protocol.Replica{Id: id}).NodeID()).Rack] = true
			}
			require.Len(t, racks, len(group.voters), "group %d", groupID)
		}
	}
	require.NotZero(t, m.addedCount)
	m.requireFullyReplicated()
}

func TestLostServerIsReinstatedWhenItsSuccessorFails(t *testing.T) {
	m := newRaftModel(t, newTestSettings(4), "", "", "")
	m.silences[1] = 0
	m.runRounds(70)
	successorID := m.register(newMetadataNode(4, "")).NodeId
	m.runRounds(2)
	require.NotZero(t, m.addedCount)
	m.silences = map[protocol.NodeID]time.Duration{successorID: 0}
	m.runUntilStable()
	m.requireFullyReplicated()
}

func TestMoveThatBeganWithSurplusMemberEnds(t *testing.T) {
	for _, isNewServerDown := range []bool{false, true} {
		m := newRaftModel(t, newTestSettings(4), "", "", "")
		nodeID := m.register(newMetadataNode(4, "")).NodeId
		node := m.Node(nodeID)
		clusterMap := m.Delta(0).CloneVT()
		added := &protocol.Replica{Id: protocol.NewReplicaID(node.Id, uint32(m.Epoch())), StoreId: node.StoreId}
		for _, group := range clusterMap.Groups {
			group.Epoch = m.Epoch()
			group.Replicas = append(group.Replicas, added.CloneVT())
		}
		m.View = clustermap.New(clusterMap)
		if isNewServerDown {
			m.silences[node.Id] = 0
		}
		m.runUntilStable()
		m.requireFullyReplicated()
	}
}

func TestMoveIsAbandonedWhenTheNewServerDies(t *testing.T) {
	m := newRaftModel(t, newTestSettings(16), "", "", "")
	nodeID := m.register(newMetadataNode(4, "")).NodeId
	m.runRounds(2)
	require.NotZero(t, m.addedCount)
	m.silences[nodeID] = 0
	m.runUntilStable()
	m.requireFullyReplicated()
}

func TestDrainSurvivesDeathOfJoiningServer(t *testing.T) {
	m := newRaftModel(t, newTestSettings(16), "", "", "")
	failingNodeID := m.register(newMetadataNode(4, "")).NodeId
	m.register(newMetadataNode(5, ""))
	require.NoError(t, m.drainNode("metadata-01"))
	m.runRounds(2)
	m.silences[failingNodeID] = 0
	m.runUntilStable()
	m.requireFullyReplicated()
	require.Equal(t, stateRemoved, m.Node(1).State)
}

func TestDrainKeepsAMajorityOutsideMaintenance(t *testing.T) {
	m := newRaftModel(t, newTestSettings(16), "rack-1", "rack-1", "rack-2", "rack-2", "rack-3")
	maintainedNodeIDs := []protocol.NodeID{1, 2}
	m.changeDraft(func(d *draft) {
		for _, nodeID := range maintainedNodeIDs {
			getRecord(d.Nodes, nodeID).MaintenanceEndUnixMs = math.MaxInt64
		}
	})
	// The drain leaves two racks, so it needs to be forced.
	request := &protocol.DrainNodeRequest{Name: "metadata-05", IsForced: true}
	require.NoError(t, m.commit(func(d *draft) error { return d.drainNode(request, newObservation()) }))
	m.runUntilStable()
	require.Equal(t, stateRemoved, m.Node(5).State)
	for _, nodeID := range maintainedNodeIDs {
		m.silences[nodeID] = 0
	}
	for _, group := range m.Groups() {
		require.True(t, m.hasQuorum(group.Id), "group %d", group.Id)
	}
}

func TestLeavingReplicaStaysUntilTheLeaderHasSeenTheChange(t *testing.T) {
	m := newRaftModel(t, newTestSettings(1), "", "", "")
	// The second store's replica never enters the configuration, but a leader with an older map could still add it.
	for range 2 {
		m.emptyNode(1)
		m.runRound(func() bool { return false })
	}
	m.runRound(func() bool { return false })
	require.Len(t, m.Group(0).Replicas, 5)
	m.runUntilStable()
	m.requireFullyReplicated()
}

// TestBalancerConvergesAfterRandomFaults injects only faults that leave every group a quorum.
func TestBalancerConvergesAfterRandomFaults(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		settings := newTestSettings(6)
		settings.ReplicaCount = rapid.SampledFrom([]uint32{3, 5}).Draw(t, "replica_count")
		settings.RepairDelayMs = 6000
		rackGenerator := rapid.SampledFrom([]string{"a", "b", "c"})
		m := newRaftModel(t, settings, rapid.SliceOfN(rackGenerator, int(settings.ReplicaCount), 6).Draw(t, "racks")...)
		for range rapid.IntRange(1, 30).Draw(t, "fault_count") {
			node := m.Node(protocol.NodeID(rapid.Uint32Range(1, uint32(len(m.Nodes()))).Draw(t, "node_id")))
			action := rapid.IntRange(0, 5).Draw(t, "action")
			switch {
			case node.State == stateRemoved:
			case action == 0:
				m.register(newMetadataNode(len(m.Nodes())+1, rackGenerator.Draw(t, "rack")))
			case action == 1:
				_ = m.drainNode(node.Name)
			case action <= 3:
				if m.stopIfTolerated(node.Id) && action == 3 {
					m.emptyNode(node.Id)
				}
			default:
				delete(m.silences, node.Id)
			}
			for range rapid.IntRange(0, 8).Draw(t, "round_count") {
				m.runRound(func() bool { return rapid.Bool().Draw(t, "should_step") })
			}
		}
		clear(m.silences)
		m.runUntilStable()
		m.requireFullyReplicated()
		for _, node := range m.Nodes() {
			require.NotEqual(t, stateDraining, node.State)
		}
	})
}

// stopIfTolerated stops a node unless a group's present voters, or its members, would lose their majority.
func (m *raftModel) stopIfTolerated(nodeID protocol.NodeID) bool {
	_, isStopped := m.silences[nodeID]
	if isStopped {
		return true
	}
	m.silences[nodeID] = 0
	for _, group := range m.Groups() {
		members := listReplicaIDs(listMembers(group))
		if !m.hasQuorum(group.Id) || 2*len(m.filterRunning(group.Id, members)) <= len(members) {
			delete(m.silences, nodeID)
			return false
		}
	}
	return true
}
