package metadata_test

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func (f *fixture) listOmittedCommits(node *simcluster.Node) []string {
	names, err := node.GetFileSystem().List(node.Config.DataDirectory)
	require.NoError(f.t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "omitted-commits-") })
}

// restoreOmittedCommits follows "A server returns with later commits" in docs/operations/recovery.md.
func (f *fixture) restoreOmittedCommits(backupDisk *filesystem.Memory) {
	for _, node := range f.listMetadataNodes() {
		for _, name := range f.listOmittedCommits(node) {
			sourcePath := path.Join(node.Config.DataDirectory, name)
			_, err := vfs.Clone(node.GetFileSystem(), backupDisk, sourcePath, path.Join("/backup", name))
			require.NoError(f.t, err)
		}
	}
	source, err := backup.Open(backupDisk, "/backup")
	require.NoError(f.t, err)
	require.NoError(f.t, source.Verify(f.t.Context(), func(int64) {}))
	f.restoreMetadata(source)
}

func TestServerThatMissedARestoreSavesItsLaterCommits(t *testing.T) {
	// With five servers, no survivor has every shard.
	for metadataCount, survivorCount := range map[int]int{3: 1, 5: 3} {
		t.Run(fmt.Sprint("metadataCount=", metadataCount), func(t *testing.T) {
			configure := func(options *simcluster.Options) { options.MetadataCount = metadataCount }
			runSimulation(t, configure, func(_ *testing.T, f *fixture) {
				backupDisk := filesystem.NewMemory()
				survivors := f.restoreWhileSurvivorsAreDown(backupDisk, survivorCount)
				f.startNodes(survivors...)
				time.Sleep(time.Minute)
				f.waitForHealthyStatus()
				powerOffNodes(survivors)
				f.restoreOmittedCommits(backupDisk)
				f.requireContents()
			})
		})
	}
}

func TestServerKeepsLaterCommitsUntilItHasSavedThem(t *testing.T) {
	runSimulation(t, nil, func(_ *testing.T, f *fixture) {
		backupDisk := filesystem.NewMemory()
		survivor := f.restoreWhileSurvivorsAreDown(backupDisk, 1)[0]
		survivor.GetFileSystem().SetFaultHook(func(_ filesystem.Operation, name string) error {
			if strings.Contains(name, "omitted-commits-") && strings.HasSuffix(name, ".snapshot") {
				return syscall.EIO
			}
			return nil
		})
		f.startNodes(survivor)
		time.Sleep(time.Minute)
		survivor.PowerOff()
		f.startNodes(survivor)
		time.Sleep(time.Minute)
		f.waitForHealthyStatus()
		f.restoreOmittedCommits(backupDisk)
		f.requireContents()
	})
}

func TestServerThatMissedTwoRecoveriesSavesItsLaterCommits(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		backupDisk := filesystem.NewMemory()
		survivors := f.restoreWhileSurvivorsAreDown(backupDisk, 1)
		time.Sleep(30 * time.Second)
		f.emptyNodes(f.listMetadataNodes()[0])
		source, err := backup.Open(backupDisk, "/backup")
		require.NoError(t, err)
		require.NoError(t, f.recoverGroups(source))
		f.startNodes(survivors...)
		time.Sleep(time.Minute)
		f.restoreOmittedCommits(backupDisk)
		f.requireContents()
	})
}

func TestServerSavesLaterCommitsOfAShorterLog(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 1 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		backupDisk := filesystem.NewMemory()
		earlierBackup := f.updateBackup(backupDisk)
		source, others := f.stopFollowers()
		var puts sync.WaitGroup
		for range 50 {
			puts.Go(func() { f.putWithoutQuorum() })
			time.Sleep(time.Millisecond)
		}
		puts.Wait()
		source.PowerOff()
		f.runElections(others, 1)
		f.putObject("later", 100)
		others[0].PowerOff()
		f.emptyNodes(others[1])
		f.startNodes(source)
		require.NoError(t, f.recoverGroups(earlierBackup))
		f.startNodes(others[0])
		time.Sleep(time.Minute)
		f.waitForHealthyStatus()
		require.NotEmpty(t, f.listOmittedCommits(others[0]))
		f.restoreOmittedCommits(backupDisk)
		f.requireContents()
	})
}

func TestRestoreOfSavedCommitsKeepsOtherShards(t *testing.T) {
	for _, metadataCount := range []int{3, 5} {
		t.Run(fmt.Sprint("metadataCount=", metadataCount), func(t *testing.T) {
			configure := func(options *simcluster.Options) { options.MetadataCount = metadataCount }
			runSimulation(t, configure, func(t *testing.T, f *fixture) {
				f.putObjects()
				earlierBackup := f.copyMetadata()
				f.putObject("later", 100)
				time.Sleep(time.Second)
				nodes := f.listMetadataNodes()
				powerOffNodes(nodes[2:])
				f.emptyNodes(nodes[:2]...)
				require.NoError(t, f.recoverGroups(earlierBackup))
				f.startNodes(nodes[2:]...)
				time.Sleep(time.Minute)
				backupDisk := filesystem.NewMemory()
				present := f.updateBackup(backupDisk)
				f.restoreOmittedCommits(backupDisk)
				f.requireContents()
				merged, err := backup.Open(backupDisk, "/backup")
				require.NoError(t, err)
				for groupID, group := range merged.Groups {
					require.Equal(t, group.Index != present.Groups[groupID].Index, group.Time.IsZero())
				}
			})
		})
	}
}

// restoreWithoutLeader returns the stopped leader of shard 0, which has unflushed puts that the restore omits.
func (f *fixture) restoreWithoutLeader() *simcluster.Node {
	source := f.copyMetadata()
	for range 100 {
		require.NoError(f.t, f.putInlineObject())
	}
	leader := f.GetLeader(0)
	leader.PowerOff()
	f.emptyNodes(f.listOtherMetadataNodes(leader)...)
	require.NoError(f.t, f.recoverGroups(source))
	return leader
}

func TestOmittedCommitsOfSingleReplicaAreSaved(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.Settings.ShardCount = 1
		options.Settings.ReplicaCount = 1
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		leader := f.restoreWithoutLeader()
		f.startNodes(leader)
		time.Sleep(time.Minute)
		require.NotEmpty(t, f.listOmittedCommits(leader))
	})
}

func TestServerWithFullDiskJoinsOnceTheRestoreIsConfirmed(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 1 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		leader := f.restoreWithoutLeader()
		f.setFreeBytes(0, leader)
		// A write that waits for space would keep the server from stopping.
		defer f.setFreeBytes(1<<34, leader)
		f.startNodes(leader)
		time.Sleep(time.Minute)
		require.NoError(t, f.confirmRecovery(true))
		time.Sleep(time.Minute)
		require.NotZero(t, f.surveyServer(leader).AppliedEpoch)
	})
}

func TestServerWithFullDiskSavesItsLaterCommitsOnceTheyFit(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 1 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		leader := f.restoreWithoutLeader()
		f.setFreeBytes(0, leader)
		f.startNodes(leader)
		time.Sleep(time.Minute)
		f.setFreeBytes(1<<34, leader)
		time.Sleep(time.Minute)
		require.NotEmpty(t, f.listOmittedCommits(leader))
	})
}
