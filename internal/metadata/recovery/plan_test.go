package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestQuarantinedStoreMayHavePassiveReplica(t *testing.T) {
	const genesisID, recoveryEpoch = 7, 10
	for name, test := range map[string]struct {
		genesisID, epoch                   uint64
		isConfirmed, hasRejoined, expected bool
	}{
		"fenced":              {genesisID: genesisID, epoch: recoveryEpoch, expected: true},
		"before the recovery": {genesisID: genesisID, epoch: recoveryEpoch - 1},
		"other genesis":       {genesisID: genesisID + 1, epoch: recoveryEpoch},
		"confirmed":           {genesisID: genesisID, epoch: recoveryEpoch, isConfirmed: true},
		"rejoined":            {genesisID: genesisID, epoch: recoveryEpoch, hasRejoined: true},
	} {
		t.Run(name, func(t *testing.T) {
			group := &protocol.Group{Recovery: &protocol.Recovery{Epoch: recoveryEpoch, IsConfirmed: test.isConfirmed}}
			holder := &server{name: "metadata-1"}
			s := &survey{view: clustermap.New(&protocol.ClusterMap{GenesisId: genesisID})}
			if test.hasRejoined {
				report := &protocol.ReplicaReport{ReplicaId: 1, VoterIds: []uint64{1}}
				s.replicas = map[protocol.GroupID][]replica{group.Id: {{report, holder}}}
			}
			store := &protocol.QuarantinedStore{StoreId: 1, GenesisId: test.genesisID, Epoch: test.epoch}
			require.Equal(t, test.expected, s.mayHaveReplica(holder, store, group))
		})
	}
}

// A recovery may choose an empty store that then joins a concurrent genesis, and is quarantined for that.
func TestQuarantinedStoreOfAnotherGenesisHasNoReplica(t *testing.T) {
	const genesisID, storeID = 7, 1
	s := &survey{view: clustermap.New(&protocol.ClusterMap{GenesisId: genesisID})}
	group := &protocol.Group{Replicas: []*protocol.Replica{{StoreId: storeID}}}
	for storeGenesisID, expected := range map[uint64]bool{genesisID: true, 0: true, genesisID + 1: false} {
		store := &protocol.QuarantinedStore{StoreId: storeID, GenesisId: storeGenesisID}
		require.Equal(t, expected, s.mayHaveReplica(&server{}, store, group), "genesis ID %d", storeGenesisID)
	}
}

func TestReplacedReplicaDoesNotDisplaceLaterDivergedSurvivorSilently(t *testing.T) {
	newReplica := func(name string, report *protocol.ReplicaReport) replica {
		return replica{report, &server{name: name, GetReplicasResponse: &protocol.GetReplicasResponse{}}}
	}
	diverged := newReplica("metadata-1", &protocol.ReplicaReport{
		ReplicaId: 1, VoterIds: []uint64{1, 2, 3}, LastTerm: 3, LastIndex: 100, IsInMinority: true,
	})
	replaced := newReplica("metadata-4", &protocol.ReplicaReport{
		ReplicaId: 4, VoterIds: []uint64{5}, LastTerm: 2, LastIndex: 10,
	})
	s := &survey{replicas: map[protocol.GroupID][]replica{0: {diverged, replaced}}}
	p := &planner{survey: s, coordinator: &coordinator{}, groupCounts: map[*server]int{}}
	plan := &Plan{Groups: []GroupPlan{p.planGroup(&protocol.Group{})}}
	require.ErrorContains(t, p.coordinator.checkUnusableReplicas(plan), `shard 0 has later entries on "metadata-1"`)
}
