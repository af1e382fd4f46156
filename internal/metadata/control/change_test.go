package control

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// testBucketID is the first bucket that a test creates.
const testBucketID = protocol.SiblingGroupFlag | 1

func (f *mapFixture) createBucket(request *protocol.CreateBucketRequest) error {
	return f.commit(func(d *draft) error { return d.createBucket(request, 1) })
}

func (f *mapFixture) beginDeletion(knownEpoch uint64) (generation uint64) {
	require.NoError(f.t, f.commit(func(d *draft) (err error) {
		generation, err = d.beginDeletion(testBucketID, d.limitKnownEpoch(knownEpoch))
		return err
	}))
	return generation
}

func (f *mapFixture) advanceDeletion(generation uint64, result roundResult) {
	require.NoError(f.t, f.commit(func(d *draft) error {
		d.advanceDeletion(testBucketID, generation, result)
		return nil
	}))
}

func (f *mapFixture) createKey(key *protocol.AccessKey) error {
	return f.commit(func(d *draft) error { return d.createKey(key, int64(d.Epoch)) })
}

func (f *mapFixture) revokeKey(id string) error {
	return f.commit(func(d *draft) error { return d.revokeKey(id) })
}

func (f *mapFixture) drainNode(name string) error {
	request := &protocol.DrainNodeRequest{Name: name}
	return f.commit(func(d *draft) error { return d.drainNode(request, newObservation()) })
}

func (f *mapFixture) drainDisk(diskID protocol.DiskID) error {
	request := &protocol.DrainDiskRequest{DiskId: diskID}
	return f.commit(func(d *draft) error { return d.drainDisk(request, newObservation()) })
}

func TestDuplicateCreationDoesNotRestoreDeletedBucket(t *testing.T) {
	f := newMapFixture(t)
	accepted := &protocol.CreateBucketRequest{Name: "runs", RequestId: []byte{1}}
	require.NoError(t, f.createBucket(accepted))
	refused := &protocol.CreateBucketRequest{Name: "runs", RequestId: []byte{2}, KnownEpoch: f.Epoch()}
	testutil.RequireCode(t, protocol.Code_BUCKET_EXISTS, f.createBucket(refused))
	f.advanceDeletion(f.beginDeletion(0), roundSucceeded)

	require.NoError(t, f.createBucket(accepted))
	testutil.RequireCode(t, protocol.Code_BUCKET_EXISTS, f.createBucket(refused))
	require.Nil(t, f.BucketByName("runs"))

	require.NoError(
		t, f.createBucket(&protocol.CreateBucketRequest{Name: "runs", RequestId: []byte{3}, KnownEpoch: f.Epoch()}),
	)
	require.Equal(t, testBucketID, f.BucketByName("runs").Id)
}

func TestWriteOnceBucketNameIsNeverReused(t *testing.T) {
	f := newMapFixture(t)
	require.NoError(
		t, f.createBucket(&protocol.CreateBucketRequest{Name: "runs", IsWriteOnce: true, RequestId: []byte{1}}),
	)
	f.advanceDeletion(f.beginDeletion(0), roundSucceeded)
	require.ErrorContains(
		t, f.createBucket(&protocol.CreateBucketRequest{Name: "runs", RequestId: []byte{2}}), "write-once",
	)
}

func TestDeletionIgnoresResultsOfEarlierGenerations(t *testing.T) {
	f := newMapFixture(t)
	require.NoError(t, f.createBucket(&protocol.CreateBucketRequest{Name: "runs", RequestId: []byte{1}}))
	knownEpoch := f.Epoch()
	sealGeneration := f.beginDeletion(knownEpoch)
	require.Equal(t, sealGeneration, f.beginDeletion(knownEpoch))

	f.advanceDeletion(sealGeneration, roundRefused)
	f.advanceDeletion(sealGeneration, roundSucceeded)
	require.False(t, f.Bucket(testBucketID).IsDeleted)
	f.advanceDeletion(sealGeneration+1, roundSucceeded)

	f.beginDeletion(knownEpoch)
	require.False(t, isDeletionInProgress(f.Bucket(testBucketID)),
		"a duplicate of the refused request started another deletion")

	require.Equal(t, sealGeneration+2, f.beginDeletion(f.Epoch()))
	f.advanceDeletion(sealGeneration, roundSucceeded)
	require.False(t, f.Bucket(testBucketID).IsDeleted)
	f.advanceDeletion(sealGeneration+2, roundSucceeded)
	require.True(t, f.Bucket(testBucketID).IsDeleted)
}

func TestUnsealingFromRevision0EndsOnlyWithItsGeneration(t *testing.T) {
	f := newMapFixture(t)
	f.createRunsBucket()
	f.changeDraft(func(d *draft) {
		d.Buckets[0].IsUnsealing = true
		d.Buckets[0].SealGeneration = 2
	})
	f.advanceDeletion(1, roundSucceeded)
	require.True(t, f.Bucket(testBucketID).IsUnsealing)
	f.advanceDeletion(2, roundSucceeded)
	require.False(t, isDeletionInProgress(f.Bucket(testBucketID)))
	require.False(t, f.Bucket(testBucketID).IsDeleted)
}

func TestBucketCountIsLimited(t *testing.T) {
	d := newDraft(newMapFixture(t).Delta(0))
	d.rows = emptyRows{}
	for index := range MaxBucketCount - 1 {
		d.Buckets = append(d.Buckets, &protocol.Bucket{
			Id: protocol.BucketID(index + 1), Name: fmt.Sprint("bucket-", index),
		})
	}
	require.NoError(t, d.createBucket(&protocol.CreateBucketRequest{Name: "last", RequestId: []byte{1}}, 1))
	require.ErrorContains(
		t, d.createBucket(&protocol.CreateBucketRequest{Name: "excess", RequestId: []byte{2}}, 1),
		"limit of 20000 buckets",
	)
}

func TestKeyLifecycle(t *testing.T) {
	f := newMapFixture(t)
	key := &protocol.AccessKey{
		Id: "reader", Secret: testSecret, Grants: []*protocol.Grant{{Bucket: "runs", CanRead: true}},
	}
	require.NoError(t, f.createKey(key))
	epoch := f.Epoch()
	require.NoError(t, f.createKey(key))
	require.Equal(t, epoch, f.Epoch())
	testutil.RequireCode(
		t, protocol.Code_ALREADY_EXISTS,
		f.createKey(&protocol.AccessKey{Id: "reader", Secret: testSecret, IsAdmin: true}),
	)

	require.NoError(t, f.revokeKey("reader"))
	require.NoError(t, f.revokeKey("reader"))
	testutil.RequireCode(t, protocol.Code_ALREADY_EXISTS, f.createKey(key))
	require.True(t, f.Key("reader").IsRevoked)
	require.Empty(t, f.Key("reader").Secret)
	testutil.RequireCode(t, protocol.Code_NOT_FOUND, f.revokeKey("absent"))
}

func TestLastAdministratorKeyCannotBeRevoked(t *testing.T) {
	f := newMapFixture(t)
	require.ErrorContains(t, f.revokeKey(testAdminKeyID), "last administrator key")
	require.NoError(t, f.createKey(&protocol.AccessKey{Id: "second", Secret: testSecret, IsAdmin: true}))
	require.NoError(t, f.revokeKey(testAdminKeyID))
	require.ErrorContains(t, f.revokeKey("second"), "last administrator key")
}

func TestInvalidKeysAreRefused(t *testing.T) {
	f := newMapFixture(t)
	for expectedMessage, key := range map[string]*protocol.AccessKey{
		"must have 3 to 128": nil,
		"is reserved":        {Id: protocol.NodeKeyID, Secret: testSecret},
		"secret has 5 bytes": {Id: "key", Secret: "short"},
		"name has 256 bytes": {Id: "key", Secret: testSecret, Name: strings.Repeat("n", 256)},
		"65 grants":          {Id: "key", Secret: testSecret, Grants: make([]*protocol.Grant, MaxGrantsPerKey+1)},
		"neither read nor":   {Id: "key", Secret: testSecret, Grants: []*protocol.Grant{{Bucket: "runs"}}},
		"bucket name": {
			Id: "key", Secret: testSecret, Grants: []*protocol.Grant{{Bucket: "runs-*", CanRead: true}},
		},
	} {
		require.ErrorContains(t, f.createKey(key), expectedMessage)
	}
}

func TestSettingsUpdateIsConditionalOnEpoch(t *testing.T) {
	f := newMapFixture(t)
	newUpdate := func(modify func(*protocol.Settings)) func(*draft) error {
		settings := f.Settings().CloneVT()
		modify(settings)
		return func(d *draft) error { return d.updateSettings(settings) }
	}
	first := newUpdate(func(s *protocol.Settings) { s.RepairDelayMs = 5000 })
	require.NoError(t, f.commit(first))
	require.NoError(t, f.commit(first))
	require.NoError(t, f.commit(newUpdate(func(s *protocol.Settings) { s.RepairDelayMs = 7000 })))
	testutil.RequireCode(t, protocol.Code_PRECONDITION_FAILED, f.commit(first))
	require.EqualValues(t, 7000, f.Settings().RepairDelayMs)

	require.ErrorContains(t, f.commit(newUpdate(func(s *protocol.Settings) {
		s.ShardCount++
	})), "shard_count was fixed at 4")
	testutil.RequireCode(t, protocol.Code_INVALID_ARGUMENT, f.commit(func(d *draft) error {
		return d.updateSettings(nil)
	}))
}

func TestDrainRequiresEnoughRemainingMachines(t *testing.T) {
	f := newMapFixture(t)
	f.addStorageNodes(3)
	colocated := newStorageNode(4)
	colocated.Machine = "storage-1"
	f.register(colocated, newDisk("/a", 41), newDisk("/b", 42))

	require.ErrorContains(t, f.drainNode("storage-2"), "would leave 2 usable storage machines")
	require.ErrorContains(t, f.drainDisk(2), "2+1, which requires 3")
	require.ErrorContains(t, f.drainNode("metadata-01"), "replica_count is 3")
	testutil.RequireCode(t, protocol.Code_NOT_FOUND, f.drainNode("absent"))
	testutil.RequireCode(t, protocol.Code_NOT_FOUND, f.drainDisk(99))

	require.NoError(t, f.drainNode("storage-1"))
	require.NoError(t, f.drainNode("storage-1"))
	require.NoError(t, f.drainDisk(4))
	require.Error(t, f.drainDisk(5))
	require.Equal(t, stateDraining, f.Disk(1).State)

	addedDiskID := f.register(newStorageNode(1), newDisk("/data", 1), newDisk("/new", 99)).DiskIds[1]
	require.Equal(t, stateDraining, f.Disk(addedDiskID).State)
}

func TestDrainRespectsRackLimit(t *testing.T) {
	d := newDraft(newTestGenesis(newTestSettings(1), ""))
	d.Settings.MaxFragmentsPerRack = 1
	for index, rack := range []string{"a", "a", "b", "c"} {
		node := newStorageNode(index)
		node.Rack = rack
		_, err := d.registerNode(&protocol.RegisterNodeRequest{
			Node: node, Disks: []*protocol.Disk{newDisk("/a", uint64(index+1))}, StartId: 1,
		})
		require.NoError(t, err)
	}
	err := d.drainNode(&protocol.DrainNodeRequest{Name: "storage-3"}, newObservation())
	require.ErrorContains(t, err, "max_fragments_per_rack is 1")
	require.NoError(t, d.drainNode(&protocol.DrainNodeRequest{Name: "storage-0"}, newObservation()))
}
