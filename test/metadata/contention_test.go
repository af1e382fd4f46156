package metadata_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestConditionalWritersTakeTurns(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		const key = "latest"
		f.putObject(key, 1)
		f.Network.SetDefaultDelay(time.Millisecond)
		endTime := time.Now().Add(2 * time.Second)
		commitCounts := make([]int, 40)
		var commitCount, failureCount atomic.Int64
		var writers sync.WaitGroup
		for index := range commitCounts {
			store := f.NewClient(fmt.Sprint("writer-", index))
			writers.Go(func() {
				for time.Now().Before(endTime) {
					info, err := store.Stat(t.Context(), bucketName, key)
					assert.NoError(t, err)
					var options client.PutOptions
					options.Condition.IfVersion = info.Version
					_, err = store.Put(t.Context(), bucketName, key, strings.NewReader("value"), options)
					if errors.Is(err, client.ErrPreconditionFailed) {
						failureCount.Add(1)
						continue
					}
					assert.NoError(t, err)
					commitCounts[index]++
					commitCount.Add(1)
				}
			})
		}
		writers.Wait()
		t.Logf("%d commits, %d failures, per writer: %v", commitCount.Load(), failureCount.Load(), commitCounts)
		require.Less(t, failureCount.Load(), 2*commitCount.Load())
		require.GreaterOrEqual(t, slices.Min(commitCounts), 3)
	})
}
