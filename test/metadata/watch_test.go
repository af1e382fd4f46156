package metadata_test

import (
	"bytes"
	"context"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const scannedRowsMetric = "cpstore_metadata_watch_scanned_rows_total"

// reportedVersion identifies one commit.
type reportedVersion struct {
	key     string
	version uint64
	size    int64
}

func (f *fixture) startWatcher(store *client.Client, options client.WatchOptions) *client.Watcher {
	f.t.Helper()
	watcher, err := store.Watch(f.t.Context(), bucketName, options)
	require.NoError(f.t, err)
	f.t.Cleanup(watcher.Close)
	return watcher
}

// putVersions writes count keys, whose names are keyFormat with an index.
func (f *fixture) putVersions(keyFormat string, count int) (versions []reportedVersion) {
	for index := range count {
		info := f.putObject(fmt.Sprintf(keyFormat, index), index%10)
		versions = append(versions, reportedVersion{info.Key, info.Version, info.Size})
	}
	return versions
}

// readVersions returns the next result of watcher, or nil after timeout.
func (f *fixture) readVersions(watcher *client.Watcher, timeout time.Duration) (versions []reportedVersion) {
	f.t.Helper()
	objects, err := watcher.ReadObjects(f.newContext(timeout))
	if err != nil {
		require.ErrorIs(f.t, err, context.DeadlineExceeded)
	}
	for _, object := range objects {
		versions = append(versions, reportedVersion{object.Key, object.Version, object.Size})
	}
	return versions
}

// requireReports requires that watcher reports exactly the expected versions within duration.
func (f *fixture) requireReports(watcher *client.Watcher, duration time.Duration, expected []reportedVersion) {
	f.t.Helper()
	var reported []reportedVersion
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		reported = append(reported, f.readVersions(watcher, time.Until(deadline))...)
	}
	require.ElementsMatch(f.t, expected, reported)
}

func (f *fixture) deleteVersions(versions []reportedVersion) {
	for _, deleted := range versions {
		_, err := f.store.Delete(f.t.Context(), bucketName, deleted.key, client.DeleteOptions{})
		require.NoError(f.t, err)
	}
}

func TestWatchReportsCurrentObjectsAndThenEachCommit(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putVersions("runs/%d/manifest", 10)
		current := f.putVersions("runs/%d/manifest", 10)
		f.deleteVersions(current[:2])
		f.putVersions("runs/%d/reads", 4)
		f.putVersions("scratch/%d/manifest", 4)
		watcher := f.startWatcher(f.store, client.WatchOptions{Prefix: "runs/", Suffix: "/manifest"})
		f.requireReports(watcher, time.Minute, current[2:])

		f.putVersions("runs/%d/reads", 4)
		f.putVersions("scratch/%d/manifest", 4)
		options := client.PutOptions{}
		options.IfAbsent = true
		_, err := f.store.Put(t.Context(), bucketName, current[2].key, strings.NewReader("refused"), options)
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		commits := append(f.putVersions("runs/%d/manifest", 10), f.putVersions("runs/%d/manifest", 10)...)
		f.requireReports(watcher, 10*time.Millisecond, commits)
		f.requireReports(watcher, time.Minute, nil)
	})
}

func TestWatchSkipsExistingObjects(t *testing.T) {
	runSimulation(t, nil, func(_ *testing.T, f *fixture) {
		f.putVersions("key-%d", 20)
		watcher := f.startWatcher(f.store, client.WatchOptions{SkipExisting: true})
		cursor := watcher.GetCursor()
		commits := f.putVersions("key-%d", 10)
		f.requireReports(watcher, time.Second, commits)
		resumed := f.startWatcher(f.store, client.WatchOptions{SkipExisting: true, Cursor: cursor})
		f.requireReports(resumed, time.Second, commits)
	})
}

// The long keys need several responses: from the initial scan, from the change log, and from a scan after an eviction.
func TestWatchResumesAfterEveryResponse(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 1 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		var cursor []byte
		for round, keyCount := range []int{150, 150, 400} {
			scannedRowCount := f.sumMetadataMetric(scannedRowsMetric)
			commits := f.putVersions("%01000d", keyCount)
			var reported []reportedVersion
			for len(reported) < len(commits) {
				watcher := f.startWatcher(f.store, client.WatchOptions{Cursor: cursor})
				versions := f.readVersions(watcher, time.Second)
				require.NotEmpty(t, versions)
				require.Less(t, len(versions), keyCount)
				reported = append(reported, versions...)
				cursor = watcher.GetCursor()
				watcher.Close()
				if len(commits) == keyCount {
					// One key precedes the scan's position, and the other follows it.
					commits = append(commits, f.putVersions("!%d", 1)...)
					commits = append(commits, f.putVersions("z%d", 1)...)
				}
			}
			require.ElementsMatch(t, commits, reported)
			hasScanned := f.sumMetadataMetric(scannedRowsMetric) > scannedRowCount
			require.Equal(t, round != 1, hasScanned)
		}
	})
}

func TestWatchFollowsFailoversWithoutScan(t *testing.T) {
	faults := map[string]func(*fixture, *simcluster.Node){
		"kill":      func(_ *fixture, node *simcluster.Node) { node.Kill() },
		"power off": func(_ *fixture, node *simcluster.Node) { node.PowerOff() },
		"shutdown":  func(f *fixture, node *simcluster.Node) { require.NoError(f.t, node.Shutdown()) },
		"partition from peers": func(f *fixture, node *simcluster.Node) {
			for _, other := range f.listOtherMetadataNodes(node) {
				f.Network.Block(node.Config.Name, other.Config.Name)
				f.Network.Block(other.Config.Name, node.Config.Name)
			}
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				watcher := f.startWatcher(f.NewClient("pipeline"), client.WatchOptions{SkipExisting: true})
				f.requireReports(watcher, time.Second, f.putVersions("key-%d", 20))
				leader := f.GetLeader(0)
				injectFault(f, leader)
				f.requireReports(watcher, time.Second, f.putVersions("key-%d", 20))
				for _, node := range f.listOtherMetadataNodes(leader) {
					require.Zero(t, f.readMetric(node, scannedRowsMetric))
				}
			})
		})
	}
}

// The watcher is partitioned while the new leaders announce themselves.
func TestWatchLeavesSilentServerWithoutAnnouncement(t *testing.T) {
	runSimulation(t, nil, func(_ *testing.T, f *fixture) {
		watcher := f.startWatcher(f.NewClient("pipeline"), client.WatchOptions{})
		f.requireReports(watcher, time.Second, nil)
		f.GetLeader(0).PowerOff()
		f.Network.Isolate("pipeline")
		for _, node := range f.listMetadataNodes() {
			if node.GetRunning() != nil {
				node.Kill()
				f.startNodes(node)
			}
		}
		commits := f.putVersions("key-%d", 20)
		f.Network.Heal()
		f.requireReports(watcher, 20*time.Second, commits)
	})
}

func TestWatchCatchesUpFromReplicasThatBeganWithSnapshots(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		watcher := f.startWatcher(f.store, client.WatchOptions{})
		f.requireReports(watcher, time.Second, f.putVersions("key-%d", 40))
		cursor := watcher.GetCursor()
		commits := f.putVersions("key-%d", 20)
		for _, node := range f.listMetadataNodes() {
			storeID := f.getStoreID(node)
			node.ReplaceDisk(filesystem.NewMemory())
			f.startNodes(node)
			f.waitForNewStore(node, storeID)
			f.WaitUntilReady()
		}
		f.requireReports(watcher, 5*time.Second, commits)
		f.requireReports(f.startWatcher(f.store, client.WatchOptions{Cursor: cursor}), 5*time.Second, commits)
		require.Positive(t, f.sumMetadataMetric(scannedRowsMetric))
	})
}

func TestWatchKeepsOneRequestPerServerAcrossReplicaMoves(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 16 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		watcher := f.startWatcher(f.NewClient("pipeline"), client.WatchOptions{})
		f.AddNode(config.RoleMetadata)
		f.AddNode(config.RoleMetadata)
		for range 10 {
			f.requireReports(watcher, 2*time.Second, f.putVersions("key-%d", 32))
		}
		f.requireReports(watcher, 30*time.Second, nil)
		for _, node := range f.listMetadataNodes() {
			require.EqualValues(t, 1, f.readMetric(node, "cpstore_metadata_watchers"), node.Config.Name)
		}
	})
}

func TestWatchIsNotDelayedByShardWithoutMajority(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.MetadataCount = 5
		options.Settings.ShardCount = 10
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		commits := f.putVersions("key-%d", 50)
		view := f.refreshView()
		var stopped []*simcluster.Node
		for _, replica := range view.Group(f.computeShardID("key-0")).Replicas[:2] {
			stopped = append(stopped, f.GetNode(view.Node(replica.NodeID()).Name))
		}
		powerOffNodes(stopped)
		var reachable, unreachable []reportedVersion
		for _, commit := range commits {
			runningCount := 0
			for _, replica := range view.Group(f.computeShardID(commit.key)).Replicas {
				if f.GetNode(view.Node(replica.NodeID()).Name).GetRunning() != nil {
					runningCount++
				}
			}
			if runningCount >= 2 {
				reachable = append(reachable, commit)
			} else {
				unreachable = append(unreachable, commit)
			}
		}
		require.NotEmpty(t, reachable)
		watcher := f.startWatcher(f.store, client.WatchOptions{})
		f.requireReports(watcher, 5*time.Second, reachable)
		f.requireReports(watcher, 40*time.Second, nil)
		f.startNodes(stopped...)
		f.requireReports(watcher, 30*time.Second, unreachable)
	})
}

func TestWatchEndsWithItsBucket(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		watcher := f.startWatcher(f.NewClient("pipeline"), client.WatchOptions{})
		paused := f.NewClient("paused")
		unread := f.startWatcher(paused, client.WatchOptions{Prefix: "new-"})
		f.requireReports(unread, time.Second, nil)
		commits := f.putVersions("old-%d", 10)
		f.requireReports(watcher, time.Second, commits)
		f.deleteVersions(commits)
		require.NoError(t, f.store.DeleteBucket(t.Context(), bucketName))
		_, err := watcher.ReadObjects(f.newContext(5 * time.Second))
		require.ErrorIs(t, err, client.ErrBucketNotFound)

		require.NoError(t, f.store.CreateBucket(t.Context(), bucketName, client.BucketOptions{}))
		commits = f.putVersions("new-%d", 10)
		// With a cached map from between the deletion and the creation, the error would be ErrBucketNotFound.
		_, err = paused.GetBucket(t.Context(), bucketName)
		require.NoError(t, err)
		_, err = unread.ReadObjects(f.newContext(5 * time.Second))
		require.ErrorIs(t, err, client.ErrInvalidCursor)
		_, err = f.store.Watch(t.Context(), bucketName, client.WatchOptions{Cursor: watcher.GetCursor()})
		require.ErrorIs(t, err, client.ErrInvalidCursor)
		require.ErrorContains(t, err, "created again")
		watcher = f.startWatcher(f.store, client.WatchOptions{})
		// The change log still has the deleted bucket's commits from this index on.
		earlyCursor := bytes.ReplaceAll(watcher.GetCursor(), []byte(`"next_index":1`), []byte(`"next_index":2`))
		f.requireReports(watcher, time.Second, commits)
		f.requireReports(f.startWatcher(f.store, client.WatchOptions{Cursor: earlyCursor}), time.Second, commits)
	})
}

func TestWaitingWatchRequestGetsNoEventOfRecreatedBucket(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		// The request below is not retried, so the leader's map must already have the bucket.
		_, err := f.store.Stat(t.Context(), bucketName, "key")
		require.ErrorIs(t, err, client.ErrNotFound)
		shardID := f.computeShardID("key")
		address := f.refreshView().NodeByName(f.GetLeader(shardID).Config.Name).Address
		// A request from FirstWatchIndex waits only until the shard's first tick, and afterwards scans.
		skipRequest := &protocol.WatchObjectsRequest{
			BucketId: f.bucketID, SkipsExisting: true,
			Positions: []*protocol.WatchPosition{{ShardId: shardID, NextIndex: protocol.FirstWatchIndex}},
		}
		skipResponse := &protocol.WatchObjectsResponse{}
		_, err = f.router.Pool().Call(t.Context(), address, rpc.Request{
			Method: protocol.Method_WATCH_OBJECTS, Message: skipRequest, Response: skipResponse,
		})
		require.NoError(t, err)
		request := &protocol.WatchObjectsRequest{
			BucketId: f.bucketID, WaitMs: 60_000, Positions: skipResponse.Positions,
		}
		result := make(chan error, 1)
		go func() {
			call := rpc.Request{Method: protocol.Method_WATCH_OBJECTS, Message: request}
			_, err := f.router.Pool().Call(t.Context(), address, call)
			result <- err
		}()
		time.Sleep(time.Second)
		require.NoError(t, f.store.DeleteBucket(t.Context(), bucketName))
		require.NoError(t, f.store.CreateBucket(t.Context(), bucketName, client.BucketOptions{}))
		require.Empty(t, result)
		f.putObject("key", 1)
		testutil.RequireCode(t, protocol.Code_STALE_MAP, <-result)
	})
}

func TestWatchEndsAfterRecovery(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		watcher := f.startWatcher(f.store, client.WatchOptions{})
		commits := f.putVersions("key-%d", 10)
		f.requireReports(watcher, 5*time.Second, commits)
		nodes := f.listMetadataNodes()
		powerOffNodes(nodes[1:])
		require.NoError(t, f.recoverGroups(nil))
		_, err := watcher.ReadObjects(f.newContext(2 * time.Minute))
		require.ErrorIs(t, err, client.ErrInvalidCursor)
		_, err = f.store.Watch(t.Context(), bucketName, client.WatchOptions{Cursor: watcher.GetCursor()})
		require.ErrorContains(t, err, "recovered from a copy")
		f.requireReports(f.startWatcher(f.store, client.WatchOptions{}), 10*time.Second, commits)
	})
}

func TestWatchRequiresReadGrantUntilItsReply(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		startWithGrant := func(name string, grant admin.Grant) (*client.Watcher, admin.Key) {
			key, err := admin.CreateKey(t.Context(), f.router, name, false, []admin.Grant{grant})
			require.NoError(t, err)
			clientConfig := f.NewClientConfig(name)
			clientConfig.AccessKey = key.ID
			clientConfig.SecretKey = key.Secret
			store, err := client.New(clientConfig)
			require.NoError(t, err)
			t.Cleanup(func() { store.Close() })
			return f.startWatcher(store, client.WatchOptions{}), key
		}
		commits := f.putVersions("key-%d", 10)
		watcher, _ := startWithGrant("writer", admin.Grant{Bucket: bucketName, CanWrite: true})
		_, err := watcher.ReadObjects(f.newContext(time.Second))
		require.ErrorIs(t, err, client.ErrPermissionDenied)

		watcher, key := startWithGrant("reader", admin.Grant{Bucket: bucketName, CanRead: true})
		f.requireReports(watcher, time.Second, commits)
		require.NoError(t, admin.RevokeKey(t.Context(), f.router, key.ID))
		time.Sleep(time.Second)
		f.putVersions("key-%d", 10)
		_, err = watcher.ReadObjects(f.newContext(time.Minute))
		require.ErrorIs(t, err, client.ErrUnauthenticated)
	})
}

func TestWatchRefusesInvalidCursors(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		cursor := f.startWatcher(f.store, client.WatchOptions{}).GetCursor()
		for _, edit := range []struct{ pattern, replacement, expectedMessage string }{
			{`"format_version":1,"bucket":"runs"`, `"format_version":2,"bucket":7`, "format_version is 2, expected 1"},
			{`"prefix":""`, `"prefix":"other/"`, `prefix "other/"`},
			{`"bucket_created_unix_ms":\d+`, `"bucket_created_unix_ms":1`, "another cluster"},
			{`"shards":\[`, `"shards":[{"next_index":1},`, "has 5 shards, expected 4"},
			{`"next_index":1`, `"next_index":0`, "next_index 0"},
			{`"next_index":1`, `"next_index":1000000`, "index 1000000"},
			{`\]\}`, "", "unexpected end"},
		} {
			edited := regexp.MustCompile(edit.pattern).ReplaceAll(cursor, []byte(edit.replacement))
			watcher, err := f.store.Watch(t.Context(), bucketName, client.WatchOptions{Cursor: edited})
			if err == nil {
				_, err = watcher.ReadObjects(f.newContext(time.Second))
				watcher.Close()
			}
			require.ErrorIs(t, err, client.ErrInvalidCursor)
			require.ErrorContains(t, err, edit.expectedMessage)
		}
	})
}
