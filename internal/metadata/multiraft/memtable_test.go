package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOutgrownMemTablesAreFlushed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host, err := Open(Options{FS: vfs.NewMem(), Directory: "raft"})
		require.NoError(t, err)
		defer host.Close()
		for index := range 100 {
			require.NoError(t, host.db.Set([]byte{byte(index)}, make([]byte, 20<<10), pebble.NoSync))
		}
		require.Greater(t, host.db.Metrics().MemTable.Count, int64(3))
		time.Sleep(10 * memTableCheckInterval)
		require.EqualValues(t, 1, host.db.Metrics().MemTable.Count)
		require.EqualValues(t, 1, host.db.Metrics().Flush.Count)
	})
}
