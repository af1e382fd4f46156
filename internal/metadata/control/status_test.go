package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// The replica of node 1 moves to node 4.
func TestMoveIsFullyReplicatedOnlyIfItMerelyBalances(t *testing.T) {
	for name, test := range map[string]struct {
		healthyNodeIDs  []protocol.NodeID
		sourceState     protocol.State
		silentNodeID    protocol.NodeID
		isSourceEmptied bool
		expected        bool
	}{
		"target is a learner":        {healthyNodeIDs: []protocol.NodeID{1, 2, 3}, expected: true},
		"joint configuration":        {healthyNodeIDs: []protocol.NodeID{1, 2, 3, 4}, expected: true},
		"source has left":            {healthyNodeIDs: []protocol.NodeID{2, 3, 4}, expected: true},
		"another voter lags":         {healthyNodeIDs: []protocol.NodeID{1, 2, 4}},
		"source and target both lag": {healthyNodeIDs: []protocol.NodeID{2, 3}},
		"target is down":             {healthyNodeIDs: []protocol.NodeID{1, 2, 3}, silentNodeID: 4},
		"source is down":             {healthyNodeIDs: []protocol.NodeID{2, 3, 4}, silentNodeID: 1},
		"source is draining":         {healthyNodeIDs: []protocol.NodeID{1, 2, 3, 4}, sourceState: stateDraining},
		"source was emptied":         {healthyNodeIDs: []protocol.NodeID{2, 3, 4}, isSourceEmptied: true},
	} {
		clusterMap := newTestGenesis(newTestSettings(1), "", "", "", "")
		group := &protocol.Group{}
		report := &protocol.GroupReport{}
		observed := newObservation()
		observed.groupReports = map[protocol.GroupID]*protocol.GroupReport{group.Id: report}
		for _, node := range clusterMap.Nodes {
			replica := &protocol.Replica{Id: protocol.NewReplicaID(node.Id, uint32(node.Id)), StoreId: node.StoreId}
			group.Replicas = append(group.Replicas, replica)
			heartbeat := &protocol.HeartbeatRequest{SyncCount: &protocol.SyncCount{StoreId: node.StoreId}}
			observed.nodes[node.Id] = nodeObservation{heartbeat: heartbeat}
		}
		for _, nodeID := range test.healthyNodeIDs {
			report.HealthyVoterIds = append(report.HealthyVoterIds, protocol.NewReplicaID(nodeID, uint32(nodeID)))
		}
		delete(observed.nodes, test.silentNodeID)
		group.Replicas[0].IsLeaving = true
		clusterMap.Nodes[0].State = test.sourceState
		if test.isSourceEmptied {
			clusterMap.Nodes[0].StoreId++
		}
		require.Equal(t, test.expected, isFullyReplicated(clustermap.New(clusterMap), group, observed), name)
	}
}
