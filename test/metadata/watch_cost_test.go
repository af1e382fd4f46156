package metadata_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// publishManifests publishes runCount runs, whose prefixes are prefixFormat with an index.
func (f *fixture) publishManifests(prefixFormat string, runCount int) (manifests []reportedVersion) {
	directory := f.createDirectoryWithFiles(1)
	for index := range runCount {
		prefix := fmt.Sprintf(prefixFormat, index)
		run, err := f.store.Publish(f.t.Context(), directory, bucketName, prefix, client.PublishOptions{})
		require.NoError(f.t, err)
		info := run.ManifestInfo
		manifests = append(manifests, reportedVersion{info.Key, info.Version, info.Size})
	}
	return manifests
}

func TestWatchOfRunsNeedsNoLookupForAPublishedRun(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		existing := f.publishManifests("existing-%d", 3)
		lookupCount := f.sumMetadataMetric("cpstore_metadata_lookup_seconds")
		watcher := f.startWatcher(f.NewClient("pipeline"), client.WatchOptions{RunsOnly: true})
		f.requireReports(watcher, time.Second, existing)
		require.Equal(t, lookupCount, f.sumMetadataMetric("cpstore_metadata_lookup_seconds"))

		// The open requests still get their replies, but no new one reaches a server.
		for _, node := range f.listMetadataNodes() {
			f.Network.Block("pipeline", node.Config.Name)
		}
		f.requireReports(watcher, time.Second, f.publishManifests("new-%d", 1))
	})
}

func TestUnconfirmedLeaderReportsNoRunToANewWatch(t *testing.T) {
	for name, testCase := range map[string]struct {
		hasEarlierWatch bool
		waitMs          uint32
	}{
		"first request of a watcher": {hasEarlierWatch: true},
		"first request of a replica": {waitMs: 1000},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, configureOneShard, func(t *testing.T, f *fixture) {
				manifests := f.publishManifests("run-%d", 1)
				if testCase.hasEarlierWatch {
					watcher := f.startWatcher(f.store, client.WatchOptions{RunsOnly: true})
					f.requireReports(watcher, time.Second, manifests)
				}
				leader := f.GetLeader(0)
				address := f.refreshView().NodeByName(leader.Config.Name).Address
				for _, follower := range f.listOtherMetadataNodes(leader) {
					f.Network.Partition([]string{leader.Config.Name}, []string{follower.Config.Name})
				}
				request := &protocol.WatchObjectsRequest{
					BucketId: f.bucketID, Suffix: client.ManifestName, ContentType: "application/json",
					Positions: []*protocol.WatchPosition{{NextIndex: protocol.FirstWatchIndex}},
					WaitMs:    testCase.waitMs,
				}
				response := &protocol.WatchObjectsResponse{}
				_, err := f.router.Pool().Call(t.Context(), address, rpc.Request{
					Method: protocol.Method_WATCH_OBJECTS, Message: request, Response: response,
				})
				require.NoError(t, err)
				require.Empty(t, response.Events)
				require.Empty(t, response.Positions)
				require.Len(t, response.Redirects, 1)
			})
		})
	}
}

func TestBusyWatchersOfRunsShareRepliesAndALoneRunIsNotDelayed(t *testing.T) {
	runSimulation(t, configureOneShard, func(t *testing.T, f *fixture) {
		const watcherCount, runCount = 500, 40
		var mutex sync.Mutex
		var replyCount, eventCount int
		for range watcherCount {
			watcher := f.startWatcher(f.store, client.WatchOptions{RunsOnly: true, SkipExisting: true})
			ctx, cancel := context.WithCancel(t.Context())
			var reader sync.WaitGroup
			defer reader.Wait()
			defer cancel()
			reader.Go(func() {
				for ctx.Err() == nil {
					manifests, _ := watcher.ReadObjects(ctx) // An error shows in eventCount.
					mutex.Lock()
					replyCount++
					eventCount += len(manifests)
					mutex.Unlock()
				}
			})
		}
		requireCounts := func(expectedRunCount, maxRepliesPerWatcher int) {
			mutex.Lock()
			defer mutex.Unlock()
			require.Equal(t, watcherCount*expectedRunCount, eventCount)
			require.LessOrEqual(t, replyCount, watcherCount*maxRepliesPerWatcher)
			replyCount, eventCount = 0, 0
		}
		time.Sleep(2 * time.Second)
		for index := range runCount {
			f.publishManifests(fmt.Sprint("burst-", index, "-%d"), 1)
			time.Sleep(20 * time.Millisecond)
		}
		time.Sleep(2 * time.Second)
		requireCounts(runCount, runCount/4)
		// No pause follows a lone run.
		for _, prefixFormat := range []string{"lone-%d", "next-%d"} {
			f.publishManifests(prefixFormat, 1)
			time.Sleep(10 * time.Millisecond)
			requireCounts(1, 1)
		}
	})
}

func TestFilesDisplaceNoManifestFromTheChangeLog(t *testing.T) {
	runSimulation(t, configureOneShard, func(t *testing.T, f *fixture) {
		cursor := f.startWatcher(f.store, client.WatchOptions{RunsOnly: true, SkipExisting: true}).GetCursor()
		manifests := f.publishManifests("run-%d", 1)
		f.putEmptyPacks(f.NewObjectClient("publisher"), "files/%03d"+strings.Repeat("k", 1000), 300)
		watcher := f.startWatcher(f.store, client.WatchOptions{RunsOnly: true, Cursor: cursor})
		f.requireReports(watcher, time.Second, manifests)
		require.Zero(t, f.sumMetadataMetric(scannedRowsMetric))
	})
}

func TestIdleWatchRequestStaysOpenWithPartialReplies(t *testing.T) {
	runSimulation(t, configureOneShard, func(t *testing.T, f *fixture) {
		f.publishManifests("run-%d", 1)
		const partialReplyCount = 3
		var replyCount atomic.Int64
		call := rpc.Request{
			Method: protocol.Method_WATCH_OBJECTS,
			Message: &protocol.WatchObjectsRequest{
				BucketId: f.bucketID, Prefix: "other/", WaitMs: 1000, PartialReplyCount: partialReplyCount,
				Positions: []*protocol.WatchPosition{{NextIndex: protocol.FirstWatchIndex + 1}},
			},
			OnProvisional: func([]byte) { replyCount.Add(1) },
		}
		address := f.refreshView().NodeByName(f.GetLeader(0).Config.Name).Address
		_, err := f.router.Pool().Call(t.Context(), address, call)
		require.NoError(t, err)
		require.Zero(t, replyCount.Load(), "a watcher of v0.5.0 cannot cancel its request")
		call.OnProgress = func() {}
		_, err = f.router.Pool().Call(t.Context(), address, call)
		require.NoError(t, err)
		require.EqualValues(t, partialReplyCount, replyCount.Load())
	})
}
