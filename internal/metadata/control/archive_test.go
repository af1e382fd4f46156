package control

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestRecoveredArchiveHoldsOnlyReusableIDs(t *testing.T) {
	newMap := func(buckets ...*protocol.Bucket) *protocol.ClusterMap {
		clusterMap := newTestGenesis(newTestSettings(4), "", "", "")
		clusterMap.Settings.Revision = protocol.Revision1
		clusterMap.Buckets = buckets
		stampRecords(clusterMap)
		return clusterMap
	}
	prunedMap := newMap(
		&protocol.Bucket{Id: 1, Name: "archived", IsDeleted: true},
		&protocol.Bucket{Id: 5, Name: "id-in-use", IsDeleted: true},
	)
	copiedMap := newMap(
		&protocol.Bucket{Id: 3, Name: "pruned-after-copy", IsDeleted: true},
		&protocol.Bucket{Id: 4, Name: "deleted-after-copy"},
	)
	db := openTestDB(t)
	batch := db.NewBatch()
	require.NoError(t, writeRows(batch, copiedMap))
	require.NoError(t, archivePrunedBuckets(batch, clustermap.New(prunedMap), clustermap.New(copiedMap)))
	require.NoError(t, batch.Commit(pebble.NoSync))

	recoveredMap := newMap(&protocol.Bucket{Id: 5, Name: "recovered-5"})
	require.NoError(t, WriteRecoveredRows(db, clustermap.New(recoveredMap)))
	d := newDraft(recoveredMap)
	d.rows = db

	expectedIDs := map[string]protocol.BucketID{
		"archived": 1, "pruned-after-copy": 3, "id-in-use": 0, "deleted-after-copy": 0,
	}
	for name, expectedID := range expectedIDs {
		tombstone, err := d.findPredecessor(name)
		require.NoError(t, err)
		require.Equal(t, expectedID, tombstone.GetId(), name)
	}
	machine := NewStateMachine(nil, func(*protocol.ClusterMap) {})
	require.NoError(t, machine.Load(db))
	require.True(t, recoveredMap.EqualVT(machine.View().Delta(0)))
}
