package access

import (
	"encoding/json"
	"io"
	"net/http"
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
	"github.com/curlew-genomics/cpstore/internal/metadata/auditlog"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

type auditLine struct {
	auditlog.Record
	ID   string
	Time time.Time
}

// readAuditLog is readAuditLines by ID. None may repeat.
func (f *fixture) readAuditLog(node *simcluster.Node) map[string]auditLine {
	lines := map[string]auditLine{}
	for _, line := range f.readAuditLines(node) {
		require.NotContains(f, lines, line.ID)
		lines[line.ID] = line
	}
	return lines
}

// readAuditLines waits for the pending writes, and returns a server's records.
func (f *fixture) readAuditLines(node *simcluster.Node) (lines []auditLine) {
	time.Sleep(2 * time.Second)
	directory := path.Join(node.Config.DataDirectory, "audit")
	names, err := node.GetFileSystem().List(directory)
	require.NoError(f, err)
	for _, name := range names {
		file, err := node.GetFileSystem().Open(path.Join(directory, name))
		require.NoError(f, err)
		contents, err := io.ReadAll(file)
		require.NoError(f, err)
		require.NoError(f, file.Close())
		require.NotContains(f, string(contents), f.user.Secret)
		for encoded := range strings.Lines(string(contents)) {
			var line auditLine
			require.NoError(f, json.Unmarshal([]byte(encoded), &line))
			require.WithinRange(f, line.Time, f.startTime, time.Now().Add(time.Second))
			lines = append(lines, line)
		}
	}
	return lines
}

func formatAuditLines(lines map[string]auditLine) (summaries []string) {
	for _, line := range lines {
		fields := []string{line.Action, line.AccessKeyName, line.ClientAddress, path.Join(line.Bucket, line.Key)}
		summaries = append(summaries, strings.Join(fields, ","))
	}
	return summaries
}

func TestEveryReplicaLogsEachChangeOnce(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		store := f.newClient(f.user)
		overwrite := f.putKeys(store, "s3", "native", "native")
		retry := client.PutOptions{Identity: client.Identity{WriteID: overwrite.WriteID}}
		require.NoError(f, getError(f.putObject(store, "native", retry)))
		refused := client.PutOptions{Condition: client.Condition{IfAbsent: true}}
		require.Error(f, getError(f.putObject(store, "native", refused)))
		for range 2 {
			require.NoError(f, getError(store.Delete(f.Context(), "runs", "native", client.DeleteOptions{})))
		}
		for _, target := range []string{"/runs/s3", "/scratch"} {
			require.Equal(f, http.StatusOK, f.sendS3Request(f.administrator, http.MethodPut, target))
			require.Equal(f, http.StatusNoContent, f.sendS3Request(f.administrator, http.MethodDelete, target))
		}
		f.revokeKey(f.user)

		nodes := f.cluster.ListNodes(config.RoleMetadata)
		lines := f.readAuditLog(nodes[0])
		// A simulated host's address is its name: "admin" or "user".
		require.ElementsMatch(f, []string{
			"create_bucket,admin,admin,runs", "create_key,admin,admin,", "create_key,admin,admin,",
			"overwrite,user,user,runs/native", "delete,user,user,runs/native",
			"overwrite,operator,user,runs/s3", "delete,operator,user,runs/s3",
			"create_bucket,operator,user,scratch", "delete_bucket,operator,user,scratch", "bucket_deleted,,,scratch",
			"revoke_key,admin,admin,",
		}, formatAuditLines(lines))
		for _, node := range nodes[1:] {
			require.Equal(f, lines, f.readAuditLog(node))
		}
	})
}

func TestDeleteIsLoggedAlthoughItsLeaderLogsNothing(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		store := f.newClient(f.user)
		f.putKeys(store, "key")
		leader := f.cluster.GetLeader(f.getShardID("key"))
		leader.GetFileSystem().SetFaultHook(func(_ filesystem.Operation, name string) error {
			if strings.HasSuffix(name, ".jsonl") {
				return syscall.EIO
			}
			return nil
		})
		require.NoError(f, getError(store.Delete(f.Context(), "runs", "key", client.DeleteOptions{})))
		leader.PowerOff()
		require.ErrorIs(f, f.readObject(store, "key"), client.ErrNotFound)
		for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
			if node != leader {
				require.Contains(f, formatAuditLines(f.readAuditLog(node)), "delete,user,user,runs/key")
			}
		}
	})
}

func TestUndeleteAndVersionDeletionAreLogged(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		ctx := f.Context()
		store := f.newClient(f.administrator)
		require.NoError(f, store.CreateBucket(ctx, "kept", client.BucketOptions{Retention: time.Hour}))
		info, err := store.Put(ctx, "kept", "key", strings.NewReader("content"), client.PutOptions{})
		require.NoError(f, err)
		time.Sleep(revocationDelay)
		require.NoError(f, getError(store.Delete(ctx, "kept", "key", client.DeleteOptions{})))
		require.NoError(f, getError(store.Undelete(ctx, "kept", "key", client.UndeleteOptions{})))
		options := client.DeleteVersionOptions{BypassesRetention: true}
		require.NoError(f, getError(store.DeleteVersion(ctx, "kept", "key", info.VersionID, options)))
		require.Subset(f, formatAuditLines(f.readAuditLog(f.cluster.ListNodes(config.RoleMetadata)[0])), []string{
			"delete,operator,user,kept/key", "undelete,operator,user,kept/key", "delete_version,operator,user,kept/key",
		})
	})
}

func TestReplacementOfRetainedNullVersionIsLogged(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		f.retainNullVersions(f.newClient(f.administrator), "put", "deleted")
		store := f.newClient(f.user)
		ifAbsent := client.PutOptions{Condition: client.Condition{IfAbsent: true}}
		require.NoError(f, getError(f.putObject(store, "put", ifAbsent)))
		require.NoError(f, getError(store.Delete(f.Context(), "runs", "deleted", client.DeleteOptions{})))
		require.Subset(f, formatAuditLines(f.readAuditLog(f.cluster.ListNodes(config.RoleMetadata)[0])), []string{
			"overwrite,user,user,runs/put", "delete,user,user,runs/deleted",
		})
	})
}

func TestRecoveryOfControlGroupIsLogged(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		nodes := f.cluster.ListNodes(config.RoleMetadata)
		for _, lost := range nodes[1:] {
			lost.PowerOff()
		}
		options := recovery.Options{
			Router: f.cluster.NewNodeRouter("operator"), Addresses: slices.Clone(nodes[0].Config.MetadataAddresses),
			IgnoresBackup: true,
		}
		require.NoError(f, recovery.RecoverGroups(f.Context(), options))
		require.Subset(f, formatAuditLines(f.readAuditLog(nodes[0])), []string{
			"recover_control_group,,operator,", "recover_groups,,operator,",
		})
	})
}
