package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const waiterMetric = "cpstore_metadata_waiters"

type waitResult struct {
	version uint64
	err     error
}

func (f *fixture) startWaiters(count int, key string, afterVersion uint64) <-chan waitResult {
	results := make(chan waitResult, count)
	ctx := f.newContext(10 * time.Minute)
	for range count {
		go func() {
			info, err := f.store.Wait(ctx, bucketName, key, afterVersion)
			results <- waitResult{info.Version, err}
		}()
	}
	return results
}

func (f *fixture) requireWakeUp(results <-chan waitResult, key string, maxDelay time.Duration) {
	f.t.Helper()
	require.Empty(f.t, results)
	version := f.putObject(key, 10).Version
	commitTime := time.Now()
	for range cap(results) {
		require.Equal(f.t, waitResult{version: version}, <-results)
	}
	require.LessOrEqual(f.t, time.Since(commitTime), maxDelay)
}

func TestWaitersWakeAtTheCommit(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		version := f.putObject("latest", 10).Version
		absent := f.startWaiters(3000, "manifest", 0)
		present := f.startWaiters(10, "latest", version)
		time.Sleep(2*time.Minute + time.Second) // Longer than one request waits.
		f.putObjects()
		f.requireWakeUp(absent, "manifest", time.Millisecond)
		f.requireWakeUp(present, "latest", time.Millisecond)
		require.Zero(t, f.sumMetric(waiterMetric))
	})
}

func TestWaitersFollowTheLeader(t *testing.T) {
	for name, removeLeader := range map[string]func(*fixture, *simcluster.Node){
		"power loss": func(_ *fixture, leader *simcluster.Node) { leader.PowerOff() },
		"hand-over":  func(f *fixture, leader *simcluster.Node) { require.NoError(f.t, leader.Shutdown()) },
		// The waiters' connection stays healthy, so only the deposed leader can send them on.
		"partition": func(f *fixture, leader *simcluster.Node) {
			for _, other := range f.listOtherMetadataNodes(leader) {
				f.Network.Partition([]string{leader.Config.Name}, []string{other.Config.Name})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, nil, func(_ *testing.T, f *fixture) {
				results := f.startWaiters(100, "manifest", 0)
				time.Sleep(time.Second)
				removeLeader(f, f.GetLeader(f.computeShardID("manifest")))
				f.requireWakeUp(results, "manifest", 2*time.Second)
			})
		})
	}
}

func TestWaiterIsFreedWithItsConnection(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		router := f.NewRouter("pipeline")
		results := make(chan error)
		request := rpc.Request{
			Method:  protocol.Method_LOOKUP,
			Message: &protocol.LookupRequest{BucketId: f.bucketID, Key: "manifest", WaitMs: 50_000},
		}
		go func() { results <- router.CallGroup(t.Context(), f.computeShardID("manifest"), request) }()
		time.Sleep(10 * time.Second)
		require.Equal(t, 1, f.sumMetric(waiterMetric))
		router.Close()
		require.Error(t, <-results)
		time.Sleep(100 * time.Millisecond)
		require.Zero(t, f.sumMetric(waiterMetric))
	})
}
