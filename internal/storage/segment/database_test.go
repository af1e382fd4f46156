package segment

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// Without filesystem.GuardManifest and with -race, Pebble panics when Close makes it roll the compaction back.
func TestCloseAfterFailedManifestWriteDoesNotPanic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := filesystem.NewMemory()
		store := openTestStore(t, memory)
		index := store.index.getDatabase()
		for _, keys := range []string{"ab", "yz"} {
			flushed, err := index.startCommit(func(batch *pebble.Batch) error {
				return errors.Join(batch.Set([]byte(keys[:1]), nil, nil), batch.Set([]byte(keys[1:]), nil, nil))
			})
			require.NoError(t, errors.Join(err, index.waitForFlush(flushed)))
		}
		memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
			if (operation == filesystem.OperationWrite) && strings.Contains(path, "MANIFEST-") {
				return syscall.EIO
			}
			return nil
		})
		go func() {
			_ = index.use(func(db *pebble.DB) error { return db.Compact(t.Context(), []byte("a"), []byte("b"), false) })
		}()
		<-store.Done()
		require.ErrorIs(t, store.Err(), syscall.EIO)
		require.NoError(t, store.Close())
	})
}
