package segment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

func closeWithIndexVersion(t *testing.T, store *Store, version int) {
	store.index.mutex.Lock()
	store.index.state.Version = version
	store.index.markChangedLocked()
	store.index.mutex.Unlock()
	require.NoError(t, store.Close())
}

func TestIndexUpgradeDerivesUnconfirmedFragmentsFromPosition(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		fragments := newFragments(10, 60<<10)
		writeEach(t, store, fragments[:5]...)
		store.UpdateProgress(func(progress *Progress) { progress.ConfirmedPosition = store.index.state.Position })
		writeEach(t, store, fragments[5:]...)
		// Version 0 does not maintain the table, so after a downgrade each of its rows may be wrong.
		require.NoError(t, store.Confirm(listIDs(fragments[5:]...), store.GetUptime()+1))
		closeWithIndexVersion(t, store, 0)

		upgraded := openTestStore(t, memory)
		defer upgraded.Close()
		require.Equal(t, listIDs(fragments[5:]...), listUnconfirmedIDs(t, upgraded))
		require.NoError(t, upgraded.Confirm(listIDs(fragments[5]), upgraded.GetUptime()+1))
		require.NoError(t, upgraded.Close())

		reopened := openTestStore(t, memory)
		defer reopened.Close()
		require.Equal(t, listIDs(fragments[6:]...), listUnconfirmedIDs(t, reopened))
	})
}

func TestLaterIndexVersionIsRefused(t *testing.T) {
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		closeWithIndexVersion(t, store, indexVersion+1)
		_, err := Open(newOptions(memory))
		require.ErrorContains(t, err, "the index has version 2")
	})
}
