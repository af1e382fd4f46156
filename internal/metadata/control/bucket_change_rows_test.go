package control

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestChangeRowsAreDeletedUpToExpiredEpoch(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer db.Close()
	batch := db.NewIndexedBatch()
	defer batch.Close()
	for epoch := uint64(1); epoch <= 3; epoch++ {
		record := &protocol.BucketChangeRecord{Change: &protocol.BucketChange{Id: epoch}, BucketName: "runs"}
		delta := &protocol.ClusterMap{Epoch: epoch, BucketChanges: []*protocol.BucketChangeRecord{record}}
		require.NoError(t, writeChangeRows(batch, delta))
	}
	require.NoError(t, writeChangeRows(batch, &protocol.ClusterMap{Epoch: 4, ExpiredChangeEpoch: 2}))
	for changeID, isExpected := range map[uint64]bool{1: false, 2: false, 3: true} {
		record, err := readChangeRow(batch, "runs", changeID)
		require.NoError(t, err)
		require.Equal(t, isExpected, record != nil, "change ID %d", changeID)
	}
}

func TestRecoveryForgetsTheChangeIDsOfAnUnverifiedDelta(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer db.Close()
	batch := db.NewIndexedBatch()
	defer batch.Close()
	for epoch := uint64(1); epoch <= 2; epoch++ {
		record := &protocol.BucketChangeRecord{Change: &protocol.BucketChange{Id: epoch}, BucketName: "runs"}
		delta := &protocol.ClusterMap{Epoch: epoch, BucketChanges: []*protocol.BucketChangeRecord{record}}
		require.NoError(t, writeChangeRows(batch, delta))
	}
	require.NoError(t, batch.Commit(pebble.NoSync))
	group := &protocol.Group{Id: protocol.ControlGroupID, Recovery: &protocol.Recovery{UnverifiedDeltaEpoch: 2}}
	view := clustermap.New(&protocol.ClusterMap{Epoch: 10, Groups: []*protocol.Group{group}})
	require.NoError(t, WriteRecoveredRows(db, view))
	for changeID, isExpected := range map[uint64]bool{1: true, 2: false} {
		record, err := readChangeRow(db, "runs", changeID)
		require.NoError(t, err)
		require.Equal(t, isExpected, record != nil, "change ID %d", changeID)
	}
}

func TestEpochExpiresOnlyAfterRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var expiry changeExpiry
		var expiredEpochs []uint64
		for epoch := uint64(1); epoch <= 7; epoch++ {
			expiredEpochs = append(expiredEpochs, expiry.updateExpiredEpoch(epoch, 3*time.Hour))
			time.Sleep(time.Hour)
		}
		require.Equal(t, []uint64{0, 0, 0, 1, 1, 1, 4}, expiredEpochs)
	})
}
