//go:build known

package metadata_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// Each delete copies an inline object to a garbage row. Those that are already accepted when a server starts to delay
// deletes exceed its reserve, which is proportional to cache_size.
func TestKnownIssueBurstOfDeletesFillsDisksWithSmallCache(t *testing.T) {
	const freeBytes = 20 << 20
	configure := func(options *simcluster.Options) {
		configureShortTimers(options)
		options.ConfigureServer = func(server *config.Server) { server.CacheSize = 128 << 10 }
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		nodes := f.listMetadataNodes()
		f.setFreeBytes(freeBytes, nodes...)
		for f.putInlineObject() == nil {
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

		f.deleteContentsConcurrently(f.store)
		testutil.RequireKnownIssue(t, isExhausted.Load(), "the deletes have filled a disk")
	})
}
