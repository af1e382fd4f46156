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
)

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
	holder := f.loseCommitBetween("lost", func() {
		putKeys("lost-", 20)
		lostContents = maps.Clone(f.contents)
		f.updateBackup(fileSystem)
	}, func() {
		clear(f.contents)
		putKeys("later-", laterPutCount)
		f.updateBackup(fileSystem)
	})
	storeID := f.getStoreID(holder)
	f.emptyNodes(holder)
	f.waitForNewStore(holder, storeID)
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
		holder := f.loseCommitBetween("lost", func() {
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
		storeID := f.getStoreID(holder)
		f.emptyNodes(holder)
		f.waitForNewStore(holder, storeID)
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
	for name, isReplaced := range map[string]bool{"in minority": false, "replaced": true} {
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
				if isReplaced {
					storeID := f.getStoreID(leader)
					f.emptyNodes(leader)
					f.waitForNewStore(leader, storeID)
				}

				f.restoreMetadata(f.updateBackup(fileSystem))

				f.requireContents()
			})
		})
	}
}
