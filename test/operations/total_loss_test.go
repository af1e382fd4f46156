package operations

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/bench/payload"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
)

type acknowledgedPut struct {
	value            payload.Value
	version          uint64
	acknowledgedTime time.Time
}

// putHistory holds the acknowledged puts of each key, oldest first. It is not safe for concurrent use.
type putHistory map[string][]acknowledgedPut

func (h putHistory) putObject(ctx context.Context, store *client.Client, key string, size int64) error {
	value := payload.NewValue(key, size)
	info, err := store.Put(ctx, bucketName, key, value.NewReader(), client.PutOptions{})
	if err == nil {
		h[key] = append(h[key], acknowledgedPut{value: value, version: info.Version, acknowledgedTime: time.Now()})
	}
	return err
}

// writeUntilCancelled adds new keys and overwrites a few others.
func (h putHistory) writeUntilCancelled(ctx context.Context, t *testing.T, store *client.Client) {
	for index := 0; ctx.Err() == nil; index++ {
		key := fmt.Sprint("overwritten-", rand.N(16))
		if index%4 == 0 {
			key = fmt.Sprint("new-", index)
		}
		err := h.putObject(ctx, store, key, []int64{1000, 20_000, 100_000}[index%3])
		if ctx.Err() == nil {
			assert.NoError(t, err)
		}
		time.Sleep(loadInterval)
	}
}

// requireRestoredObjects requires that each key holds its last put before backupTime, or a later one.
// It returns the number of keys that hold an earlier put than their last.
func (h putHistory) requireRestoredObjects(
	t *testing.T, store *client.Client, backupTime time.Time,
) (revertedCount int) {
	for key, puts := range h {
		if puts[0].acknowledgedTime.After(backupTime) {
			continue
		}
		reader, err := store.Get(t.Context(), bucketName, key, client.GetOptions{})
		require.NoError(t, err)
		version := reader.Info().Version
		index := slices.IndexFunc(puts, func(put acknowledgedPut) bool { return put.version == version })
		require.GreaterOrEqual(t, index, 0, "%s has the unknown version %d", key, version)
		verifier := payload.NewVerifier(puts[index].value, 0)
		_, err = reader.WriteTo(verifier)
		require.NoError(t, err)
		require.NoError(t, verifier.CheckComplete(key))
		require.NoError(t, reader.Close())
		if index+1 < len(puts) {
			require.False(t, puts[index+1].acknowledgedTime.Before(backupTime), "%s has lost a put", key)
			revertedCount++
		}
	}
	return revertedCount
}

// verifyBackup returns the time before which the backup holds every write.
func (d *deployment) verifyBackup() time.Time {
	return decodeOutput[struct{ Time time.Time }](d, "backup", d.joinPath("backup"), "--verify").Time
}

func (d *deployment) waitUntilBackupIsCurrent() {
	startTime := time.Now()
	d.waitUntil(func(t *assert.CollectT) { assert.True(t, d.verifyBackup().After(startTime)) })
}

func TestAllMetadataIsRestoredFromAFollowedBackup(t *testing.T) {
	d := newDeployment(t)
	d.addServer(config.RoleStorage, 5)
	d.runInit()
	d.startNodes(d.listNames("")...)
	d.waitUntilHealthy()
	d.runSuccessfully("settings", "--stage-timeout", "5s")
	d.launchProcess("backup", "backup", d.joinPath("backup"), "--follow", "--config", d.getClientPath())
	d.waitForLog("backup", "backed up 4 shards")
	load := d.startLoad()
	load.stop()
	history := putHistory{}
	const multiStripeSize = 20 << 20
	require.NoError(t, history.putObject(t.Context(), load.store, "deleted", multiStripeSize))
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writer.Go(func() { history.writeUntilCancelled(ctx, t, load.store) })
	defer writer.Wait()
	defer cancel()

	// One server is drained, the fragments of another are rebuilt, and a metadata server is replaced.
	d.retireNode("storage-1")
	d.destroyNodes("storage-2", "metadata-2")
	require.NoError(t, os.RemoveAll(d.getServer("storage-2").Disks[0]))
	require.NoError(t, os.Mkdir(d.getServer("storage-2").Disks[0], 0o700))
	d.startNodes("storage-2", "metadata-2")
	d.waitUntilHealthy()
	d.waitUntilBackupIsCurrent()

	// The backup falls behind by several read leases, in which objects are replaced and deleted.
	d.processes["backup"].Signal(syscall.SIGSTOP)
	d.runSuccessfully("rm", bucketName+"/deleted")
	time.Sleep(4 * d.inventory.Settings.ReadLease.Duration)
	metadataNames := d.listNames(config.RoleMetadata)
	d.destroyNodes(metadataNames...)
	cancel()
	writer.Wait()
	d.processes["backup"].Signal(syscall.SIGCONT)

	// "A metadata majority is lost" of docs/operations/recovery.md, by an operator who has not stopped the follower.
	d.startNodes(metadataNames...)
	backupTime := d.verifyBackup()
	require.Contains(t, d.runRecover("--backup", d.joinPath("backup"), "--dry-run"), "5 groups lack a majority")
	d.runRecover("--backup", d.joinPath("backup"), "--accept-data-loss")
	d.waitUntilSearchEnds()
	d.runSuccessfully("fsck", "--verify-data")
	load.connect()
	revertedCount := history.requireRestoredObjects(t, load.store, backupTime)
	require.Greater(t, revertedCount, 1)

	// The unit restarts the follower, which keeps the copy from before the recovery until that is confirmed.
	d.processes["backup"].Stop()
	d.launchProcess("restarted-backup", "backup", d.joinPath("backup"), "--follow", "--config", d.getClientPath())
	restartTime := time.Now()
	d.waitForLog("restarted-backup", "confirm-recovery")
	require.True(t, d.verifyBackup().Before(restartTime))
	d.confirmRecovery()
	d.waitUntilBackupIsCurrent()
	require.Zero(t, decodeOutput[admin.Status](d, "status").Backup.UncopiedShardCount)
	history.requireRestoredObjects(t, load.store, backupTime)
	load.finish()
}
