//go:build known

package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueRecoveryLogsOverwrittenMapChange(t *testing.T) {
	runSimulation(t, configureShortTimers, func(t *testing.T, f *fixture) {
		survivor, others := f.createBucketWithoutQuorum("overwritten")
		survivor.PowerOff()
		f.startNodes(others...)
		require.NoError(t, f.store.CreateBucket(f.newContext(time.Minute), "committed", client.BucketOptions{}))
		time.Sleep(10 * time.Second) // The storage servers save the map.
		powerOffNodes(others)
		f.loseAllMetadataExcept(survivor)
		time.Sleep(time.Minute)
		require.NoError(t, f.recoverGroups(nil))

		view := f.refreshView()
		require.NotNil(t, view.BucketByName("committed"))
		require.Nil(t, view.BucketByName("overwritten"))
		testutil.RequireKnownIssue(t, f.isBucketCreationLogged("overwritten"),
			"the audit log has the creation of a bucket that never existed")
	})
}

func TestKnownIssueRestoreOfSavedCommitsOmitsAuditRecord(t *testing.T) {
	runSimulation(t, configureShortTimers, func(t *testing.T, f *fixture) {
		_, err := f.putContent(abortedKey, []byte("content"), client.PutOptions{})
		require.NoError(t, err)
		backupDisk := filesystem.NewMemory()
		earlierBackup := f.updateBackup(backupDisk)
		leader, followers := f.stopFollowers()
		_, err = f.store.Delete(f.newContext(3*time.Second), bucketName, abortedKey, client.DeleteOptions{})
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		leader.PowerOff()
		f.emptyNodes(followers...)
		require.NoError(t, f.recoverGroups(earlierBackup))
		f.startNodes(leader)
		time.Sleep(time.Minute)
		_, err = f.store.Stat(t.Context(), bucketName, abortedKey)
		require.NoError(t, err)

		// The restore replaces the disks, with their audit logs.
		records := f.readAuditRecords("delete")
		f.restoreOmittedCommits(backupDisk)
		_, err = f.store.Stat(t.Context(), bucketName, abortedKey)
		require.ErrorIs(t, err, client.ErrNotFound)
		records = append(records, f.readAuditRecords("delete")...)
		testutil.RequireKnownIssue(t, len(records) == 0, "a delete has taken effect without an audit record")
	})
}
