//go:build known

package access

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueSecondServerWithFailedLogKeepsItsShards(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		store := f.newClient(f.user)
		f.putKeys(store, "key")
		f.setReadAudit(true)
		var err error
		for range 2 {
			fileSystem := f.cluster.GetLeader(f.getShardID("key")).GetFileSystem()
			fileSystem.SetFaultHook(failAuditLog)
			f.Cleanup(func() { fileSystem.SetFaultHook(nil) })
			ctx, cancel := context.WithTimeout(f.Context(), 20*time.Second)
			_, err = store.Stat(ctx, "runs", "key")
			cancel()
		}
		testutil.RequireKnownIssue(f, errors.Is(err, client.ErrUnavailable), "a read fails beside a server with a log")
	})
}
