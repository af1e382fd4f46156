package backup_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const (
	bucketName  = "runs"
	directory   = "/backup"
	inlineSize  = 4 << 10
	stripedSize = 8 << 10
)

// fixture is a simulated cluster with one bucket and two shards, and a machine for its backup.
type fixture struct {
	*simcluster.Cluster
	t          *testing.T
	store      *client.Client
	router     *routing.Router
	fileSystem *filesystem.Memory
	// versions holds the current version of each key.
	versions map[string]uint64
}

func runSimulation(t *testing.T, configure func(*simcluster.Options), test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := simcluster.Start(t, func(options *simcluster.Options) {
			options.StorageCount = 3
			options.Settings.ShardCount = 2
			options.Settings.DataFragments = 2
			options.Settings.ParityFragments = 1
			if configure != nil {
				configure(options)
			}
		})
		f := &fixture{
			Cluster: cluster, t: t, store: cluster.NewClient("client"), router: cluster.NewRouter("backup"),
			fileSystem: filesystem.NewMemory(), versions: map[string]uint64{},
		}
		require.NoError(t, f.store.CreateBucket(t.Context(), bucketName, client.BucketOptions{}))
		test(t, f)
	})
}

func (f *fixture) putObjects(keyCount, size int) {
	f.t.Helper()
	for index := range keyCount {
		key := fmt.Sprint("key-", index)
		content := bytes.NewReader(testutil.GenerateBytes(size))
		info, err := f.store.Put(f.t.Context(), bucketName, key, content, client.PutOptions{})
		require.NoError(f.t, err)
		f.versions[key] = info.Version
	}
}

func (f *fixture) newRouterWithKey(keyID, secret string) *routing.Router {
	clientConfig := config.Client(f.NewClientConfig("backup"))
	clientConfig.AccessKey = keyID
	clientConfig.SecretKey = secret
	router, err := clientConfig.NewRouter(nil)
	require.NoError(f.t, err)
	f.t.Cleanup(router.Close)
	return router
}

func (f *fixture) newOptions() backup.Options {
	return backup.Options{Router: f.router, FS: f.fileSystem, Directory: directory}
}

func (f *fixture) runBackup() error { return backup.Run(f.t.Context(), f.newOptions()) }

// follower is a backup with ShouldFollow.
type follower struct {
	cancel context.CancelFunc
	done   chan struct{}
	err    error
}

func (f *fixture) startFollower() *follower {
	ctx, cancel := context.WithCancel(f.t.Context())
	started := &follower{cancel: cancel, done: make(chan struct{})}
	options := f.newOptions()
	options.ShouldFollow = true
	go func() {
		defer close(started.done)
		started.err = backup.Run(ctx, options)
	}()
	f.t.Cleanup(func() { _ = started.stop() })
	return started
}

func (f *follower) stop() error {
	f.cancel()
	<-f.done
	return f.err
}

func (f *fixture) openBackup() *backup.Reader {
	f.t.Helper()
	reader, err := backup.Open(f.fileSystem, directory)
	require.NoError(f.t, err)
	return reader
}

func (f *fixture) verifyBackup() error { return f.openBackup().Verify(f.t.Context(), func(int64) {}) }

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

// lookUpObjects returns what the copies of the shards hold under each key that was put.
func (f *fixture) lookUpObjects(reader *backup.Reader) map[string]*protocol.LookupResponse {
	f.t.Helper()
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: silentLogger{pebble.DefaultLogger}})
	require.NoError(f.t, err)
	defer db.Close()
	view := f.router.View()
	var machines []*shard.Shard
	for shardID := range protocol.ShardID(reader.ShardCount) {
		machine := shard.New(shardID, shard.Options{KeyPrefix: multiraft.KeyPrefix(shardID), GetBucket: view.Bucket})
		_, err = reader.MaterializeGroup(f.t.Context(), shardID, db, machine)
		require.NoError(f.t, err)
		machines = append(machines, machine)
	}
	objects := map[string]*protocol.LookupResponse{}
	for key := range f.versions {
		request := &protocol.LookupRequest{BucketId: view.BucketByName(bucketName).Id, Key: key, Length: 1}
		machine := machines[protocol.ComputeShardID(request.BucketId, key, reader.ShardCount)]
		objects[key], err = machine.Lookup(db, request)
		require.NoError(f.t, err)
	}
	return objects
}

func (f *fixture) readVersions(reader *backup.Reader) map[string]uint64 {
	f.t.Helper()
	versions := map[string]uint64{}
	for key, response := range f.lookUpObjects(reader) {
		versions[key] = response.Object.Version
	}
	return versions
}

func (f *fixture) requireCurrentBackup() {
	f.t.Helper()
	require.NoError(f.t, f.verifyBackup())
	require.Equal(f.t, f.versions, f.readVersions(f.openBackup()))
}

// requireNoUnlistedFiles requires that no backup is running.
func (f *fixture) requireNoUnlistedFiles() {
	f.t.Helper()
	expected := []string{"backup.json", "backup.mirror.json", "backup.lock", "control-0000000000000000.log"}
	for _, group := range f.openBackup().Groups {
		expected = append(expected, group.Snapshot.Name, group.Log.Name)
	}
	names, err := f.fileSystem.List(directory)
	require.NoError(f.t, err)
	require.ElementsMatch(f.t, expected, names)
}

func (f *fixture) listShardSnapshots() []backup.File {
	groups := f.openBackup().Groups
	return []backup.File{groups[0].Snapshot, groups[1].Snapshot}
}

// countFragments returns how many of the fragments that the backup refers to are stored, and how many are not.
func (f *fixture) countFragments() (storedCount, missingCount int) {
	f.t.Helper()
	nodeRouter := f.newRouterWithKey(protocol.NodeKeyID, f.ListNodes("")[0].Config.NodeSecrets[0])
	for _, object := range f.lookUpObjects(f.openBackup()) {
		stripe := protocol.DecodeLocations(object)[0].Stripe
		for index, diskID := range stripe.DiskIds {
			fragmentID := stripe.FragmentID(index)
			message := &protocol.CheckFragmentsRequest{DiskId: diskID, FragmentIds: fragmentID[:]}
			response := new(protocol.CheckFragmentsResponse)
			request := rpc.Request{Method: protocol.Method_CHECK_FRAGMENTS, Message: message, Response: response}
			_, err := nodeRouter.Pool().Call(f.t.Context(), f.router.View().NodeByDisk(diskID).Address, request)
			require.NoError(f.t, err)
			if response.Checksums[0] == 0 {
				missingCount++
			} else {
				storedCount++
			}
		}
	}
	return storedCount, missingCount
}

func (f *fixture) getBackupStatus() admin.Backup {
	f.t.Helper()
	status, err := f.GetStatus()
	require.NoError(f.t, err)
	return status.Backup
}
