package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestNewSpellingRenamesWholeFailureDomain(t *testing.T) {
	f := newMapFixture(t)
	nodes := []*protocol.Node{newStorageNode(1), newStorageNode(2)}
	var nodeIDs []protocol.NodeID
	for index, node := range nodes {
		node.Machine = "Host_1"
		node.Rack = "Rack_1"
		nodeIDs = append(nodeIDs, f.register(node, newDisk("/a", uint64(11+index))).NodeId)
		node.Machine = "host-1"
		node.Rack = "rack-1"
	}
	for index, node := range nodes {
		f.register(node, newDisk("/a", uint64(11+index)))
		for _, nodeID := range nodeIDs {
			require.Equal(t, "host-1", f.Node(nodeID).Machine)
			require.Equal(t, "rack-1", f.Node(nodeID).Rack)
			require.False(t, f.Node(nodeID).IsRelabeling, "no failure domain has changed")
		}
	}

	outsider := newStorageNode(3)
	f.register(outsider)
	outsider.Rack = "Rack_1"
	_, err := f.send(f.newRegistration(outsider))
	require.ErrorContains(t, err, "which differ only", "only a member of the rack may rename it")
}
