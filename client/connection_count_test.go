package client_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// countStorageDials calls operation with a new client, and returns the number of its connections to storage servers.
func (f *fixture) countStorageDials(operation func(store *client.Client)) int {
	var dialCount atomic.Int64
	config := f.NewClientConfig("new-client")
	dial := config.Dial
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if strings.HasPrefix(address, "storage") {
			dialCount.Add(1)
		}
		return dial(ctx, address)
	}
	store, err := client.New(config)
	require.NoError(f.t, err)
	defer store.Close()
	operation(store)
	return int(dialCount.Load())
}

func (f *fixture) countDialsOfPuts(putCount, size int) int {
	data := string(testutil.GenerateBytes(size))
	return f.countStorageDials(func(store *client.Client) {
		for index := range putCount {
			_, err := store.Put(f.ctx, bucket, fmt.Sprint(index), strings.NewReader(data), client.PutOptions{})
			require.NoError(f.t, err)
		}
	})
}

func configureManyServers(options *simcluster.Options) {
	options.StorageCount = 20
	options.Settings.ShardCount = 1
	options.Settings.DataFragments = 2
	options.Settings.ParityFragments = 2
}

func TestWritesUseAsManyServersAsTheirSizeNeeds(t *testing.T) {
	runInConfiguredCluster(t, configureManyServers, func(t *testing.T, f *fixture) {
		require.LessOrEqual(t, f.countDialsOfPuts(30, smallSize), 4, "few bytes")
		require.Greater(t, f.countDialsOfPuts(8, 2<<20), 4, "rotation")
		require.Greater(t, f.countDialsOfPuts(100, smallSize), 17, "many writes")
	})
}

// writeRunOfSmallFiles returns a directory with 100 files and 1 MB.
func writeRunOfSmallFiles(t *testing.T) string {
	files := fstest.MapFS{}
	for index := range 100 {
		files[fmt.Sprintf("%d.bcl", index)] = &fstest.MapFile{Data: testutil.GenerateBytes(10_000 + index)}
	}
	return writeRun(t, files)
}

func configureManyServersAndShards(options *simcluster.Options) {
	configureManyServers(options)
	options.Settings.ShardCount = 16
}

func TestSmallRunUsesTheServersOfOneStripe(t *testing.T) {
	runInConfiguredCluster(t, configureManyServersAndShards, func(t *testing.T, f *fixture) {
		directory := writeRunOfSmallFiles(t)
		publishDialCount := f.countStorageDials(func(store *client.Client) {
			_, err := store.Publish(f.ctx, directory, bucket, "run", client.PublishOptions{})
			require.NoError(t, err)
		})
		require.LessOrEqual(t, publishDialCount, 4)
		downloadDialCount := f.countStorageDials(func(store *client.Client) {
			_, err := store.Download(f.ctx, bucket, "run", t.TempDir(), client.DownloadOptions{})
			require.NoError(t, err)
		})
		require.LessOrEqual(t, downloadDialCount, 2)
	})
}

func TestFirstTransfersOfAnySizeShareAConnection(t *testing.T) {
	runInConfiguredCluster(t, configureManyServers, func(t *testing.T, f *fixture) {
		for _, sizes := range [][]int{{smallSize, 1 << 20}, {1 << 20, smallSize}} {
			dialCount := f.countStorageDials(func(store *client.Client) {
				for _, size := range sizes {
					source := bytes.NewReader(testutil.GenerateBytes(size))
					_, err := store.Put(f.ctx, bucket, "key", source, client.PutOptions{})
					require.NoError(t, err)
				}
			})
			require.Equal(t, 4, dialCount, "sizes %v", sizes)
		}
	})
}

func TestNewReaderPrefersItsConnectedServers(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureManyServers(options)
		options.Settings.DataFragments = 1
		options.Settings.ParityFragments = 6
	}
	runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
		const objectCount = 30
		data := testutil.GenerateBytes(8 << 10)
		for range 40 {
			f.putData("exhausts the write subset", data)
		}
		for index := range objectCount {
			f.putData(fmt.Sprint(index), data)
		}
		dialCount := f.countStorageDials(func(store *client.Client) {
			for index := range objectCount {
				reader, err := store.Get(f.ctx, bucket, fmt.Sprint(index), client.GetOptions{})
				require.NoError(t, err)
				requireRemainder(t, reader, data)
			}
		})
		// The data fragments are on about 16 servers.
		require.LessOrEqual(t, dialCount, 10)
	})
}

func TestPublishDialsItsServersDuringItsFirstRequests(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureManyServersAndShards(options)
		options.MetadataCount = 5
	}
	runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
		const dialDuration = 20 * time.Millisecond
		directory := writeRunOfSmallFiles(t)
		time.Sleep(10 * time.Second) // Each shard moves to the preferred leader, which the map names.
		config := f.NewClientConfig("new-client")
		dial := config.Dial
		startTime := time.Now()
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			assert.LessOrEqual(t, time.Since(startTime), dialDuration, "%s is dialed after the first map", address)
			time.Sleep(dialDuration)
			return dial(ctx, address)
		}
		store, err := client.New(config)
		require.NoError(t, err)
		defer store.Close()
		_, err = store.Publish(f.ctx, directory, bucket, "run", client.PublishOptions{})
		require.NoError(t, err)
	})
}
