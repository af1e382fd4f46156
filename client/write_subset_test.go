package client_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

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

func (f *fixture) countDialsOfPuts(putCount, size int, interval time.Duration) int {
	data := string(testutil.GenerateBytes(size))
	return f.countStorageDials(func(store *client.Client) {
		for index := range putCount {
			_, err := store.Put(f.ctx, bucket, fmt.Sprint(index), strings.NewReader(data), client.PutOptions{})
			require.NoError(f.t, err)
			time.Sleep(interval)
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
		require.LessOrEqual(t, f.countDialsOfPuts(30, smallSize, 0), 4, "few bytes")
		require.Greater(t, f.countDialsOfPuts(8, 2<<20, 0), 4, "rotation")
		require.Greater(t, f.countDialsOfPuts(140, 8<<10, 4*time.Second), 3, "rotation of a light client")
		require.Greater(t, f.countDialsOfPuts(100, smallSize, 0), 17, "many writes")
	})
}

func TestSmallRunUsesTheServersOfOneStripe(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureManyServers(options)
		options.Settings.ShardCount = 16
	}
	runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
		directory := t.TempDir()
		for index := range 100 {
			path := filepath.Join(directory, fmt.Sprintf("%d.bcl", index))
			require.NoError(t, os.WriteFile(path, testutil.GenerateBytes(10_000+index), 0o600))
		}
		publishDialCount := f.countStorageDials(func(store *client.Client) {
			_, err := store.Publish(f.ctx, directory, bucket, "run", client.PublishOptions{})
			require.NoError(t, err)
		})
		require.LessOrEqual(t, publishDialCount, 4)
		downloadDialCount := f.countStorageDials(func(store *client.Client) {
			_, err := store.Download(f.ctx, bucket, "run", t.TempDir(), client.DownloadOptions{})
			require.NoError(t, err)
		})
		require.LessOrEqual(t, downloadDialCount, 4)
	})
}
