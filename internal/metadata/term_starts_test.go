package metadata

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// newStorageView has one storage server for each of diskStates, with IDs from 1.
func newStorageView(revision uint32, diskStates ...protocol.State) *clustermap.View {
	clusterMap := &protocol.ClusterMap{}
	for index, state := range diskStates {
		node := &protocol.Node{Id: protocol.NodeID(index + 1), Role: protocol.Role_ROLE_STORAGE, Revision: revision}
		disk := &protocol.Disk{Id: protocol.DiskID(node.Id), NodeId: node.Id, State: state}
		clusterMap.Nodes = append(clusterMap.Nodes, node)
		clusterMap.Disks = append(clusterMap.Disks, disk)
	}
	return clustermap.New(clusterMap)
}

func TestStorageUpgradeChangesServersHash(t *testing.T) {
	require.NotEqual(t,
		hashStorageServers(newStorageView(protocol.Revision2, protocol.State_STATE_ACTIVE)),
		hashStorageServers(newStorageView(protocol.Revision3, protocol.State_STATE_ACTIVE)))
}

func TestPollStayingServersRequiresHalfAfterAnyDrain(t *testing.T) {
	const active, draining = protocol.State_STATE_ACTIVE, protocol.State_STATE_DRAINING
	view := newStorageView(protocol.Revision3, active, active, active, draining, draining, draining)
	pollWithHolders := func(holderIDs ...protocol.NodeID) bool {
		return pollStayingServers(t.Context(), view, func(_ context.Context, node *protocol.Node) bool {
			return slices.Contains(holderIDs, node.Id)
		})
	}
	require.True(t, pollWithHolders(1, 2, 3))
	require.True(t, pollWithHolders(1, 2, 4, 5))
	require.False(t, pollWithHolders(1, 2, 4))
	require.False(t, pollWithHolders(1, 4, 5, 6))
}
