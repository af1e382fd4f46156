package metadata_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const inlinePrefix = "inline/"

// Each delete copies an inline object to a garbage row. All of them are accepted before a server can delay any.
func TestReserveCoversBurstOfDeletesWithSmallCache(t *testing.T) {
	if testing.Short() {
		t.Skip("it fills three disks through memtables of 16 KiB")
	}
	t.Run("single deletes", func(t *testing.T) {
		testBurstOfDeletes(t, func(f *fixture) { f.deleteContentsConcurrently(f.store) })
	})
	t.Run("batches", func(t *testing.T) {
		testBurstOfDeletes(t, func(f *fixture) {
			deleted, err := f.store.DeletePrefix(f.t.Context(), bucketName, inlinePrefix, client.DeletePrefixOptions{})
			require.NoError(f.t, err)
			require.EqualValues(f.t, len(f.contents), deleted.ObjectCount)
		})
	})
}

func testBurstOfDeletes(t *testing.T, deleteContents func(*fixture)) {
	const freeBytes = 20 << 20
	configure := func(options *simcluster.Options) {
		configureShortTimers(options)
		options.ConfigureServer = func(server *config.Server) { server.CacheSize = 128 << 10 }
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		nodes := f.listMetadataNodes()
		f.setFreeBytes(freeBytes, nodes...)
		for f.putInlineObjectBelow(inlinePrefix) == nil {
			time.Sleep(2 * time.Millisecond)
		}
		var isExhausted atomic.Bool
		for _, node := range nodes {
			disk := node.GetFileSystem()
			disk.SetFaultHook(func(operation filesystem.Operation, _ string) error {
				if operation != filesystem.OperationWrite {
					return nil
				}
				usage, err := disk.GetDiskUsage(simcluster.DataDirectory)
				if (err == nil) && (usage.AvailBytes < 128<<10) {
					// A write that waits for space would hold one of Pebble's mutexes, which stops simulated time.
					isExhausted.Store(true)
					disk.SetCapacity(1 << 30)
				}
				return nil
			})
		}

		deleteContents(f)
		clear(f.contents)
		time.Sleep(3 * time.Minute)
		require.False(t, isExhausted.Load(), "the deletes have filled a disk")
		f.putInlineObjects(200)
		f.requireContents()
	})
}
