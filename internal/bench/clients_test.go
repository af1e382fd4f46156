package bench

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func TestEachClientUsesItsOwnAccessKeyUntilItIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := simcluster.Start(t, nil)
		require.NoError(t, cluster.NewClient("admin").CreateBucket(t.Context(), "runs", client.BucketOptions{}))
		options := Options{
			Workload: "peak", Duration: time.Second, Bucket: "runs", Config: cluster.NewClientConfig("generator"),
			ClientCount: 3, PollerCount: 2, BulkJobCount: 1, HasKeyPerClient: true,
		}
		require.NoError(t, options.Complete())
		g := newGenerator(t.Context(), options)
		router, err := g.newRouter()
		require.NoError(t, err)
		defer router.Close()
		countValidKeys := func() (count int) {
			keys, err := admin.ListKeys(t.Context(), router)
			require.NoError(t, err)
			for _, key := range keys {
				if !key.IsAdmin && !key.IsRevoked {
					count++
				}
			}
			return count
		}

		require.NoError(t, g.openClients())
		require.Equal(t, 6, countValidKeys())
		require.NoError(t, revokeAccessKey(t.Context(), router, &g.accessKeys[1]))
		time.Sleep(5 * time.Second)
		for index, expected := range []error{client.ErrNotFound, client.ErrUnauthenticated, client.ErrNotFound} {
			_, err := g.stores[index].stat(t.Context(), "absent")
			require.ErrorIs(t, err, expected)
		}
		g.closeClients()
		require.Zero(t, countValidKeys())
	})
}

func TestClientSkewFollowsZipf(t *testing.T) {
	for skew, expectedCounts := range map[float64][]int{0: {11_000, 11_000, 11_000}, 1: {18_000, 9000, 6000}} {
		g := generator{cumulativeWeights: computeCumulativeWeights(3, skew)}
		g.stores = []store{s3Store{bucket: "a"}, s3Store{bucket: "b"}, s3Store{bucket: "c"}}
		counts := map[store]int{}
		for range 33_000 {
			counts[g.pickStore()]++
		}
		for index, expectedCount := range expectedCounts {
			require.InEpsilon(t, expectedCount, counts[g.stores[index]], 0.1)
		}
	}
}

// slowStore lets virtual time advance in a closed loop.
type slowStore struct{ store }

func (s slowStore) get(ctx context.Context, key string, _ *client.Range, destination io.Writer) (revision, error) {
	time.Sleep(400 * time.Millisecond)
	return s.store.get(ctx, key, nil, destination)
}

func TestPollersAndBulkJobsAreReportedApartFromTheWorkload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := Options{Workload: "peak", Duration: 3 * time.Second, Rate: 1, BulkSize: 1 << 10}
		require.NoError(t, options.Complete())
		g := newGenerator(t.Context(), options)
		shared := nativeStore{client: simcluster.Start(t, nil).NewClient("generator"), bucket: options.Bucket}
		require.NoError(t, shared.createBucket(t.Context()))
		g.pollerStores = []store{shared, shared}
		g.bulkStores = []store{slowStore{shared}}
		require.NoError(t, g.measure(0, options.Duration, func(*worker) bool { return true }))

		result := Summarize(options, []*Report{g.report})
		require.Zero(t, result.ErrorCount+result.ViolationCount)
		require.EqualValues(t, 2*3, result.Operations["poll"].Count)
		require.EqualValues(t, 8*bulkJobConcurrency, result.Operations["bulk_put"].Count)
		require.EqualValues(t, 8*bulkJobConcurrency, result.Operations["bulk_get"].Count)
		require.Zero(t, result.OpsPerSecond)
	})
}

func TestEachWatcherRecordsEachManifestOfItsPrefix(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := Options{
			Workload: "peak", Duration: 3 * time.Second, Rate: 1, WatchPrefixCount: 2, WatchInterval: time.Second,
		}
		require.NoError(t, options.Complete())
		g := newGenerator(t.Context(), options)
		shared := nativeStore{client: simcluster.Start(t, nil).NewClient("generator"), bucket: options.Bucket}
		require.NoError(t, shared.createBucket(t.Context()))
		g.stores = []store{shared}
		g.cumulativeWeights = computeCumulativeWeights(len(g.stores), 0)
		g.watcherStores = []store{shared, shared, shared, shared}
		require.NoError(t, g.measure(0, options.Duration, func(*worker) bool { return true }))

		result := Summarize(options, []*Report{g.report})
		require.Zero(t, result.ErrorCount+result.ViolationCount)
		require.EqualValues(t, 2*3, result.Operations["watched_put"].Count)
		require.EqualValues(t, 4*3, result.Operations["watch_event"].Count)
	})
}
