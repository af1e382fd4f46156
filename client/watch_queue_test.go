package client_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// putWatchedKeys commits count keys, which fill a page of a watch if count is 130.
func (f *scanFixture) putWatchedKeys(count int) (keys []string) {
	for index := range count {
		key := fmt.Sprintf("%01000d", index)
		_, err := f.store.Put(f.ctx, bucket, key, strings.NewReader(""), client.PutOptions{})
		require.NoError(f.t, err)
		keys = append(keys, key)
	}
	return keys
}

// The first page belongs to the search for the leader, and the second to a long poll.
func TestWatchWaitsWhileItsScanQueueMakesProgress(t *testing.T) {
	runWithScanDelays(t, 1, protocol.Revision5, func(t *testing.T, f *scanFixture) {
		keys := f.putWatchedKeys(150)
		f.setDelay(func(_ string, yield func() error) error { return runSlices(20*time.Second, yield) })
		require.Equal(t, keys, f.readKeys(f.startWatcher(client.WatchOptions{})))
		require.EqualValues(t, 2, f.scanCount.Load())
	})
}

func TestWatchScanAnswersForTheShardsThatHaveNotMoved(t *testing.T) {
	const shardCount = 6
	runWithScanDelays(t, shardCount, protocol.Revision5, func(t *testing.T, f *scanFixture) {
		keys := f.putWatchedKeys(40)
		f.setDelay(func(_ string, yield func() error) error { return runSlices(20*time.Second, yield) })
		// The other servers take over this one's shards, and return them while the first requests are queued.
		restarted := f.ListNodes(config.RoleMetadata)[0]
		require.NoError(t, restarted.Shutdown())
		time.Sleep(5 * time.Second)
		watcher := f.startWatcher(client.WatchOptions{})
		view, err := f.NewObjectClient("operator").RefreshView(f.ctx)
		require.NoError(t, err)
		getLeader := func(key string) *simcluster.Node {
			return f.GetLeader(protocol.ComputeShardID(view.BucketByName(bucket).Id, key, shardCount))
		}
		firstLeaders := map[string]*simcluster.Node{}
		for _, key := range keys {
			firstLeaders[key] = getLeader(key)
		}
		require.NoError(t, restarted.Start())
		// A repeated request would end after this.
		first := f.readKeysWithin(watcher, 30*time.Second)
		unmoved := slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
			return getLeader(key) != firstLeaders[key]
		})
		require.Less(t, len(unmoved), len(keys), "no shard has moved")
		require.ElementsMatch(t, unmoved, first)
		require.ElementsMatch(t, keys, append(first, f.readKeysWithin(watcher, 3*time.Minute)...))
	})
}
