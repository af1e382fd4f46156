package metadata_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// The old backup references no fragment on the draining servers.
func TestDrainFinishesOnlyAfterTheConfirmation(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureShortTimers(options)
		options.StorageCount = 9
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		oldSource := f.copyMetadata()
		f.putFullStripes("key-", 40)
		currentSource := f.copyMetadata()
		f.restoreMetadata(oldSource)
		for number := 7; number <= 9; number++ {
			require.NoError(t, admin.DrainNode(t.Context(), f.router, fmt.Sprint("storage-", number)))
		}
		time.Sleep(2 * time.Minute)
		require.Equal(t, protocol.State_STATE_DRAINING, f.refreshView().NodeByName("storage-9").GetState())

		f.restoreMetadata(currentSource)
		f.waitForHealthyStatus()
		f.requireContents()
		_, err := admin.ConfirmRecovery(t.Context(), f.router, false)
		require.NoError(t, err)
		f.waitForHealthyStatus()
		require.Nil(t, f.refreshView().NodeByName("storage-9"))
		f.requireContents()
	})
}
