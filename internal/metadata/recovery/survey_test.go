package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestRunDoesNotGiveUpUnusableReplicasOfServerThatStops(t *testing.T) {
	const listedStoreID = 7
	view := clustermap.New(&protocol.ClusterMap{
		Epoch: 1, Settings: &protocol.Settings{ShardCount: 1},
		Nodes:  []*protocol.Node{{Id: 1, Name: "metadata-1", StoreId: listedStoreID}},
		Groups: []*protocol.Group{{}, {Id: protocol.ControlGroupID}},
	})
	for name, response := range map[string]*protocol.GetReplicasResponse{
		"damaged": {
			Node: &protocol.Node{StoreId: listedStoreID}, AppliedEpoch: 1,
			DamagedReplicas: []*protocol.ReplicaReport{{LastIndex: 100}},
		},
		"quarantined": {
			Node:              &protocol.Node{StoreId: listedStoreID + 1},
			QuarantinedStores: []*protocol.QuarantinedStore{{StoreId: listedStoreID}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			answered := &survey{view: view, servers: []*server{{name: "metadata-1", GetReplicasResponse: response}}}
			for _, discardsDamagedReplicas := range []bool{false, true} {
				c, err := newCoordinator(t.Context(), Options{DiscardsDamagedReplicas: discardsDamagedReplicas})
				require.NoError(t, err)
				c.recordSurvivors(answered)
				require.NoError(t, c.checkSurvivors(answered))
				err = c.checkSurvivors(&survey{view: view})
				require.Equal(t, discardsDamagedReplicas, err == nil, err)
			}
		})
	}
}
