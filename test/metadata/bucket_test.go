package metadata_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func (f *fixture) putContent(key string, content []byte, options client.PutOptions) (client.ObjectInfo, error) {
	return f.store.Put(f.t.Context(), bucketName, key, bytes.NewReader(content), options)
}

func (f *fixture) recreateBucket() {
	require.NoError(f.t, f.store.DeleteBucket(f.t.Context(), bucketName))
	require.NoError(f.t, f.store.CreateBucket(f.t.Context(), bucketName, client.BucketOptions{}))
}

// newClientWithOldMap returns a client that was partitioned while the bucket was re-created
// and while whilePartitioned ran.
func (f *fixture) newClientWithOldMap(whilePartitioned func()) *client.Client {
	resolver := f.NewClient("resolver")
	_, err := resolver.GetBucket(f.t.Context(), bucketName)
	require.NoError(f.t, err)
	f.Network.Isolate("resolver")
	f.recreateBucket()
	whilePartitioned()
	time.AfterFunc(100*time.Millisecond, f.Network.Heal)
	return resolver
}

func TestResolveReportsWriteThatCommittedInLiveBucket(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		var info client.ObjectInfo
		resolver := f.newClientWithOldMap(func() {
			var err error
			info, err = f.putContent("manifest", []byte("content"), client.PutOptions{})
			require.NoError(t, err)
		})
		outcome, err := resolver.Resolve(t.Context(), bucketName, "manifest", info.WriteID)
		require.NoError(t, err)
		assert.Equal(t, "committed", outcome.Kind.String(), "Put had returned version %d", info.Version)
	})
}

func TestResolveFencesWriteInLiveBucket(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		var staged *client.StagedObject
		resolver := f.newClientWithOldMap(func() {
			var err error
			source := bytes.NewReader([]byte("content"))
			staged, err = f.store.Stage(t.Context(), bucketName, "manifest", source, client.PutOptions{})
			require.NoError(t, err)
		})
		outcome, err := resolver.Resolve(t.Context(), bucketName, "manifest", staged.WriteID())
		require.NoError(t, err)
		require.Equal(t, client.OutcomeAborted, outcome.Kind)
		_, err = staged.Commit(t.Context(), client.CommitOptions{})
		assert.ErrorIs(t, err, client.ErrWriteAborted, "Resolve returned aborted before Commit was called")
	})
}

func TestWriteIDCommitsOnceAcrossBucketRecreation(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		options := client.PutOptions{Identity: client.Identity{WriteID: f.store.NewWriteID()}}
		_, err := f.putContent("manifest", []byte("content"), options)
		require.NoError(t, err)
		_, err = f.store.Delete(t.Context(), bucketName, "manifest", client.DeleteOptions{})
		require.NoError(t, err)
		f.recreateBucket()
		_, _ = f.putContent("manifest", []byte("content"), options)
		_, err = f.store.Stat(t.Context(), bucketName, "manifest")
		assert.ErrorIs(t, err, client.ErrNotFound, "the retry of a committed write ID committed again")
	})
}

// The bucket ID selects the shard, and a version is an index in that shard's log.
func TestVersionNeverRepeatsAcrossBucketRecreation(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		for keyIndex := range 8 {
			key := fmt.Sprint("latest-", keyIndex)
			var old client.ObjectInfo
			var err error
			for range 200 * (keyIndex + 1) {
				old, err = f.putContent(key, []byte("old bucket"), client.PutOptions{})
				require.NoError(t, err)
			}
			_, err = f.store.Delete(t.Context(), bucketName, key, client.DeleteOptions{})
			require.NoError(t, err)
			f.recreateBucket()
			current, err := f.putContent(key, []byte("new bucket"), client.PutOptions{})
			require.NoError(t, err)
			require.Greater(t, current.Version, old.Version, "key %s", key)
			_, err = f.store.Wait(f.newContext(time.Second), bucketName, key, old.Version)
			require.NoError(t, err, "Wait with after_version %d", old.Version)
			options := client.PutOptions{Condition: client.Condition{IfVersion: old.Version}}
			_, err = f.putContent(key, []byte("stale writer"), options)
			require.ErrorIs(t, err, client.ErrPreconditionFailed, "IfVersion was read in the deleted bucket")
			_, err = f.store.Delete(t.Context(), bucketName, key, client.DeleteOptions{})
			require.NoError(t, err)
		}
	})
}

func TestOpenReaderOutlivesBucketRecreation(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		content := testutil.GenerateBytes(20 << 20)
		_, err := f.putContent("reads", content, client.PutOptions{})
		require.NoError(t, err)
		reader, err := f.store.Get(t.Context(), bucketName, "reads", client.GetOptions{})
		require.NoError(t, err)
		defer reader.Close()
		_, err = f.store.Delete(t.Context(), bucketName, "reads", client.DeleteOptions{})
		require.NoError(t, err)
		f.recreateBucket()
		time.Sleep(16 * time.Minute)
		var received bytes.Buffer
		_, err = reader.WriteTo(&received)
		require.NoError(t, err)
		assert.True(t, bytes.Equal(content, received.Bytes()))
	})
}

// DeleteBucket is called on a non-empty bucket while the shard of its only object has no quorum for 6 minutes.
func TestRefusedBucketDeletionAffectsNoOtherShard(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.MetadataCount = 6
		options.Settings.ShardCount = 5
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		time.Sleep(30 * time.Second)
		status, err := f.GetStatus()
		require.NoError(t, err)
		listReplicaNames := func(groupID protocol.GroupID) (names []string) {
			for _, group := range status.Details.Map.Groups {
				for _, replica := range group.Replicas {
					if group.Id == groupID {
						names = append(names, status.Details.Map.Nodes[replica.NodeID()-1].Name)
					}
				}
			}
			return names
		}
		findKey := func(shardID protocol.ShardID) string {
			for keyIndex := 0; ; keyIndex++ {
				key := fmt.Sprint("key-", keyIndex)
				if protocol.ComputeShardID(f.bucketID, key, 5) == shardID {
					return key
				}
			}
		}
		countStopped := func(groupID protocol.GroupID, stoppedNames []string) (count int) {
			for _, name := range listReplicaNames(groupID) {
				if name == stoppedNames[0] || name == stoppedNames[1] {
					count++
				}
			}
			return count
		}
		var stoppedShardID, healthyShardID protocol.ShardID
		for countStopped(protocol.ControlGroupID, listReplicaNames(stoppedShardID)[:2]) > 1 {
			stoppedShardID++
		}
		stoppedNames := listReplicaNames(stoppedShardID)[:2]
		for countStopped(healthyShardID, stoppedNames) > 1 {
			healthyShardID++
		}
		_, err = f.putContent(findKey(stoppedShardID), []byte("content"), client.PutOptions{})
		require.NoError(t, err)
		upload, err := f.store.CreateUpload(t.Context(), bucketName, findKey(healthyShardID), client.UploadOptions{})
		require.NoError(t, err)
		for _, name := range stoppedNames {
			f.GetNode(name).Kill()
		}
		t.Logf("DeleteBucket: %v", f.store.DeleteBucket(t.Context(), bucketName))
		_, err = f.putContent(findKey(healthyShardID), []byte("content"), client.PutOptions{})
		assert.NoError(t, err, "put to a shard that has a quorum")
		time.Sleep(5 * time.Minute)
		for _, name := range stoppedNames {
			require.NoError(t, f.GetNode(name).Start())
		}
		time.Sleep(time.Minute)
		_, err = f.store.GetBucket(t.Context(), bucketName)
		require.NoError(t, err)
		_, _, err = f.store.ListAllParts(t.Context(), bucketName, upload.Key, upload.UploadID)
		assert.NoError(t, err, "the bucket still exists, and the upload is 7 min old")
	})
}

func TestLaterAccessKeyCannotReadDeletedBucket(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		grant := admin.Grant{Bucket: bucketName, CanRead: true}
		earlierRouter := f.newRouterWithGrant(grant)
		extend := &protocol.ExtendRead{Version: f.putObject("private", 10).Version, Length: 10}
		_, err := f.store.Delete(t.Context(), bucketName, "private", client.DeleteOptions{})
		require.NoError(t, err)
		f.recreateBucket()
		operation := &protocol.Command_ExtendRead{ExtendRead: extend}
		command := &protocol.Command{BucketId: f.bucketID, Key: "private", Operation: operation}
		_, err = f.proposeCommand(f.newRouterWithGrant(grant), command)
		testutil.RequireCode(t, protocol.Code_READ_LEASE_EXPIRED, err)
		result, err := f.proposeCommand(earlierRouter, command)
		require.NoError(t, err)
		require.Equal(t, f.contents["private"], result.Lookup.InlineData)
	})
}

func TestRecoveryChangesNoAccessToDeletedBucket(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ReadLease.Duration = 5 * time.Minute }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		grant := admin.Grant{Bucket: bucketName, CanRead: true}
		earlierRouter := f.newRouterWithGrant(grant)
		extend := &protocol.ExtendRead{Version: f.putObject("private", 10).Version, Length: 10}
		_, err := f.store.Delete(t.Context(), bucketName, "private", client.DeleteOptions{})
		require.NoError(t, err)
		f.recreateBucket()
		laterRouter := f.newRouterWithGrant(grant)
		for range 2 {
			f.emptyNodes(f.listMetadataNodes()[1:]...)
			require.NoError(t, f.recoverGroups(nil))
			f.WaitUntilReady()
		}
		operation := &protocol.Command_ExtendRead{ExtendRead: extend}
		command := &protocol.Command{BucketId: f.bucketID, Key: "private", Operation: operation}
		_, err = f.proposeCommand(laterRouter, command)
		testutil.RequireCode(t, protocol.Code_READ_LEASE_EXPIRED, err)
		result, err := f.proposeCommand(earlierRouter, command)
		require.NoError(t, err)
		require.Equal(t, f.contents["private"], result.Lookup.InlineData)
	})
}

func TestUploadsOfDeletedBucketAreReclaimed(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		upload, err := f.store.CreateUpload(t.Context(), bucketName, "key", client.UploadOptions{})
		require.NoError(t, err)
		source := bytes.NewReader(testutil.GenerateBytes(stripedSize))
		part, err := f.store.StagePart(t.Context(), bucketName, "key", upload.UploadID, 1, source, client.PartOptions{})
		require.NoError(t, err)
		_, err = part.Finish(t.Context(), client.CommitOptions{})
		require.NoError(t, err)
		countFragments := func() uint64 {
			result, err := admin.CheckCluster(t.Context(), f.router, admin.CheckOptions{})
			require.NoError(t, err)
			return result.FragmentCount
		}
		require.NotZero(t, countFragments())
		require.NoError(t, f.store.DeleteBucket(t.Context(), bucketName))
		time.Sleep(6 * time.Minute)
		require.Zero(t, countFragments())
	})
}

// A shard fails at each point of an empty bucket's deletion, also after the other shards are sealed.
func TestFailedBucketDeletionReleasesItsSeals(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ReplicaCount = 1 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.Network.SetDefaultDelay(time.Millisecond)
		survivor := f.GetLeader(protocol.ControlGroupID)
		victim := f.listOtherMetadataNodes(survivor)[0]
		key := "key"
		for f.GetLeader(f.computeShardID(key)) != survivor {
			key += "x"
		}
		delayedPutCount := 0
		for killDelay := time.Millisecond; ; killDelay += time.Millisecond {
			time.AfterFunc(killDelay, victim.Kill)
			if f.store.DeleteBucket(f.newContext(time.Second), bucketName) == nil {
				break
			}
			startTime := time.Now()
			f.putObject(key, 10)
			if time.Since(startTime) > time.Second {
				delayedPutCount++
			}
			time.Sleep(10 * time.Second)
			f.startNodes(victim)
			time.Sleep(5 * time.Second)
			_, err := f.store.Delete(t.Context(), bucketName, key, client.DeleteOptions{})
			require.NoError(t, err)
		}
		require.Positive(t, delayedPutCount, "no failure fell between the probes and the seals")
	})
}
