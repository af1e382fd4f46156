package access

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// A shutdown flushes the database, so the restart does not apply the delete again.
func TestDatabaseFlushWaitsForAuditRecords(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		store := f.newClient(f.user)
		f.putKeys(store, "key")
		leader := f.cluster.GetLeader(f.getShardID("key"))
		resumeTime := time.Now().Add(8 * time.Second)
		leader.GetFileSystem().SetFaultHook(func(_ filesystem.Operation, name string) error {
			if strings.HasSuffix(name, ".jsonl") {
				time.Sleep(time.Until(resumeTime))
			}
			return nil
		})
		require.NoError(f, getError(store.Delete(f.Context(), "runs", "key", client.DeleteOptions{})))
		require.NoError(f, leader.Shutdown())
		leader.ReplaceDisk(leader.GetFileSystem().CrashClone())
		require.NoError(f, leader.Start())
		time.Sleep(10 * time.Second)
		require.Contains(f, formatAuditLines(f.readAuditLog(leader)), "delete,user,user,runs/key")
	})
}
