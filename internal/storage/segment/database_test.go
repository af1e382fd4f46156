package segment

import (
	"errors"
	"strings"
	"sync/atomic"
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

// Pebble continues after Fatalf with a violated invariant, so nothing that it does later may become durable.
func TestIndexFilesDoNotChangeAfterFatalf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := filesystem.NewMemory()
		store := openTestStore(t, memory)
		index := store.index.getDatabase()
		require.NoError(t, index.db.Set([]byte("a"), nil, pebble.NoSync))
		synctest.Wait()
		var writeCount atomic.Int64
		memory.SetFaultHook(func(operation filesystem.Operation, _ string) error {
			if operation == filesystem.OperationWrite {
				writeCount.Add(1)
			}
			return nil
		})
		pebbleLogger{index}.Fatalf("already being compacted")
		require.ErrorIs(t, store.Err(), ErrIndexCorrupt)
		_, err := index.db.AsyncFlush()
		require.NoError(t, err)
		synctest.Wait()
		require.NoError(t, store.Close())
		require.Zero(t, writeCount.Load())
	})
}
