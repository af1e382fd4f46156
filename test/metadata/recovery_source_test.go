package metadata_test

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// The import would replace the replica on the only surviving server.
func TestDamagedBackupDoesNotReplaceASurvivor(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObject(f.makeKeyInShard("kept-", 0), stripedSize)
		time.Sleep(time.Second)
		survivor := f.listMetadataNodes()[2]
		survivor.Kill()
		lostKey := f.makeKeyInShard("lost-", 0)
		f.putObject(lostKey, stripedSize)
		delete(f.contents, lostKey)
		f.putObject(f.makeKeyInShard("only-in-backup-", 1), stripedSize)
		backupDisk := filesystem.NewMemory()
		source := f.updateBackup(backupDisk)
		snapshotPath := "/backup/" + source.Groups[0].Snapshot.Name
		require.NoError(t, filesystem.ReplaceFile(backupDisk, snapshotPath, []byte("damaged contents")))
		powerOffNodes(f.listOtherMetadataNodes(survivor))
		f.startNodes(survivor)

		require.NoError(t, f.recoverGroups(source))
		f.requireContents()
	})
}

// loseMajorityWithUncommittedPuts leaves one survivor, whose log of shard 0 is longer than that in the returned backup
// on backupDisk, but lacks a put of a later term.
func (f *fixture) loseMajorityWithUncommittedPuts(backupDisk *filesystem.Memory) *backup.Reader {
	t := f.t
	key := f.makeKeyInShard("key-", 0)
	staleStore := f.NewClient("stale")
	_, err := staleStore.Put(t.Context(), bucketName, key, bytes.NewReader(nil), client.PutOptions{})
	require.NoError(t, err)
	survivor := f.GetLeader(0)
	lostNodes := f.listOtherMetadataNodes(survivor)
	f.separateHosts([]string{survivor.Config.Name, "stale"}, listHostNames(lostNodes...))
	ctx := f.newContext(3 * time.Second)
	var uncommittedPuts sync.WaitGroup
	for index := range 100 {
		staleKey := f.makeKeyInShard(fmt.Sprint("stale-", index, "-"), 0)
		uncommittedPuts.Go(func() {
			_, _ = staleStore.Put(ctx, bucketName, staleKey, bytes.NewReader(nil), client.PutOptions{})
		})
	}
	uncommittedPuts.Wait()
	f.putObject(key, stripedSize)
	source := f.updateBackup(backupDisk)
	powerOffNodes(lostNodes)
	f.Network.Heal()

	options := f.newRecoveryOptions(nil)
	options.IgnoresBackup = true
	plan, err := recovery.PlanRecovery(t.Context(), options)
	require.NoError(t, err)
	shardPlan := plan.Groups[1]
	require.Greater(t, shardPlan.LastIndex, source.Groups[shardPlan.GroupID].Index)
	return source
}

func TestRecoveryPrefersTheBackupToALongerLogOfAnEarlierTerm(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		source := f.loseMajorityWithUncommittedPuts(filesystem.NewMemory())
		require.NoError(t, f.recoverGroups(source))
		f.requireContents()

		recovered := f.refreshView().Group(0).Recovery
		uncommittedLog := backup.Group{Term: recovered.SourceTerm - 1, Index: recovered.SurveyedIndex}
		require.False(t, uncommittedLog.HasEntriesOmittedBy(recovered))
	})
}

func TestIgnoredBackupOfALaterTermIsReportedAndArchived(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 1 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		backupDisk := filesystem.NewMemory()
		source := f.loseMajorityWithUncommittedPuts(backupDisk)
		options := f.newRecoveryOptions(nil)
		options.IgnoresBackup = true
		require.NoError(t, recovery.RecoverGroups(t.Context(), options))
		require.ErrorContains(t, f.recoverGroups(source), "older than the backup")

		f.waitForConfirmation()
		f.updateBackup(backupDisk)
		archive, err := backup.Open(backupDisk, "/backup/lost-commits-1")
		require.NoError(t, err)
		require.Equal(t, source.Groups[0], archive.Groups[0])
	})
}

// A second run surveys the servers while the first imports a shard, and assigns it after its activation.
func TestOutdatedImportAssignmentKeepsAcknowledgedWrites(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		source := f.copyMetadata()
		target := f.listMetadataNodes()[0]
		powerOffNodes(f.listOtherMetadataNodes(target))
		f.emptyNodes(target)
		require.NoError(t, f.recoverGroups(source))
		f.putObject(f.makeKeyInShard("key-", 0), stripedSize)

		assignment := &protocol.GroupAssignment{
			GroupId: 0, StoreId: f.getStoreID(target), LastIndex: source.Groups[0].Index, ImportId: 1,
		}
		request := &protocol.RecoverGroupsRequest{
			KnownEpoch: f.refreshView().Epoch(), Assignments: []*protocol.GroupAssignment{assignment},
		}
		call := rpc.Request{Method: protocol.Method_RECOVER_GROUPS, Message: request, Response: new(protocol.MapChange)}
		require.NoError(t, f.NewNodeRouter(operatorHost).CallGroup(t.Context(), protocol.ControlGroupID, call))
		time.Sleep(5 * time.Second)
		require.Len(t, f.planRecovery(source).Groups, 1)
		require.NoError(t, f.recoverGroups(source))
		f.requireContents()
	})
}
