package client_test

import (
	"context"
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testutil"
)

// measureFirstGet returns the time that a new client takes to read "key".
func (f *fixture) measureFirstGet(expected []byte) time.Duration {
	config := f.NewClientConfig("new-client")
	dial := config.Dial
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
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
	return time.Since(startTime)
}

func TestRoundTripsOfFirstGet(t *testing.T) {
	for metadataCount, maxRoundTripCount := range map[int]int{3: 7, 7: 8} {
		t.Run(fmt.Sprintf("%d metadata servers", metadataCount), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := simcluster.Start(t, func(options *simcluster.Options) {
					options.TLS = true
					options.MetadataCount = metadataCount
					options.Settings.ShardCount = 3
				})
				f := &fixture{Cluster: cluster, t: t, ctx: t.Context(), store: cluster.NewClient("client")}
				require.NoError(t, f.store.CreateBucket(f.ctx, bucket, client.BucketOptions{}))
				data := testutil.GenerateBytes(smallSize)
				f.putData("key", data)
				time.Sleep(10 * time.Second) // Each shard moves to the preferred leader, which the map names.
				f.setRoundTrip(roundTrip)
				for range 10 {
					require.LessOrEqual(t, int(f.measureFirstGet(data)/roundTrip), maxRoundTripCount)
				}
			})
		})
	}
}
