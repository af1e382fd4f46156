package segment

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestConfirmWaitsForSlowCheckpoints(t *testing.T) {
	if testing.Short() {
		t.Skip("confirms 400,000 fragments")
	}
	runWithStore(t, func(t *testing.T, memory *filesystem.Memory, store *Store) {
		ids := make([]protocol.FragmentID, maxRecentEntryCount+2*checkpointEntryCount)
		stored := entry{location: location{dataPage: 1, size: 1}, table: make([]byte, 8)}
		for index := range ids {
			ids[index] = newID(index)
			store.index.apply([]change{{id: ids[index], next: stored, isNew: true}}, 0)
		}
		time.Sleep(2 * checkpointDelay)
		memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
			if (operation == filesystem.OperationSync) && strings.HasSuffix(path, ".sst") {
				time.Sleep(time.Second)
			}
			return nil
		})
		for batch := range slices.Chunk(ids, protocol.MaxBatchFragments) {
			require.NoError(t, store.Confirm(batch, store.GetUptime()))
		}
		require.Empty(t, listUnconfirmedIDs(t, store))
		time.Sleep(10 * checkpointDelay)
	})
}
