package segment

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// replaceDirectory puts another store, which holds fragments, at the path of the open one.
func replaceDirectory(t *testing.T, memory *filesystem.Memory, fragments ...Fragment) {
	options := newOptions(memory)
	options.Directory = "/other"
	other, err := Open(options)
	require.NoError(t, err)
	writeEach(t, other, fragments...)
	require.NoError(t, errors.Join(other.Close(),
		memory.Rename(testDirectory, "/unmounted"), memory.Rename(options.Directory, testDirectory)))
}

func TestWriteIsNotAcknowledgedFromAnotherStoresDirectory(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		fragments := newFragments(2, 1000)
		replaceDirectory(t, memory, fragments[0])
		testutil.RequireCode(t, protocol.Code_DISK_OFFLINE, writeAll(store, fragments[1])[0])
		require.NoError(t, store.Close())
		other := openTestStore(t, memory)
		defer other.Close()
		requireExactly(t, other, fragments[0])
	})
}

func TestCheckpointDoesNotChangeAnotherStoresIndex(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		writeEach(t, store, newFragment(1, 1000))
		replaceDirectory(t, memory, newFragment(2, 1000))
		memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
			if operation == filesystem.OperationCreate {
				t.Errorf("%s was created in the other store's directory", path)
			}
			return nil
		})
		time.Sleep(2 * checkpointDelay)
		require.ErrorContains(t, store.Err(), "replaced")
	})
}

func TestCompactionDoesNotChangeAnotherStoresIndex(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		for _, fragment := range newFragments(3, 1000) {
			writeEach(t, store, fragment)
			time.Sleep(2 * checkpointDelay)
		}
		replaceDirectory(t, memory, newFragment(3, 1000))
		memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
			if (operation == filesystem.OperationCreate) || (operation == filesystem.OperationRemove) {
				t.Errorf("%s of %s in the other store's directory", operation, path)
			}
			return nil
		})
		_ = store.index.getDatabase().compact()
		require.ErrorContains(t, store.Err(), "replaced")
	})
}
