package client_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// The run needs two windows of lookups. Each of its packs has one data fragment.
func TestDownloadReadsEachPackOnce(t *testing.T) {
	const shardCount, fileCount, fileBytes, manifestFragmentCount = 32, 1000, 1200, 4
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = shardCount }
	runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
		_, err := f.publishRun(writeUniformRun(t, fileCount, fileBytes), "run")
		require.NoError(t, err)
		var mutex sync.Mutex
		requestCounts := map[protocol.Method]int{}
		store := f.newHookedClient(func(method protocol.Method, _ []byte) {
			mutex.Lock()
			defer mutex.Unlock()
			requestCounts[method]++
		})
		run, err := store.Download(f.ctx, bucket, "run", t.TempDir(), client.DownloadOptions{})
		require.NoError(t, err)
		require.Equal(t, fileCount, run.TransferredCount)
		mutex.Lock()
		defer mutex.Unlock()
		require.LessOrEqual(t, requestCounts[protocol.Method_READ_FRAGMENT], shardCount+manifestFragmentCount)
	})
}
