package metadata_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// The metadata servers are a minority of the machines, but a majority of those that a starting server polls.
func TestRecoveryIgnoresTheWrongClocksOfAllMetadataServers(t *testing.T) {
	for _, offset := range []time.Duration{-9 * time.Hour, 9 * time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				nodes := f.listMetadataNodes()
				for _, node := range nodes {
					node.SetClockOffset(offset)
				}
				time.Sleep(10 * time.Second)
				nodes[0].Kill()
				lost := f.putObject("lost", stripedSize)
				f.emptyNodes(nodes[1:]...)
				f.startNodes(nodes[0])
				time.Sleep(20 * time.Second)
				require.NoError(t, f.recoverGroups(nil))
				f.waitForHealthyStatus()

				_, err := f.store.Resolve(t.Context(), bucketName, "lost", lost.WriteID)
				require.ErrorIs(t, err, client.ErrWriteIDExpired)
				f.putObject("lost", stripedSize)
			})
		})
	}
}

func TestRecoveryIgnoresADrainedServerThatStillRuns(t *testing.T) {
	runSimulation(t, func(options *simcluster.Options) { options.MetadataCount = 4 }, func(t *testing.T, f *fixture) {
		f.putObjects()
		nodes := f.listMetadataNodes()
		require.NoError(t, admin.DrainNode(t.Context(), f.router, nodes[0].Config.Name))
		f.waitForHealthyStatus()
		source := f.copyMetadata()
		f.emptyNodes(nodes[1:]...)
		time.Sleep(3 * time.Second)
		require.NoError(t, f.recoverGroupsWithin(25*time.Second, source))
		f.requireContents()
	})
}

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

func TestHealthCheckWaitsForDrainBeforeTheConfirmation(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureShortTimers(options)
		options.StorageCount = 9
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 40)
		f.restoreMetadata(f.copyMetadata())
		f.waitForHealthyStatus()
		require.NoError(t, admin.DrainNode(t.Context(), f.router, "storage-9"))
		status, err := admin.GetStatus(t.Context(), f.router)
		require.NoError(t, err)
		require.Contains(t, status.ListProblems(), "storage-9 is draining")

		status = f.waitForHealthyStatus()
		require.Len(t, status.Drains, 1)
		require.Equal(t, "all copied; waiting for the recovery to be confirmed", status.Drains[0].Description)
	})
}
