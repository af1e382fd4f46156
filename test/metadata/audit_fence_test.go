package metadata_test

import (
	"encoding/json"
	"io"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// readAuditRecords returns the records with action in the audit logs of all metadata servers, which must be running.
func (f *fixture) readAuditRecords(action string) (records []map[string]any) {
	time.Sleep(2 * time.Second)
	for _, node := range f.ListNodes(config.RoleMetadata) {
		directory := path.Join(node.Config.DataDirectory, "audit")
		names, err := node.GetFileSystem().List(directory)
		require.NoError(f.t, err)
		for _, name := range names {
			file, err := node.GetFileSystem().Open(path.Join(directory, name))
			require.NoError(f.t, err)
			contents, err := io.ReadAll(file)
			require.NoError(f.t, err)
			require.NoError(f.t, file.Close())
			for line := range strings.Lines(string(contents)) {
				var record map[string]any
				decoder := json.NewDecoder(strings.NewReader(line))
				decoder.UseNumber()
				require.NoError(f.t, decoder.Decode(&record))
				if record["action"] == action {
					records = append(records, record)
				}
			}
		}
	}
	return records
}

// replaceLeaderWithUncommittedDelete returns an isolated server whose replaced replica ends with a delete.
func (f *fixture) replaceLeaderWithUncommittedDelete() (*simcluster.Node, client.WriteID) {
	_, err := f.putContent(abortedKey, []byte("content"), client.PutOptions{})
	require.NoError(f.t, err)
	replaced, others := f.stopFollowers()
	options := client.DeleteOptions{Identity: client.Identity{WriteID: f.store.NewWriteID()}}
	_, err = f.store.Delete(f.newContext(3*time.Second), bucketName, abortedKey, options)
	require.ErrorIs(f.t, err, client.ErrOutcomeUnknown)
	f.Network.Isolate(replaced.Config.Name)
	f.startNodes(others...)
	f.waitForNoReplicas(replaced, 30*time.Minute)
	time.Sleep(15 * time.Second)
	return replaced, options.WriteID
}

func TestReplacedReplicaLogsNoUncommittedDelete(t *testing.T) {
	runSimulation(t, configureFourMetadataServers, func(t *testing.T, f *fixture) {
		f.replaceLeaderWithUncommittedDelete()
		// A restart would remove the replica without a fence.
		f.Network.Heal()
		time.Sleep(time.Minute)
		_, err := f.store.Stat(t.Context(), bucketName, abortedKey)
		require.NoError(t, err)
		require.Empty(t, f.readAuditRecords("delete"))
	})
}

func TestRecoveryLogsUncommittedDeleteThatTakesEffect(t *testing.T) {
	runSimulation(t, configureFourMetadataServers, func(t *testing.T, f *fixture) {
		startTime := time.Now()
		survivor, writeID := f.replaceLeaderWithUncommittedDelete()
		survivor.PowerOff()
		f.Network.Heal()
		f.loseAllMetadataExcept(survivor)
		require.ErrorContains(t, f.recoverGroups(nil), "--accept-unverified-writes")
		require.Empty(t, f.readAuditRecords("delete"))

		// The deferred record must be durable.
		survivor.PowerOff()
		f.startNodes(survivor)
		options := f.newRecoveryOptions(nil)
		options.AcceptsUnverifiedWrites = true
		require.NoError(t, recovery.RecoverGroups(f.newContext(10*time.Minute), options))
		_, err := f.store.Stat(t.Context(), bucketName, abortedKey)
		require.ErrorIs(t, err, client.ErrNotFound)

		records := f.readAuditRecords("delete")
		require.Len(t, records, 1)
		record := records[0]
		require.Subset(t, record, map[string]any{
			"bucket": bucketName, "key": abortedKey, "write_id": writeID.String(),
			"id": "0-" + record["version"].(json.Number).String(),
		})
		recordTime, err := time.Parse(time.RFC3339, record["time"].(string))
		require.NoError(t, err)
		require.WithinRange(t, recordTime, startTime, time.Now())
	})
}

// createBucketWithoutQuorum leaves the creation of name in the control leader's log alone, and stops the followers.
func (f *fixture) createBucketWithoutQuorum(name string) (leader *simcluster.Node, followers []*simcluster.Node) {
	time.Sleep(10 * time.Second)
	leader = f.GetLeader(protocol.ControlGroupID)
	followers = f.listOtherMetadataNodes(leader)
	// The followers confirm the read that precedes the proposal, but cannot append its entry.
	for _, node := range followers {
		node.GetFileSystem().SetFaultHook(func(filesystem.Operation, string) error { return syscall.EIO })
	}
	require.Error(f.t, f.store.CreateBucket(f.newContext(3*time.Second), name, client.BucketOptions{}))
	powerOffNodes(followers)
	for _, node := range followers {
		node.GetFileSystem().SetFaultHook(nil)
	}
	return leader, followers
}

func (f *fixture) isBucketCreationLogged(name string) bool {
	hasName := func(record map[string]any) bool { return record["bucket"] == name }
	return slices.ContainsFunc(f.readAuditRecords("create_bucket"), hasName)
}

func TestRecoveryLogsUncommittedMapChangeThatTakesEffect(t *testing.T) {
	runSimulation(t, configureShortTimers, func(t *testing.T, f *fixture) {
		_, others := f.createBucketWithoutQuorum("uncommitted")
		f.emptyNodes(others...)
		time.Sleep(time.Minute)
		require.NoError(t, f.recoverGroups(nil))
		_, err := f.store.Put(t.Context(), "uncommitted", "key", strings.NewReader("content"), client.PutOptions{})
		require.NoError(t, err)
		require.True(t, f.isBucketCreationLogged("uncommitted"))
	})
}

func TestRecoveryLogsNoOverwrittenMapChange(t *testing.T) {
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
		require.False(t, f.isBucketCreationLogged("overwritten"))
	})
}

// A later leader commits the survivor's last entry, and the survivor does not learn that.
func TestRecoveryLogsMapChangeThatALaterLeaderHasCommitted(t *testing.T) {
	runSimulation(t, configureShortTimers, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		survivor := f.GetLeader(protocol.ControlGroupID)
		others := f.listOtherMetadataNodes(survivor)
		resumeTime := time.Now().Add(time.Second)
		for _, node := range others {
			node.GetFileSystem().SetFaultHook(func(filesystem.Operation, string) error {
				time.Sleep(time.Until(resumeTime))
				return nil
			})
		}
		time.AfterFunc(100*time.Millisecond, func() { f.Network.Isolate(survivor.Config.Name) })
		require.NoError(t, f.store.CreateBucket(f.newContext(time.Minute), "undecided", client.BucketOptions{}))
		survivor.PowerOff()
		f.Network.Heal()
		require.NoError(t, f.store.CreateBucket(f.newContext(time.Minute), "later", client.BucketOptions{}))
		time.Sleep(10 * time.Second) // The storage servers save the map.
		powerOffNodes(others)
		f.loseAllMetadataExcept(survivor)
		time.Sleep(time.Minute)
		require.False(t, f.isBucketCreationLogged("undecided"))
		require.NoError(t, f.recoverGroups(nil))
		require.True(t, f.isBucketCreationLogged("undecided"))
	})
}

func TestRestoreOfSavedCommitsLogsTheirUndecidedDelete(t *testing.T) {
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

		require.Empty(t, f.readAuditRecords("delete"))
		f.restoreOmittedCommits(backupDisk)
		_, err = f.store.Stat(t.Context(), bucketName, abortedKey)
		require.ErrorIs(t, err, client.ErrNotFound)
		records := f.readAuditRecords("delete")
		require.Len(t, records, 1)
		require.Subset(t, records[0], map[string]any{"bucket": bucketName, "key": abortedKey})
	})
}
