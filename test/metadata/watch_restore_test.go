package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func TestWatchOfRunsReadsOnlyManifestsAfterRestore(t *testing.T) {
	for name, configure := range map[string]func(*simcluster.Options){"latest": nil, "upgraded": useRevision4} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, configure, func(t *testing.T, f *fixture) {
				f.putEmptyPacks(f.NewObjectClient("publisher"), "files/%d", 100)
				restored := f.putEmptyRun("restored")
				if configure != nil {
					f.upgradeMetadataServers()
				}
				time.Sleep(time.Minute)
				source := f.copyMetadata()
				f.putEmptyRun("lost")
				f.restoreMetadata(source)
				options := client.WatchOptions{RunsOnly: true}
				watcher := f.startWatcher(f.store, options)
				f.requireReports(watcher, 30*time.Second, restored)
				require.EqualValues(t, 1, f.sumMetadataMetric(scannedRowsMetric))
				options.Cursor = watcher.GetCursor()
				watcher.Close()

				missed := f.putEmptyRun("missed")
				f.restartMetadataServers(f.shutDownNode)
				f.requireReports(f.startWatcher(f.store, options), 30*time.Second, missed)
				require.EqualValues(t, 1, f.sumMetadataMetric(scannedRowsMetric))
			})
		})
	}
}
