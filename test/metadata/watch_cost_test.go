package metadata_test

import (
	"fmt"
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
