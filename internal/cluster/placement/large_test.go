package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestPickBesideAnExcludedRackVisitsFewDisks(t *testing.T) {
	const nodeCount, disksPerNode, rackCount, fragmentCount = 1000, 24, 6, 11
	clusterMap := &protocol.ClusterMap{Epoch: 1, Settings: &protocol.Settings{MaxFragmentsPerRack: 3}}
	for id := protocol.NodeID(1); id <= nodeCount; id++ {
		node := &protocol.Node{Id: id, Name: fmt.Sprint(id), Rack: fmt.Sprint(id % rackCount)}
		clusterMap.Nodes = append(clusterMap.Nodes, node)
		for range disksPerNode {
			diskID := protocol.DiskID(len(clusterMap.Disks) + 1)
			clusterMap.Disks = append(clusterMap.Disks, &protocol.Disk{Id: diskID, NodeId: id})
		}
	}
	view := clustermap.New(clusterMap)
	visitCount := 0
	diskIDs, err := NewPicker(view).Pick(fragmentCount, nil, func(diskID protocol.DiskID) bool {
		visitCount++
		return view.NodeByDisk(diskID).Rack == "0"
	})
	require.NoError(t, err)
	require.NoError(t, ValidateStripe(view, diskIDs))
	require.Less(t, visitCount, nodeCount)
}
