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

func TestRecoveryPrefersTheBackupToALongerLogOfAnEarlierTerm(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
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
		source := f.copyMetadata()
		powerOffNodes(lostNodes)
		f.Network.Heal()

		shardPlan := f.planRecovery(nil).Groups[1]
		require.Greater(t, shardPlan.LastIndex, source.Groups[shardPlan.GroupID].Index)
		require.NoError(t, f.recoverGroups(source))
		f.requireContents()
	})
}
