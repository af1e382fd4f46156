package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func TestWatchOfRunsReadsOnlyManifestsAfterRestore(t *testing.T) {
	if testing.Short() {
		t.Skip("two restores take 30 s under the race detector")
	}
	// A request that a leadership move cancels reads its manifest again. Each shard has about 100 files.
	const maxRowCount = 20
	for name, configure := range map[string]func(*simcluster.Options){"latest": nil, "upgraded": useRevision4} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, configure, func(t *testing.T, f *fixture) {
				f.putEmptyPacks(f.NewObjectClient("publisher"), "files/%d", 400)
				restored := f.putEmptyRun("restored")
				if configure != nil {
					f.upgradeMetadataServers()
				}
				time.Sleep(time.Minute)
				source := f.copyMetadata()
				f.putEmptyRun("lost")
				f.restoreMetadata(source)
				time.Sleep(time.Minute) // The leaderships settle.
				options := client.WatchOptions{RunsOnly: true}
				watcher := f.startWatcher(f.store, options)
				f.requireReports(watcher, 30*time.Second, restored)
				require.LessOrEqual(t, int(f.sumMetadataMetric(scannedRowsMetric)), maxRowCount)
				options.Cursor = watcher.GetCursor()
				watcher.Close()

				missed := f.putEmptyRun("missed")
				f.restartMetadataServers(f.shutDownNode)
				f.requireReports(f.startWatcher(f.store, options), 30*time.Second, missed)
				require.LessOrEqual(t, int(f.sumMetadataMetric(scannedRowsMetric)), maxRowCount)
			})
		})
	}
}
