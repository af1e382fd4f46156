package control

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func openTestDB(t testing.TB) *pebble.DB {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatValueSeparation})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return db
}

func TestStateMachineAppliesDeltaOnlyAtItsBaseEpoch(t *testing.T) {
	db := openTestDB(t)
	genesis := newTestGenesis(newTestSettings(4), "", "", "")
	var follower *clustermap.View
	machine := NewStateMachine(genesis, func(delta *protocol.ClusterMap) {
		var err error
		follower, err = follower.Apply(delta)
		require.NoError(t, err)
	})
	require.NoError(t, machine.Load(db))
	require.EqualValues(t, 1, follower.Epoch())

	newEntry := func(bucketName string) []byte {
		d := newDraft(machine.View().Delta(0))
		d.rows = emptyRows{}
		require.NoError(t, d.createBucket(&protocol.CreateBucketRequest{Name: bucketName, RequestId: []byte{1}}, 1))
		require.NoError(t, d.createKey(&protocol.AccessKey{Id: bucketName, Secret: testSecret}, 1))
		_, err := d.registerNode(&protocol.RegisterNodeRequest{
			Node: newStorageNode(int(d.Epoch)), Disks: []*protocol.Disk{newDisk("/a", d.Epoch)}, StartId: 1,
		})
		require.NoError(t, err)
		entry, err := encodeMap(d.computeDelta())
		require.NoError(t, err)
		return entry
	}
	apply := func(entry []byte) any {
		batch := db.NewIndexedBatch()
		epoch := machine.View().Epoch()
		result, err := machine.Apply(batch, 1, entry)
		require.NoError(t, err)
		require.Equal(t, epoch, machine.View().Epoch(), "the entry is visible before Publish")
		require.NoError(t, batch.Commit(pebble.NoSync))
		machine.Publish()
		return result
	}
	first := newEntry("first")
	conflicting := newEntry("conflicting")
	require.Equal(t, true, apply(first))
	require.Equal(t, false, apply(conflicting))
	require.Equal(t, true, apply(newEntry("second")))
	require.Equal(t, false, apply(first))

	expected := machine.View().Delta(0)
	require.EqualValues(t, 3, expected.Epoch)
	require.Len(t, expected.Buckets, 2)
	require.True(t, expected.EqualVT(follower.Delta(0)))

	// The rows are complete without the genesis map, as a snapshot's receiver needs them.
	restored := NewStateMachine(nil, func(*protocol.ClusterMap) {})
	require.NoError(t, restored.Load(db))
	require.True(t, expected.EqualVT(restored.View().Delta(0)))
}

func TestStateMachineRefusesUnknownVersion(t *testing.T) {
	db := openTestDB(t)
	machine := NewStateMachine(nil, func(*protocol.ClusterMap) { t.Error("a replica without state published a map") })
	require.NoError(t, machine.Load(db))
	machine.Publish()
	_, err := machine.Apply(db.NewIndexedBatch(), 7, []byte{formatVersion + 1})
	require.ErrorContains(t, err, "control entry 7: format version is [2], expected 1")
	_, err = machine.Apply(db.NewIndexedBatch(), 7, []byte{formatVersion})
	require.ErrorContains(t, err, "neither the genesis map nor a snapshot")
}

// FuzzApply checks that whatever an entry does in memory, a restart finds in the rows.
func FuzzApply(f *testing.F) {
	db := openTestDB(f)
	genesis := newTestGenesis(newTestSettings(1), "")
	seed, err := encodeMap(&protocol.ClusterMap{
		Epoch: 2, BaseEpoch: 1, Buckets: []*protocol.Bucket{{Epoch: 2, Id: 1, Name: "runs"}},
	})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, entry []byte) {
		machine := NewStateMachine(genesis, func(*protocol.ClusterMap) {})
		restored := NewStateMachine(genesis, func(*protocol.ClusterMap) {})
		batch := db.NewIndexedBatch()
		defer batch.Close()
		require.NoError(t, machine.Load(batch))
		_, err := machine.Apply(batch, 1, entry)
		if err != nil {
			return
		}
		machine.Publish()
		require.NoError(t, restored.Load(batch))
		require.True(t, machine.View().Delta(0).EqualVT(restored.View().Delta(0)))
	})
}
