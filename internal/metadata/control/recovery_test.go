package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestBucketIDsInTheShardsAreNotReusedAfterRecovery(t *testing.T) {
	clusterMap := &protocol.ClusterMap{Epoch: 7, Buckets: []*protocol.Bucket{{Id: 1, Name: "runs"}}}
	for _, highestID := range []protocol.BucketID{1, 3, 2} {
		AddRecoveredBuckets(clusterMap, highestID)
	}
	require.Len(t, clusterMap.Buckets, 3)
	require.Equal(t, "runs", getRecord(clusterMap.Buckets, 1).Name)
	expected := &protocol.Bucket{Epoch: 7, Id: 3, Name: "recovered-3", SealGeneration: 7}
	require.True(t, getRecord(clusterMap.Buckets, 3).EqualVT(expected))
}

func TestRecoveryDrainsRemovedDisksThatAnOlderShardMayReference(t *testing.T) {
	clusterMap := &protocol.ClusterMap{
		Nodes:  []*protocol.Node{{Id: 1, State: stateRemoved}},
		Disks:  []*protocol.Disk{{Id: 1, NodeId: 1, State: stateRemoved}, {Id: 2, NodeId: 1, State: stateRemoved}},
		Groups: []*protocol.Group{{Recovery: &protocol.Recovery{}}},
	}
	AddRecoveredShard(clusterMap, 0, 0, map[protocol.DiskID]protocol.State{1: stateRemoved})
	require.Equal(t, stateRemoved, clusterMap.Disks[0].State)
	require.Equal(t, stateDraining, clusterMap.Disks[1].State)
	require.Equal(t, stateDraining, clusterMap.Nodes[0].State)
}

func TestDelayedConfirmationConfirmsNoLaterRecovery(t *testing.T) {
	d := newDraft(&protocol.ClusterMap{Groups: []*protocol.Group{{Recovery: &protocol.Recovery{Epoch: 7}}}})
	require.NoError(t, d.confirmRecovery(&protocol.ConfirmRecoveryRequest{KnownEpoch: 6}))
	require.True(t, d.Groups[0].HasUnconfirmedRecovery())
	require.NoError(t, d.confirmRecovery(&protocol.ConfirmRecoveryRequest{KnownEpoch: 7}))
	require.False(t, d.Groups[0].HasUnconfirmedRecovery())
}
