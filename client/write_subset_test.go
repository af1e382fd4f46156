package client_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// countDialedServers puts objects with a new client, and returns the number of storage servers that it has dialed.
func (f *fixture) countDialedServers(putCount, size int, interval time.Duration) (serverCount int) {
	var addresses sync.Map
	config := f.NewClientConfig("new-client")
	dial := config.Dial
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if strings.HasPrefix(address, "storage") {
			addresses.Store(address, true)
		}
		return dial(ctx, address)
	}
	store, err := client.New(config)
	require.NoError(f.t, err)
	defer store.Close()
	data := string(testutil.GenerateBytes(size))
	for index := range putCount {
		_, err := store.Put(f.ctx, bucket, fmt.Sprint(index), strings.NewReader(data), client.PutOptions{})
		require.NoError(f.t, err)
		time.Sleep(interval)
	}
	for range addresses.Range {
		serverCount++
	}
	return serverCount
}

func TestOnlyFewSmallWritesStayOnASubsetOfServers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := simcluster.Start(t, func(options *simcluster.Options) {
			options.StorageCount = 20
			options.Settings.ShardCount = 1
			options.Settings.DataFragments = 2
			options.Settings.ParityFragments = 2
		})
		f := &fixture{Cluster: cluster, t: t, ctx: t.Context(), store: cluster.NewClient("client")}
		require.NoError(t, f.store.CreateBucket(f.ctx, bucket, client.BucketOptions{}))
		require.LessOrEqual(t, f.countDialedServers(3, smallSize, 0), 4, "few writes")
		require.Greater(t, f.countDialedServers(40, smallSize, 4*time.Second), 4, "rotation")
		require.Greater(t, f.countDialedServers(64, smallSize, 0), 17, "many writes")
		require.Greater(t, f.countDialedServers(3, 1<<20, 0), 4, "large fragments")
	})
}
