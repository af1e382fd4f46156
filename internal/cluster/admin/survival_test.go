package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestLeavingReplicasDoNotRaiseTheTolerance(t *testing.T) {
	for leavingCount, expectedLossCount := range map[int]int{0: 2, 2: 1} {
		clusterMap := &protocol.ClusterMap{Settings: &protocol.Settings{}}
		group := &protocol.Group{}
		for index := range 5 {
			node := &protocol.Node{Id: protocol.NodeID(index + 1), Name: fmt.Sprint("metadata-", index)}
			clusterMap.Nodes = append(clusterMap.Nodes, node)
			replica := &protocol.Replica{Id: protocol.NewReplicaID(node.Id, 1), IsLeaving: index < leavingCount}
			group.Replicas = append(group.Replicas, replica)
		}
		basis := &survivalBasis{}
		basis.addGroup(clustermap.New(clusterMap), group, nil, func(*protocol.Replica) bool { return true })
		require.Equal(t, expectedLossCount, countToleratedLosses(basis.groups, (*protocol.Node).GetName))

		basis = &survivalBasis{}
		isWorking := func(replica *protocol.Replica) bool { return replica != group.Replicas[4] }
		basis.addGroup(clustermap.New(clusterMap), group, nil, isWorking)
		require.Equal(t, expectedLossCount-1, countToleratedLosses(basis.groups, (*protocol.Node).GetName))
	}
}

func TestRackInTwoZonesIsNotBoundedByTheZoneRule(t *testing.T) {
	basis := &survivalBasis{settings: &protocol.Settings{DataFragmentCount: 4, ParityFragmentCount: 2}}
	basis.IsZoneRuleInForce = true
	for index := range 3 {
		basis.servers = append(basis.servers, &protocol.Node{
			Name: fmt.Sprint("storage-", index), Role: protocol.Role_ROLE_STORAGE, Rack: "rack-1", Zone: "a",
		})
	}
	require.Empty(t, basis.findStripeObstacle("rack", (*protocol.Node).GetRack))
	basis.servers[2].Zone = "b"
	require.Equal(t, `rack "rack-1" has storage servers in zones "a" and "b"`,
		basis.findStripeObstacle("rack", (*protocol.Node).GetRack))
	require.Empty(t, basis.findStripeObstacle("zone", (*protocol.Node).GetZone))
}
