package metadata_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func TestRunningRecoveryDoesNotGiveUpASurvivorThatStops(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		source := f.copyMetadata()
		f.putObjects()
		time.Sleep(time.Second)
		nodes := f.listMetadataNodes()
		nodes[1].Kill()
		f.emptyNodes(nodes[0])

		run := f.startRecovery(operatorHost, source)
		defer run.cancel()
		time.Sleep(f.router.View().GetGenerationLease() / 2)
		nodes[2].Kill()
		require.ErrorContains(t, <-run.result, `["metadata-3"] have stopped reporting their replicas`)

		f.startNodes(nodes[2])
		require.NoError(t, f.recoverGroups(source))
		f.requireContents()
	})
}

// restoreWithoutSurvivors restores a backup that lacks f.contents while the last survivorCount metadata servers are
// down, and then starts those with their disks.
func (f *fixture) restoreWithoutSurvivors(survivorCount int) {
	f.startNodes(f.restoreWhileSurvivorsAreDown(filesystem.NewMemory(), survivorCount)...)
	time.Sleep(time.Minute)
}

// restoreWhileSurvivorsAreDown returns the stopped survivors.
func (f *fixture) restoreWhileSurvivorsAreDown(backupDisk *filesystem.Memory, survivorCount int) []*simcluster.Node {
	source := f.updateBackup(backupDisk)
	f.putObjects()
	time.Sleep(time.Second)
	nodes := f.listMetadataNodes()
	lostCount := len(nodes) - survivorCount
	powerOffNodes(nodes[lostCount:])
	f.emptyNodes(nodes[:lostCount]...)
	require.NoError(f.t, f.recoverGroups(source))
	return nodes[lostCount:]
}

func TestServersThatReturnAfterARestoreVoteBeforeTheConfirmation(t *testing.T) {
	for _, survivorCount := range []int{1, 2} {
		t.Run(fmt.Sprint("survivorCount=", survivorCount), func(t *testing.T) {
			runSimulation(t, nil, func(_ *testing.T, f *fixture) {
				f.restoreWithoutSurvivors(survivorCount)
				f.waitForHealthyStatus()
				f.putObjects()
				f.listMetadataNodes()[0].PowerOff()
				f.requireContents()
			})
		})
	}
}

func (f *fixture) waitForConfirmation() {
	f.WaitUntil(time.Minute, func() error {
		_, err := admin.ConfirmRecovery(f.t.Context(), f.router, false)
		return err
	})
	// The shard leaders receive the map asynchronously.
	time.Sleep(time.Second)
}

// loseMajorityAfterBackup leaves one survivor, which lacks puts that the returned backup on backupDisk has.
func (f *fixture) loseMajorityAfterBackup(backupDisk *filesystem.Memory) *backup.Reader {
	nodes := f.listMetadataNodes()
	f.updateBackup(backupDisk)
	time.Sleep(time.Second)
	nodes[2].Kill()
	f.putObjects()
	source := f.updateBackup(backupDisk)
	f.emptyNodes(nodes[:2]...)
	f.startNodes(nodes[2])
	time.Sleep(3 * time.Second)
	return source
}

func TestRecoveryRefusesToOmitTheBackup(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		source := f.loseMajorityAfterBackup(filesystem.NewMemory())
		options := f.newRecoveryOptions(nil)
		options.IgnoresBackup = false
		_, err := recovery.PlanRecovery(t.Context(), options)
		require.ErrorContains(t, err, "--ignore-backup")
		f.requireRefusalWithoutBackupOption(f.newRecoveryOptions(nil))

		require.NoError(t, f.recoverGroups(source))
		require.NoError(t, f.recoverGroups(source))
		f.requireContents()
	})
}

func TestBackupThatARecoveryIgnoredIsReportedAndArchived(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		backupDisk := filesystem.NewMemory()
		source := f.loseMajorityAfterBackup(backupDisk)
		options := f.newRecoveryOptions(nil)
		options.IgnoresBackup = true
		require.NoError(t, recovery.RecoverGroups(t.Context(), options))
		require.ErrorContains(t, f.recoverGroups(source), "older than the backup")

		f.waitForHealthyStatus()
		f.waitForConfirmation()
		f.updateBackup(backupDisk)

		archive, err := backup.Open(backupDisk, "/backup/lost-commits-1")
		require.NoError(t, err)
		require.NoError(t, archive.Verify(t.Context(), func(int64) {}))
		require.Equal(t, source.Groups[0], archive.Groups[0])
	})
}

func TestRepeatedRecoveryAdvisesNoRestoreOfADamagedBackup(t *testing.T) {
	for _, ignoresBackup := range []bool{false, true} {
		t.Run(fmt.Sprint("ignoresBackup=", ignoresBackup), func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				backupDisk := filesystem.NewMemory()
				source := f.loseMajorityAfterBackup(backupDisk)
				shardID := f.computeShardID("key-0")
				logPath := "/backup/" + source.Groups[shardID].Log.Name
				require.NoError(t, filesystem.ReplaceFile(backupDisk, logPath, []byte("damaged contents")))
				if !ignoresBackup {
					require.NoError(t, f.recoverGroups(source))
					require.NoError(t, f.recoverGroups(source))
					return
				}
				options := f.newRecoveryOptions(nil)
				options.IgnoresBackup = true
				require.NoError(t, recovery.RecoverGroups(t.Context(), options))
				err := f.recoverGroups(source)
				require.ErrorContains(t, err, fmt.Sprintf("its copies of shards [%d] are damaged", shardID))
				require.NotContains(t, err.Error(), "empty the metadata servers")
			})
		})
	}
}

// confirmOlderBackup restores a backup that precedes the one on laterDisk, and confirms that recovery.
func (f *fixture) confirmOlderBackup(laterDisk *filesystem.Memory) (older, later *backup.Reader) {
	f.putFullStripes("old-", 8)
	older, contents := f.copyMetadata(), maps.Clone(f.contents)
	f.putFullStripes("omitted-", 8)
	later = f.updateBackup(laterDisk)
	f.restoreMetadata(older)
	f.contents = contents
	f.waitForHealthyStatus()
	f.waitForConfirmation()
	return older, later
}

func TestBackupThatAnEarlierRecoveryOmittedIsArchived(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		backupDisk := filesystem.NewMemory()
		_, later := f.confirmOlderBackup(backupDisk)
		f.restoreMetadata(f.copyMetadata())
		f.waitForHealthyStatus()
		f.waitForConfirmation()
		f.updateBackup(backupDisk)

		archive, err := backup.Open(backupDisk, "/backup/lost-commits-1")
		require.NoError(t, err)
		require.Equal(t, later.Groups[0], archive.Groups[0])
	})
}

func TestRecoveryRefusesBackupThatAConfirmedRecoveryOmitted(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		older, later := f.confirmOlderBackup(filesystem.NewMemory())
		// The second round follows an unconfirmed recovery, which must not hide the confirmed one.
		for range 2 {
			f.emptyNodes(f.listMetadataNodes()...)
			time.Sleep(time.Second)
			require.ErrorContains(t, f.recoverGroups(later), "a confirmed recovery has omitted")
			require.NoError(t, f.recoverGroups(older))
			f.requireContents()
		}
		f.emptyNodes(f.listMetadataNodes()...)
		time.Sleep(time.Second)
		options := f.newRecoveryOptions(later)
		options.AcceptsAbandonedBackup = true
		require.NoError(t, recovery.RecoverGroups(t.Context(), options))
		f.requireContents()
	})
}
