package metadata_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// putEmptyRun commits the manifest of a run without files.
func (f *fixture) putEmptyRun(prefix string) []reportedVersion {
	f.t.Helper()
	options := client.PutOptions{
		SystemMetadata: map[string]string{"Content-Type": "application/json"}, IsImmutable: true,
	}
	manifest, err := f.putContent(prefix+"/manifest.json", []byte(`{"format_version":1,"files":[]}`), options)
	require.NoError(f.t, err)
	return []reportedVersion{{manifest.Key, manifest.Version, manifest.Size}}
}

// evictChangeLogs commits more bytes than a server's change logs hold. The manifests are in another bucket.
func (f *fixture) evictChangeLogs(store *objectio.Client) {
	f.putEmptyPacks(store, "other/%03d"+strings.Repeat("k", 1000), 300)
	err := f.store.CreateBucket(f.t.Context(), "manifests", client.BucketOptions{})
	if !errors.Is(err, client.ErrBucketExists) {
		require.NoError(f.t, err)
	}
	for range 64 {
		key := strings.Repeat("k", 1000) + "/manifest.json"
		_, err = f.store.Put(f.t.Context(), "manifests", key, strings.NewReader(""), client.PutOptions{})
		require.NoError(f.t, err)
	}
	time.Sleep(time.Second) // Followers apply them later.
}

// restartMetadataServers stops all metadata servers with stop before it starts any.
func (f *fixture) restartMetadataServers(stop func(*simcluster.Node)) {
	for _, node := range f.listMetadataNodes() {
		stop(node)
	}
	f.startNodes(f.listMetadataNodes()...)
	f.WaitUntilReady()
}

func (f *fixture) shutDownNode(node *simcluster.Node) { require.NoError(f.t, node.Shutdown()) }

func useRevision4(options *simcluster.Options) {
	options.ConfigureEnvironment = func(_ string, environment *node.Environment) {
		environment.Revision = protocol.Revision4
	}
}

func (f *fixture) upgradeMetadataServers() {
	f.UseLatestRevision()
	for _, node := range f.listMetadataNodes() {
		f.shutDownNode(node)
		f.startNodes(node)
		f.WaitUntilReady()
	}
	time.Sleep(10 * time.Second)
	require.Equal(f.t, protocol.LatestRevision, f.refreshView().Settings().Revision)
}

// countScannedRows returns the rows that the servers read for watchers during action.
func (f *fixture) countScannedRows(action func()) int {
	previousCount := f.sumMetadataMetric(scannedRowsMetric)
	action()
	return int(f.sumMetadataMetric(scannedRowsMetric) - previousCount)
}

func TestWatcherThatMissedNothingScansNothingAfterRestartOfAllServers(t *testing.T) {
	faults := map[string]func(*fixture, *simcluster.Node){
		"shutdown":  (*fixture).shutDownNode,
		"power off": func(_ *fixture, node *simcluster.Node) { node.PowerOff() },
	}
	for name, stopNode := range faults {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				objects := append(f.putVersions("old/%d", 20), f.putEmptyRun("old")...)
				objectWatcher := f.startWatcher(f.NewClient("mirror"), client.WatchOptions{})
				runWatcher := f.startWatcher(f.NewClient("pipeline"), client.WatchOptions{RunsOnly: true})
				f.requireReports(objectWatcher, time.Second, objects)
				f.requireReports(runWatcher, time.Second, objects[20:])
				// The watcher of runs is not told of these commits.
				f.requireReports(objectWatcher, time.Second, f.putVersions("new/%d", 20))
				// Ticks pass the watchers' positions, and the shutdown flushes them, so no replay covers those.
				time.Sleep(time.Minute)
				f.restartMetadataServers(f.shutDownNode)
				f.restartMetadataServers(func(node *simcluster.Node) { stopNode(f, node) })
				f.requireReports(objectWatcher, 30*time.Second, nil)
				f.requireReports(runWatcher, 30*time.Second, nil)
				run := f.putEmptyRun("new")
				f.requireReports(objectWatcher, time.Second, run)
				f.requireReports(runWatcher, time.Second, run)
				require.Zero(t, f.sumMetadataMetric(scannedRowsMetric))
			})
		})
	}
}

func TestCatchingUpReadsTheSameRowsInABucketOfTenTimesTheSize(t *testing.T) {
	for _, runCount := range []int{2, 20} {
		t.Run(fmt.Sprint(runCount, " runs"), func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				store := f.NewObjectClient("publisher")
				putRun := func(prefix string) []reportedVersion {
					f.putEmptyPacks(store, prefix+"/%d", 100)
					return f.putEmptyRun(prefix)
				}
				var runs []reportedVersion
				for index := range runCount {
					runs = append(runs, putRun(fmt.Sprint("old-", index))...)
				}
				options := client.WatchOptions{RunsOnly: true}
				var watcher *client.Watcher
				resumeWatch := func(expected []reportedVersion) (rowCount int) {
					return f.countScannedRows(func() {
						watcher = f.startWatcher(f.store, options)
						f.requireReports(watcher, 5*time.Second, expected)
						options.Cursor = watcher.GetCursor()
					})
				}
				require.Equal(t, runCount, resumeWatch(runs), "a new watch reads only the manifests")

				watcher.Close()
				missed := putRun("during-watcher-restart")
				f.evictChangeLogs(store)
				require.Equal(t, 1, resumeWatch(missed))

				f.Network.Isolate("client")
				time.Sleep(20 * time.Second) // The open requests end.
				pipeline := f.store
				f.store = f.NewClient("instrument")
				missed = putRun("before-server-restart")
				f.restartMetadataServers(f.shutDownNode)
				f.Network.Heal()
				f.store = pipeline
				f.requireReports(watcher, time.Minute, missed)
				require.EqualValues(t, 1, f.sumMetadataMetric(scannedRowsMetric))

				// Any other watcher reads the keys that were committed since its position.
				watcher.Close()
				options = client.WatchOptions{Prefix: "old-", SkipExisting: true}
				require.Zero(t, resumeWatch(nil))
				watcher.Close()
				missed = f.putVersions("old-%d", 3)
				f.putVersions("unwatched-%d", 4)
				f.restartMetadataServers(f.shutDownNode)
				require.Equal(t, 3+4, resumeWatch(missed))
			})
		})
	}
}

// The change log turns over between any two requests, as it does while a request waits in a long queue.
func TestWatchOfRunsCatchesUpWhileTheChangeLogTurnsOver(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		store := f.NewObjectClient("publisher")
		options := client.WatchOptions{RunsOnly: true, SkipExisting: true}
		for index := range 4 {
			watcher := f.startWatcher(f.store, options)
			options.Cursor = watcher.GetCursor()
			watcher.Close()
			run := f.putEmptyRun(fmt.Sprint("run-", index))
			f.evictChangeLogs(store)
			watcher = f.startWatcher(f.store, options)
			f.requireReports(watcher, time.Second, run)
			options.Cursor = watcher.GetCursor()
			watcher.Close()
			require.EqualValues(t, index+1, f.sumMetadataMetric(scannedRowsMetric))
		}
	})
}

func TestCursorFromBeforeTheUpgradeReadsOnlyManifests(t *testing.T) {
	runSimulation(t, useRevision4, func(t *testing.T, f *fixture) {
		f.putEmptyPacks(f.NewObjectClient("publisher"), "reported/%d", 200)
		watcher := f.startWatcher(f.store, client.WatchOptions{RunsOnly: true})
		f.requireReports(watcher, time.Second, f.putEmptyRun("reported"))
		watcher.Close()
		missed := f.putEmptyRun("before-upgrade")
		f.upgradeMetadataServers()
		missed = append(missed, f.putEmptyRun("after-upgrade")...)
		watcher = f.startWatcher(f.store, client.WatchOptions{RunsOnly: true, Cursor: watcher.GetCursor()})
		f.requireReports(watcher, 5*time.Second, missed)
		require.EqualValues(t, 3, f.sumMetadataMetric(scannedRowsMetric))
	})
}

func TestCursorFromBeforeTheCommitHistoryMissesNothing(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 1 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.putVersions("key-skipped-%d", 3)
		cursor := f.startWatcher(f.store, client.WatchOptions{Prefix: "key-", SkipExisting: true}).GetCursor()
		missed := f.putVersions("key-%d", 5)
		store := f.NewObjectClient("publisher")
		for range 10 {
			f.evictChangeLogs(store)
		}
		watcher := f.startWatcher(f.store, client.WatchOptions{Prefix: "key-", Cursor: cursor})
		f.requireReports(watcher, time.Second, missed)
		require.EqualValues(t, 3+5, f.sumMetadataMetric(scannedRowsMetric))
	})
}

func TestCancelledWatchRequestsEndOnTheirServers(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		const watcherCount = 5
		var watchers []*client.Watcher
		for range watcherCount {
			watchers = append(watchers, f.startWatcher(f.store, client.WatchOptions{}))
		}
		readAll := func() {
			for _, watcher := range watchers {
				f.requireReports(watcher, 100*time.Millisecond, nil)
			}
		}
		readAll()
		// Each shard that moves to a server supersedes the requests there.
		stopped := f.GetLeader(0)
		f.shutDownNode(stopped)
		readAll()
		for _, node := range f.listOtherMetadataNodes(stopped) {
			require.LessOrEqual(t, f.readMetric(node, "cpstore_metadata_watchers"), float64(watcherCount))
		}
		for _, watcher := range watchers {
			watcher.Close()
		}
		time.Sleep(100 * time.Millisecond)
		for _, node := range f.listOtherMetadataNodes(stopped) {
			require.Zero(t, f.readMetric(node, "cpstore_metadata_watchers"))
		}
	})
}

// A suspension stops the monotonic clock. All hosts share that clock here, so the run is committed before the call,
// and the wall clock then shows that the call began before that.
func TestSkipExistingCountsASuspensionOfItsMachine(t *testing.T) {
	runSimulation(t, nil, func(_ *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		f.putEmptyRun("existing")
		var wallOffset atomic.Int64
		f.restartClient(func() time.Duration { return time.Duration(wallOffset.Load()) })
		time.Sleep(10 * time.Second)
		run := f.putEmptyRun("during-suspension")
		time.Sleep(3 * time.Second)
		f.Network.Isolate("instrument")
		time.AfterFunc(500*time.Millisecond, func() {
			wallOffset.Store(int64(6 * time.Second))
			f.Network.Heal()
		})
		watcher := f.startWatcher(f.store, client.WatchOptions{RunsOnly: true, SkipExisting: true})
		f.requireReports(watcher, time.Minute, run)
	})
}
