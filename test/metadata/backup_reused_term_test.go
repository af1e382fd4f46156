package metadata_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// cloneDisks restarts the cluster, and returns the disks that nodes had before the elections of that restart.
func (f *fixture) cloneDisks(nodes []*simcluster.Node) map[*simcluster.Node]*filesystem.Memory {
	powerOffNodes(f.ListNodes(""))
	disks := map[*simcluster.Node]*filesystem.Memory{}
	for _, node := range nodes {
		disks[node] = node.GetFileSystem().Clone()
	}
	f.startNodes(f.ListNodes("")...)
	f.WaitUntilReady()
	return disks
}

// restoreDisks stops the cluster, and starts the servers in disks. It replaces the clients, whose maps may be lost.
func (f *fixture) restoreDisks(disks map[*simcluster.Node]*filesystem.Memory) {
	powerOffNodes(f.ListNodes(""))
	for node, disk := range disks {
		node.ReplaceDisk(disk)
		f.startNodes(node)
	}
	f.store = f.NewClient("client")
	f.router = f.NewRouter("client")
	f.refreshView()
}

// loseTermBetween puts key in a new term, and calls beforeRollback. It then rolls all servers but one back to before
// that election, so they use the term again. It returns the remaining server, which holds key and is stopped.
func (f *fixture) loseTermBetween(key string, beforeRollback func()) (holder *simcluster.Node) {
	time.Sleep(time.Minute)
	holder = f.GetLeader(f.computeShardID(key))
	oldDisks := f.cloneDisks(append(f.listOtherMetadataNodes(holder), f.ListNodes("storage")...))
	f.putObject(key, 100)
	beforeRollback()
	f.restoreDisks(oldDisks)
	clear(f.contents)
	_, err := f.readObject(f.newContext(time.Minute), key)
	require.ErrorIs(f.t, err, client.ErrNotFound, "the rollback was detected at the start")
	return holder
}

// truncateLog makes the replicas of a shard drop their present entries. All of them must be running.
func (f *fixture) truncateLog(shardID protocol.ShardID) {
	key := f.makeKeyInShard("filler-", shardID)
	for range 200 {
		f.putObject(key, 4<<10)
	}
	time.Sleep(30 * time.Second)
}

func (f *fixture) replaceStore(node *simcluster.Node) {
	storeID := f.getStoreID(node)
	f.emptyNodes(node)
	f.waitForNewStore(node, storeID)
}

func TestBackupHoldsOneHistoryAfterReusedTerm(t *testing.T) {
	// The idle control group of one server logs nothing, so both histories end at the same index.
	configure := func(options *simcluster.Options) {
		options.MetadataCount = 1
		options.Settings.ReplicaCount = 1
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		fileSystem := filesystem.NewMemory()
		backUpBucket := func(name string) *backup.Reader {
			time.Sleep(time.Minute)
			require.NoError(t, f.store.CreateBucket(t.Context(), name, client.BucketOptions{}))
			// The log keeps only the term of the control group's last entry.
			f.truncateLog(0)
			return f.updateBackup(fileSystem)
		}
		time.Sleep(time.Minute)
		oldDisks := f.cloneDisks(f.ListNodes(""))
		lostCopy := backUpBucket("lost").Groups[protocol.ControlGroupID]
		f.restoreDisks(oldDisks)

		source := backUpBucket("later")

		require.Equal(t, lostCopy.Term, source.Groups[protocol.ControlGroupID].Term, "the term was not reused")
		clusterMap, err := source.ReadMap(t.Context())
		require.NoError(t, err)
		require.NotNil(t, clustermap.New(clusterMap).BucketByName("later"))
		require.Nil(t, clustermap.New(clusterMap).BucketByName("lost"))
	})
}

func (f *fixture) requireArchivedContents(fileSystem *filesystem.Memory, contents map[string][]byte) {
	archive, err := backup.Open(fileSystem, "/backup/lost-commits-1")
	require.NoError(f.t, err)
	f.restoreMetadata(archive)
	f.contents = contents
	f.requireContents()
}

func TestBackupArchivesLostCommitsAfterLogTruncation(t *testing.T) {
	runSimulation(t, nil, func(_ *testing.T, f *fixture) {
		fileSystem := filesystem.NewMemory()
		var lostContents map[string][]byte
		holder := f.loseTermBetween("lost", func() {
			lostContents = maps.Clone(f.contents)
			f.updateBackup(fileSystem)
		})
		f.replaceStore(holder)
		f.truncateLog(f.computeShardID("lost"))

		f.updateBackup(fileSystem)

		f.requireArchivedContents(fileSystem, lostContents)
	})
}

func TestBackupArchivesCommitsThatAreLostWhileItsSnapshotWaits(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		fileSystem := filesystem.NewMemory()
		var lostContents map[string][]byte
		resumed := make(chan struct{})
		results := make(chan error, 1)
		holder := f.loseTermBetween("lost", func() {
			lostContents = maps.Clone(f.contents)
			f.updateBackup(fileSystem)
			// Every group logs an entry after its copy, so each one needs a snapshot.
			time.Sleep(15 * time.Second)
			f.truncateLog(f.computeShardID("lost"))
			fileSystem.SetFaultHook(func(operation filesystem.Operation, name string) error {
				if (operation == filesystem.OperationSync) && strings.HasSuffix(name, ".snapshot") {
					<-resumed
				}
				return nil
			})
			options := backup.Options{Router: f.router, FS: fileSystem, Directory: "/backup"}
			go func() { results <- backup.Run(t.Context(), options) }()
			time.Sleep(time.Second)
		})
		f.replaceStore(holder)

		close(resumed)
		require.NoError(t, <-results)

		f.requireArchivedContents(fileSystem, lostContents)
	})
}
