package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestBucketIDsInTheShardsAreNotReusedAfterRecovery(t *testing.T) {
	clusterMap := &protocol.ClusterMap{Epoch: 7, Buckets: []*protocol.Bucket{{Id: 1, Name: "runs"}}}
	for _, highestID := range []uint32{1, 3, 2} {
		AddRecoveredBuckets(clusterMap, highestID)
	}
	require.Len(t, clusterMap.Buckets, 3)
	require.Equal(t, "runs", getRecord(clusterMap.Buckets, 1).Name)
	require.True(t, getRecord(clusterMap.Buckets, 3).EqualVT(&protocol.Bucket{Epoch: 7, Id: 3, Name: "recovered-3", SealGeneration: 7}))
}
