//go:build known

package metadata_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueWatchOfRunsScansFilesUntilManifestsAreIndexed(t *testing.T) {
	// A tick indexes 4,096 keys, and upgradeMetadataServers returns about 10 s after the first one.
	const fileCount = 16 * 4096
	configure := func(options *simcluster.Options) {
		options.Settings.ShardCount = 1
		useRevision4(options)
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.putEmptyPacks(f.NewObjectClient("publisher"), "run/%d", fileCount)
		run := f.putEmptyRun("run")
		f.upgradeMetadataServers()
		watchRuns := func() {
			watcher := f.startWatcher(f.store, client.WatchOptions{RunsOnly: true})
			defer watcher.Close()
			f.requireReports(watcher, time.Second, run)
		}
		rowCount := f.countScannedRows(watchRuns)
		time.Sleep(5 * time.Minute)
		require.Equal(t, 1, f.countScannedRows(watchRuns), "rows after the backfill")
		testutil.RequireKnownIssue(t, rowCount > fileCount, "a watch of one run reads the rows of all files")
	})
}

func TestKnownIssueWatchScansAgainAfterHistoryEviction(t *testing.T) {
	// These keys fill 3 pages.
	const keyCount = 300
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 1 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		store := f.NewObjectClient("publisher")
		expected := f.putEmptyPacks(store, "key-%03d"+strings.Repeat("k", 1000), keyCount)
		watcher := f.startWatcher(f.store, client.WatchOptions{Prefix: "key-"})
		firstPage := f.readVersions(watcher, time.Second)
		require.Less(t, len(firstPage), keyCount/2)
		for range 10 {
			f.evictChangeLogs(store)
		}
		f.requireReports(watcher, 5*time.Second, expected[len(firstPage):])
		rowCount := int(f.sumMetadataMetric(scannedRowsMetric))
		testutil.RequireKnownIssue(t, rowCount == 2*keyCount, fmt.Sprintf("%d rows for %d keys", rowCount, keyCount))
	})
}
