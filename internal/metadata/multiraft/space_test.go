package multiraft

import (
	"crypto/rand"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// A delete writes far more than its log entry, so neither the timer nor the log's growth keeps up with a burst.
func TestSpaceIsMeasuredAfterEachFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host, err := Open(Options{FS: filesystem.NewMemory(), Directory: "raft", Sizes: GetSmallSizes()})
		require.NoError(t, err)
		defer host.Close()
		synctest.Wait()
		value := make([]byte, 100<<10)
		rand.Read(value)
		require.NoError(t, host.db.Set([]byte("key"), value, pebble.NoSync))
		require.NoError(t, host.flushDatabase())
		synctest.Wait()
		require.Greater(t, host.GetSpace().StoreBytes, uint64(len(value)))
	})
}
