package client_test

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const downloadRoundTrip = 20 * time.Millisecond

// delayReader gives the host "reader" a round trip of downloadRoundTrip. Nothing else takes simulated time.
func (f *fixture) delayReader() {
	for _, node := range f.ListNodes("") {
		f.Network.SetDelay("reader", node.Config.Name, downloadRoundTrip)
	}
}

func findMaxCount(counts map[time.Time]int) int {
	return slices.Max(slices.Collect(maps.Values(counts)))
}

// The run needs two windows of lookups. Each of its packs has one data fragment.
func TestDownloadReadsEachPackOnce(t *testing.T) {
	const shardCount, fileCount, fileBytes, manifestFragmentCount = 32, 1000, 1200, 4
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = shardCount }
	runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
		_, err := f.publishRun(writeUniformRun(t, fileCount, fileBytes), "run")
		require.NoError(t, err)
		store, recorder := f.newRecordedClient("reader", admin.Grant{Bucket: bucket, CanRead: true})
		run, err := store.Download(f.ctx, bucket, "run", t.TempDir(), client.DownloadOptions{})
		require.NoError(t, err)
		require.Equal(t, fileCount, run.TransferredCount)
		readCount := countRequests(recorder.takeRequests(), "READ_FRAGMENT")
		require.LessOrEqual(t, readCount, shardCount+manifestFragmentCount)
	})
}

func TestBatchesInFlightHoldAQuarterOfTheRun(t *testing.T) {
	const fileCount, fileBytes = 160, 256 << 10
	runInCluster(t, func(t *testing.T, f *fixture) {
		_, err := f.publishRun(writeUniformRun(t, fileCount, fileBytes), "run")
		require.NoError(t, err)
		f.delayReader()
		fileCountsByTime := map[time.Time]int{}
		options := client.VerifyOptions{Progress: func(client.Progress) { fileCountsByTime[time.Now()]++ }}
		_, err = f.newClient("reader").Verify(f.ctx, bucket, "run", options)
		require.NoError(t, err)
		require.LessOrEqual(t, findMaxCount(fileCountsByTime), fileCount/4)
	})
}

// The first requests need only some servers of the stripe, whose fragments stay on the regular connections.
func TestServersOfAStripeAreDialedTogether(t *testing.T) {
	const dataFragmentCount = 8
	configure := func(options *simcluster.Options) {
		useOneShard(options)
		options.StorageCount, options.Settings.DataFragments = 17, dataFragmentCount
	}
	for name, fileCount := range map[string]int{"pack": 30, "large file": 1} {
		t.Run(name, func(t *testing.T) {
			runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
				_, err := f.publishRun(writeUniformRun(t, fileCount, (1800<<10)/fileCount), "run")
				require.NoError(t, err)
				f.delayReader()
				var mutex sync.Mutex
				dialCountsByTime := map[time.Time]int{}
				config := f.NewClientConfig("reader")
				dial := config.Dial
				config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
					mutex.Lock()
					dialCountsByTime[time.Now()]++
					mutex.Unlock()
					return dial(ctx, address)
				}
				store, err := client.New(config)
				require.NoError(t, err)
				_, err = store.Verify(f.ctx, bucket, "run", client.VerifyOptions{})
				require.NoError(t, err)
				require.NoError(t, store.Close())
				mutex.Lock()
				defer mutex.Unlock()
				// The manifest may have opened one of them.
				require.GreaterOrEqual(t, findMaxCount(dialCountsByTime), dataFragmentCount-1)
			})
		})
	}
}

func TestLeadersAreDialedDuringTheReadOfALargeManifest(t *testing.T) {
	const metadataCount = 8
	configure := func(options *simcluster.Options) {
		options.MetadataCount, options.Settings.ShardCount = metadataCount, 32
	}
	runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
		_, err := f.publishRun(writeUniformRun(t, 1000, 1), "run")
		require.NoError(t, err)
		f.delayReader()
		store, recorder := f.newRecordedClient("reader", admin.Grant{Bucket: bucket, CanRead: true})
		_, err = store.Verify(f.ctx, bucket, "run", client.VerifyOptions{})
		require.NoError(t, err)
		lookupCountsByTime := map[time.Time]int{}
		for _, request := range recorder.takeRequests() {
			if request.name == "LOOKUP_BATCH" {
				lookupCountsByTime[request.sentAt]++
			}
		}
		require.Equal(t, metadataCount, findMaxCount(lookupCountsByTime), "no lookup waits for a handshake")
	})
}

// The pack has more members than a read of a part of it may have.
func TestWholePackTakesOneRequestForEachDataFragment(t *testing.T) {
	const fileCount, fileBytes, dataFragmentCount, manifestFragmentCount = 100, 1000, 3, 1
	runInConfiguredCluster(t, useOneShard, func(t *testing.T, f *fixture) {
		_, err := f.publishRun(writeUniformRun(t, fileCount, fileBytes), "run")
		require.NoError(t, err)
		store, recorder := f.newRecordedClient("reader", admin.Grant{Bucket: bucket, CanRead: true})
		_, err = store.Verify(f.ctx, bucket, "run", client.VerifyOptions{})
		require.NoError(t, err)
		readCount := countRequests(recorder.takeRequests(), "READ_FRAGMENT")
		require.Equal(t, dataFragmentCount+manifestFragmentCount, readCount)
	})
}
