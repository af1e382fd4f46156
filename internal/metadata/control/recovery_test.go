package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// The epochs of recoveries that are a multiple of 2,048 s apart have the same lower 32 bits.
func TestRecoveriesOfTheControlGroupRepeatNoReplicaID(t *testing.T) {
	clusterMap := newTestGenesis(newTestSettings(4), "", "", "")
	target := clusterMap.Nodes[0]
	assignment := &protocol.GroupAssignment{GroupId: protocol.ControlGroupID, StoreId: target.StoreId}
	for index := range int64(3) {
		previousSequence := newDraft(clusterMap).getReplicaSequence()
		var err error
		clusterMap, err = NewRecoveredMap(clusterMap, target, assignment, time.Unix(2048*(1_000_000+index), 0))
		require.NoError(t, err)
		replicaID := newDraft(clusterMap).findGroup(protocol.ControlGroupID).Replicas[0].Id
		require.Greater(t, uint32(replicaID), previousSequence+1_000_000)
		require.Equal(t, uint32(replicaID)+1, newDraft(clusterMap).getReplicaSequence())
	}
}

func TestDelayedAssignmentRecoversNoShardAgain(t *testing.T) {
	d := newDraft(newTestGenesis(newTestSettings(4), "", "", ""))
	assignment := &protocol.GroupAssignment{GroupId: 2, StoreId: d.Nodes[0].StoreId}
	request := &protocol.RecoverGroupsRequest{KnownEpoch: 1, Assignments: []*protocol.GroupAssignment{assignment}}
	require.NoError(t, d.recoverGroups(request, time.Now()))
	require.Len(t, d.computeDelta().Groups, 1)
	d = newDraft(d.ClusterMap)
	require.NoError(t, d.recoverGroups(request, time.Now()))
	require.Nil(t, d.computeDelta())

	assignment.GroupId = protocol.ControlGroupID
	require.ErrorContains(t, d.recoverGroups(request, time.Now()), "lacks shard")
}

func TestAssignmentSkipsAShardWhoseServerHasReturned(t *testing.T) {
	d := newDraft(newTestGenesis(newTestSettings(4), "", "", ""))
	d.Nodes[1].StartId++
	require.Len(t, d.computeDelta().Nodes, 1)
	d = newDraft(d.ClusterMap)
	assignment := &protocol.GroupAssignment{GroupId: 2, StoreId: d.Nodes[0].StoreId}
	request := &protocol.RecoverGroupsRequest{KnownEpoch: 1, Assignments: []*protocol.GroupAssignment{assignment}}
	require.NoError(t, d.recoverGroups(request, time.Now()))
	require.Nil(t, d.findGroup(2).Recovery)
	request.KnownEpoch = 2
	require.NoError(t, d.recoverGroups(request, time.Now()))
	require.NotNil(t, d.findGroup(2).Recovery)
}

func TestDelayedConfirmationConfirmsNoLaterRecovery(t *testing.T) {
	d := newDraft(&protocol.ClusterMap{Groups: []*protocol.Group{{Recovery: &protocol.Recovery{Epoch: 7}}}})
	require.NoError(t, d.confirmRecovery(&protocol.ConfirmRecoveryRequest{KnownEpoch: 6}))
	require.True(t, d.Groups[0].HasUnconfirmedRecovery())
	require.NoError(t, d.confirmRecovery(&protocol.ConfirmRecoveryRequest{KnownEpoch: 7}))
	require.False(t, d.Groups[0].HasUnconfirmedRecovery())
}
