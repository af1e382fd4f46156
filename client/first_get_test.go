package client_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// measureFirstGet reads "key" with a new client.
func (f *fixture) measureFirstGet(expected []byte) (latency time.Duration, storageConnectionCount int) {
	var storageDialCount atomic.Int64
	config := f.NewClientConfig("new-client")
	dial := config.Dial
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if strings.HasPrefix(address, "storage") {
			storageDialCount.Add(1)
		}
		time.Sleep(roundTrip) // The simulated network has no TCP handshake.
		return dial(ctx, address)
	}
	startTime := time.Now()
	store, err := client.New(config)
	require.NoError(f.t, err)
	defer store.Close()
	reader, err := store.Get(f.ctx, bucket, "key", client.GetOptions{})
	require.NoError(f.t, err)
	requireRemainder(f.t, reader, expected)
	return time.Since(startTime), int(storageDialCount.Load())
}

func TestRoundTripsOfFirstGet(t *testing.T) {
	for _, shape := range []struct{ metadataCount, storageCount, maxRoundTripCount, storageConnectionCount int }{
		{3, 8, 6, 8}, {7, 8, 7, 8}, {3, 17, 7, 2},
	} {
		name := fmt.Sprintf("%d metadata and %d storage servers", shape.metadataCount, shape.storageCount)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := simcluster.Start(t, func(options *simcluster.Options) {
					options.TLS = true
					options.MetadataCount = shape.metadataCount
					options.StorageCount = shape.storageCount
					options.Settings.ShardCount = 3
				})
				f := &fixture{Cluster: cluster, t: t, ctx: t.Context(), store: cluster.NewClient("client")}
				require.NoError(t, f.store.CreateBucket(f.ctx, bucket, client.BucketOptions{}))
				data := testutil.GenerateBytes(smallSize)
				f.putData("key", data)
				time.Sleep(10 * time.Second) // Each shard moves to the preferred leader, which the map names.
				f.setRoundTrip(roundTrip)
				for range 10 {
					latency, storageConnectionCount := f.measureFirstGet(data)
					require.LessOrEqual(t, int(latency/roundTrip), shape.maxRoundTripCount)
					require.Equal(t, shape.storageConnectionCount, storageConnectionCount)
				}
			})
		})
	}
}
