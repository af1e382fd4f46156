package client_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestExcessWaitsNeitherBlockPutsNorPollRapidly(t *testing.T) {
	// With the longest key, a connection's 128 MiB hold about 16,000 waits.
	const waitCount = 18_000
	key := strings.Repeat("k", client.MaxKeyBytes)
	runSlowInCluster(t, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithCancel(f.ctx)
		var waits sync.WaitGroup
		defer waits.Wait()
		defer cancel()
		var successCount atomic.Int64
		for index := range waitCount {
			waits.Go(func() {
				_, err := f.store.Wait(ctx, bucket, key, 0)
				if err == nil {
					successCount.Add(1)
				}
			})
			if index%2000 == 0 {
				time.Sleep(10 * time.Millisecond)
			}
		}
		time.Sleep(2 * time.Second)
		startTime := time.Now()
		f.putData(key, []byte("data"))
		require.Less(t, time.Since(startTime), time.Second)
		time.Sleep(10 * time.Second)
		require.EqualValues(t, waitCount, successCount.Load())
		require.Less(t, f.store.GetStats().RetryCount, int64(100))
	})
}
