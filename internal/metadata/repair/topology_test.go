package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestRestartedDrainInvalidatesCount(t *testing.T) {
	newDrainingTopology := func(drainEpoch uint64) *topology {
		disk := &protocol.Disk{Epoch: 1, Id: 1, NodeId: 1, State: protocol.State_STATE_DRAINING, DrainEpoch: drainEpoch}
		clusterMap := &protocol.ClusterMap{Nodes: []*protocol.Node{{Epoch: 1, Id: 1}}, Disks: []*protocol.Disk{disk}}
		return newTopology(clustermap.New(clusterMap))
	}
	require.False(t, compareTopologies(newDrainingTopology(1), newDrainingTopology(1)).hasHealthChanged)
	require.True(t, compareTopologies(newDrainingTopology(1), newDrainingTopology(3)).hasHealthChanged)
}
