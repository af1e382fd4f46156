package client_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// publishRoundTrip is long beside the waits for local timestamps. Nothing else takes simulated time.
const publishRoundTrip = 100 * time.Millisecond

var (
	readWriteGrant  = admin.Grant{Bucket: bucket, CanRead: true, CanWrite: true}
	readCreateGrant = admin.Grant{Bucket: bucket, CanRead: true, CanCreate: true}
)

// publishCost describes one Publish by a client with open connections.
type publishCost struct {
	requests []sentRequest
	// The round trips are sequential ones, before the first fragment and in all.
	preparationRoundTripCount, roundTripCount int
}

// generateEqualFiles returns 60 files of fileSize bytes, in directoryCount directories.
func generateEqualFiles(directoryCount, fileSize int) fstest.MapFS {
	files := fstest.MapFS{}
	for index := range 60 {
		path := fmt.Sprintf("cycle-%d/tile-%d", index%directoryCount, index)
		files[path] = &fstest.MapFile{Data: testutil.GenerateBytes(fileSize)}
	}
	return files
}

// measurePublish publishes files to a prefix with two enclosing ones.
func (f *fixture) measurePublish(files fstest.MapFS, grant admin.Grant) publishCost {
	directory := writeRun(f.t, files)
	store, recorder := f.newRecordedClient("publisher", grant)
	for _, node := range f.ListNodes("") {
		f.Network.SetDelay("publisher", node.Config.Name, publishRoundTrip)
	}
	_, err := store.Publish(f.ctx, directory, bucket, "site/sequencer/first", client.PublishOptions{})
	require.NoError(f.t, err)
	recorder.takeRequests()
	_, err = store.Publish(f.ctx, directory, bucket, "site/sequencer/second", client.PublishOptions{})
	require.NoError(f.t, err)
	endTime := time.Now()
	requests := recorder.takeRequests()
	countRoundTripsUntil := func(endTime time.Time) int {
		return int(endTime.Sub(findRequest(requests, "LOOKUP").sentAt) / publishRoundTrip)
	}
	f.requireDownload("site/sequencer/second", files)
	return publishCost{
		requests:                  requests,
		preparationRoundTripCount: countRoundTripsUntil(findRequest(requests, "WRITE_FRAGMENT").sentAt),
		roundTripCount:            countRoundTripsUntil(endTime),
	}
}

func findRequest(requests []sentRequest, name string) sentRequest {
	return requests[slices.IndexFunc(requests, func(request sentRequest) bool { return request.name == name })]
}

func useManyShards(options *simcluster.Options) { options.Settings.ShardCount = 32 }

func TestRoundTripsOfAPublishWithAWriteGrant(t *testing.T) {
	runInConfiguredCluster(t, useManyShards, func(t *testing.T, f *fixture) {
		cost := f.measurePublish(generateEqualFiles(20, 5000), readWriteGrant)
		require.Equal(t, 3, cost.preparationRoundTripCount)
		// The files and then the manifest are staged and committed.
		require.Equal(t, 3+4, cost.roundTripCount)
		require.Zero(t, countRequests(cost.requests, "FenceManifest", "FenceBatch"))
	})
}

func TestRoundTripsOfAPublishToOneShard(t *testing.T) {
	runInConfiguredCluster(t, useOneShard, func(t *testing.T, f *fixture) {
		cost := f.measurePublish(generateEqualFiles(1, 150_000), readWriteGrant)
		require.LessOrEqual(t, cost.roundTripCount, 11, "the packs of a shard are sent in parallel")
	})
}

func TestRoundTripsOfAPublishWithACreateGrant(t *testing.T) {
	runInConfiguredCluster(t, useManyShards, func(t *testing.T, f *fixture) {
		cost := f.measurePublish(generateEqualFiles(20, 5000), readCreateGrant)
		require.Equal(t, 3, cost.preparationRoundTripCount)
		// The files also become members, which are checked and then committed.
		require.Equal(t, 3+6, cost.roundTripCount)
		require.Zero(t, countRequests(cost.requests, "AbortRunUpload"))
		require.LessOrEqual(t, countRequests(cost.requests, "LOOKUP_BATCH"), 3, "one for each metadata server")
	})
}

func TestMembersOfAShardShareOneCommit(t *testing.T) {
	runInConfiguredCluster(t, useOneShard, func(t *testing.T, f *fixture) {
		store, recorder := f.newRecordedClient("publisher", readCreateGrant)
		const prefix = "site/sequencer/run-0001/Data/Intensities/L001"
		_, err := store.Publish(f.ctx, writeUniformRun(t, 300, 1), bucket, prefix, client.PublishOptions{})
		require.NoError(t, err)
		require.Equal(t, 1, countRequests(recorder.takeRequests(), "CommitMembers"))

		// The shortest keys have the most elements for their bytes.
		for prefix, digests := range map[string]client.DigestSelection{"a": {}, "b": {MD5: true}} {
			options := client.PublishOptions{Digests: digests}
			_, err = store.Publish(f.ctx, writeUniformRun(t, 300, 0), bucket, prefix, options)
			require.NoError(t, err)
		}
	})
}

func TestMarkerInterruptsTheListingsOfAllShards(t *testing.T) {
	runInConfiguredCluster(t, useManyShards, func(t *testing.T, f *fixture) {
		store, recorder := f.newRecordedClient("publisher", readCreateGrant)
		_, err := store.Stat(f.ctx, bucket, "absent")
		require.ErrorIs(t, err, client.ErrNotFound)
		for _, node := range f.ListNodes("") {
			f.Network.SetDelay("publisher", node.Config.Name, publishRoundTrip)
		}
		directory := writeRun(t, newTwoFileRun())
		p := f.startPublisher(store, bucket, directory, client.PublishOptions{})
		time.Sleep(publishRoundTrip / 4)
		writeMarker(t, directory)
		f.requirePublished(p, bucket, directory)
		require.Equal(t, 1, countRequests(recorder.takeRequests(), "RenewRunUpload"),
			"only the commit record, unless LoadAllMembers has begun")
	})
}

func TestPublishOfAFinalDirectoryDiscardsEarlierMembers(t *testing.T) {
	runInConfiguredCluster(t, useManyShards, func(t *testing.T, f *fixture) {
		f.stageEmptyMembers("run/", []string{"run/a", "run/b", "run/c", "run/d", "run/e"})
		directory := writeRun(t, newTwoFileRun())
		writeMarker(t, directory)
		f.requirePublished(f.startPublisher(f.store, bucket, directory, client.PublishOptions{}), bucket, directory)
	})
}
