package metadata_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func TestOneWatchRequestReportsSeveralCommits(t *testing.T) {
	runSimulation(t, nil, func(_ *testing.T, f *fixture) {
		watcher := f.startWatcher(f.NewClient("pipeline"), client.WatchOptions{})
		f.requireReports(watcher, time.Second, nil)
		// The open requests still get their replies, but no new one reaches a server.
		for _, node := range f.listMetadataNodes() {
			f.Network.Block("pipeline", node.Config.Name)
		}
		for range 2 {
			f.requireReports(watcher, time.Second, f.putVersions("key-%d", 1))
		}
	})
}

func TestUnreadWatcherEndsItsRequestAndMissesNothing(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 1 }
	// The longer pause exceeds the client's timeout for a silent server.
	for _, pause := range []time.Duration{time.Second, time.Minute} {
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			runSimulation(t, configure, func(t *testing.T, f *fixture) {
				watcher := f.startWatcher(f.NewClient("pipeline"), client.WatchOptions{})
				f.requireReports(watcher, time.Second, nil)
				var commits []reportedVersion
				for range 2 * protocol.MaxPartialWatchReplyCount {
					commits = append(commits, f.putVersions("key-%d", 1)...)
					time.Sleep(10 * time.Millisecond)
				}
				require.Zero(t, f.sumMetadataMetric("cpstore_metadata_watchers"))
				time.Sleep(pause)
				var reported []reportedVersion
				for len(reported) < len(commits) {
					versions := f.readVersions(watcher, time.Second)
					require.NotEmpty(t, versions)
					reported = append(reported, versions...)
				}
				require.Equal(t, commits, reported)
			})
		})
	}
}

func TestWatchOfRunsContinuesAfterPagesOfOmittedEvents(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.Settings.ShardCount = 1
		options.ConfigureServer = func(server *config.Server) { server.CacheSize = 64 << 20 }
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		cursor := f.startWatcher(f.store, client.WatchOptions{RunsOnly: true, SkipExisting: true}).GetCursor()
		// These files fill more than two pages of the change log, and none is the manifest of a run.
		f.putVersions(strings.Repeat("d", 1000)+"%d/manifest.json", 300)
		options := client.PutOptions{
			SystemMetadata: map[string]string{"Content-Type": "application/json"}, IsImmutable: true,
		}
		manifest, err := f.putContent("run/manifest.json", []byte(`{"format_version":1,"files":[]}`), options)
		require.NoError(t, err)

		watcher := f.startWatcher(f.store, client.WatchOptions{RunsOnly: true, Cursor: cursor})
		f.requireReports(watcher, time.Minute, []reportedVersion{{manifest.Key, manifest.Version, manifest.Size}})
		require.Zero(t, f.sumMetadataMetric(scannedRowsMetric))
	})
}
