package metadata_test

import (
	"errors"
	"fmt"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// loseShardCommitBetween is loseCommitBetween for the key "lost", with callbacks that may run a backup. A cluster's
// first backup changes the map, so one precedes them, and the control group loses no commit.
func (f *fixture) loseShardCommitBetween(beforeRollback, afterRollback func()) (holder *simcluster.Node) {
	f.copyMetadata()
	return f.loseCommitBetween("lost", beforeRollback, afterRollback)
}

// backUpAcrossRollback backs up "lost-" keys that a rollback then loses, and updates the backup after laterPutCount
// further puts to their shard. It returns the contents at the first backup.
func (f *fixture) backUpAcrossRollback(fileSystem *filesystem.Memory, laterPutCount int) map[string][]byte {
	shardID := f.computeShardID("lost")
	putKeys := func(prefix string, count int) {
		for index := range count {
			f.putObject(f.makeKeyInShard(fmt.Sprint(prefix, index, "-"), shardID), 100)
		}
	}
	var lostContents map[string][]byte
	holder := f.loseShardCommitBetween(func() {
		putKeys("lost-", 20)
		lostContents = maps.Clone(f.contents)
		f.updateBackup(fileSystem)
	}, func() {
		clear(f.contents)
		putKeys("later-", laterPutCount)
		f.updateBackup(fileSystem)
	})
	f.replaceStore(holder)
	return lostContents
}

func TestBackupHoldsOneHistoryAfterLostCommits(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		fileSystem := filesystem.NewMemory()
		lostContents := f.backUpAcrossRollback(fileSystem, 25)
		source, err := backup.Open(fileSystem, "/backup")
		require.NoError(t, err)

		f.restoreMetadata(source)

		f.requireContents()
		for key := range lostContents {
			_, err = f.readObject(f.newContext(time.Minute), key)
			require.ErrorIs(t, err, client.ErrNotFound)
		}
	})
}

func TestBackupReplacesCopyAfterRollbackDuringRun(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		fileSystem := filesystem.NewMemory()
		copied, resumed := make(chan struct{}), make(chan struct{})
		pauseBackup := sync.OnceFunc(func() {
			close(copied)
			<-resumed
		})
		options := backup.Options{Router: f.router, FS: fileSystem, Directory: "/backup"}
		options.OnProgress = func(progress backup.Progress) {
			if progress.DoneGroupCount == progress.TotalGroupCount {
				pauseBackup()
			}
		}
		shardID := f.computeShardID("lost")
		results := make(chan error, 1)
		holder := f.loseShardCommitBetween(func() {
			for index := range 20 {
				f.putObject(f.makeKeyInShard(fmt.Sprint("lost-", index, "-"), shardID), 100)
			}
			go func() { results <- backup.Run(t.Context(), options) }()
			<-copied
		}, func() {
			clear(f.contents)
			f.putObject(f.makeKeyInShard("later-", shardID), 100)
			close(resumed)
			require.NoError(t, <-results)
		})
		f.replaceStore(holder)
		source, err := backup.Open(fileSystem, "/backup")
		require.NoError(t, err)

		f.restoreMetadata(source)

		f.requireContents()
	})
}

func TestBackupArchivesLostCommits(t *testing.T) {
	for name, laterPutCount := range map[string]int{"shorter log": 0, "longer log": 25} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				fileSystem := filesystem.NewMemory()
				f.contents = f.backUpAcrossRollback(fileSystem, laterPutCount)
				f.updateBackup(fileSystem)
				archive, err := backup.Open(fileSystem.CrashClone(), "/backup/lost-commits-1")
				require.NoError(t, err)

				f.restoreMetadata(archive)

				f.requireContents()
			})
		})
	}
}

func TestBackupReplacesSnapshotOfDivergedLeader(t *testing.T) {
	for name, changeSource := range map[string]func(*fixture, *simcluster.Node){
		"in minority": func(*fixture, *simcluster.Node) {},
		"replaced":    (*fixture).replaceStore,
		"repaired by a snapshot": func(f *fixture, source *simcluster.Node) {
			key := f.makeKeyInShard("damaged-", f.computeShardID("key"))
			f.putObject(key, 200)
			time.Sleep(time.Second)
			require.NoError(f.t, source.Shutdown())
			flipBitInTables(f.t, source, f.contents[key][100:164])
			// The server exits when the state comparison reads the damaged table.
			for range 20 {
				f.startNodes(source)
				time.Sleep(2 * time.Second)
			}
			// The restarts have truncated its log, so another replica must lead for the copy to be extended.
			source.PowerOff()
		},
		"down while the others restart": func(f *fixture, source *simcluster.Node) {
			powerOffNodes(f.listMetadataNodes())
			f.startNodes(f.listOtherMetadataNodes(source)...)
			time.Sleep(90 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				f.putObject("key", 100)
				time.Sleep(time.Minute)
				shardID := f.computeShardID("key")
				leader := f.GetLeader(shardID)
				require.NoError(t, leader.Shutdown())
				deleteVersionRows(t, leader, shardID)
				f.startNodes(leader)
				// Two replicas cannot determine the minority, so the preferred leader leads again.
				third := f.listOtherMetadataNodes(leader)[0]
				third.PowerOff()
				time.Sleep(10 * time.Second)
				f.WaitUntil(2*time.Minute, func() error {
					if f.GetLeader(shardID) != leader {
						return errors.New("the diverged replica does not lead")
					}
					return nil
				})
				fileSystem := filesystem.NewMemory()
				f.updateBackup(fileSystem)
				f.startNodes(third)
				time.Sleep(40 * time.Second)
				require.NotEqual(t, leader.Config.Name, f.GetLeader(shardID).Config.Name)
				changeSource(f, leader)

				f.restoreMetadata(f.updateBackup(fileSystem))

				f.requireContents()
			})
		})
	}
}
