package scheduler_test

import (
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/gateway/scheduler"
)

func TestBackloggedFlowsGetEqualBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundCount, roundBytes = 300, 512 << 10
		s := scheduler.New[int](func() { time.Sleep(time.Millisecond) })
		endTime := time.Now().Add(roundCount * time.Millisecond)
		flows := []struct{ workerCount, costBytes int }{{200, 512 << 10}, {4, 1 << 20}, {64, 16 << 10}}
		admittedBytes := make([]atomic.Int64, len(flows))
		var workers sync.WaitGroup
		for index, flow := range flows {
			for range flow.workerCount {
				workers.Go(func() {
					for {
						s.AdmitWork(index, flow.costBytes)
						if time.Now().After(endTime) {
							return
						}
						admittedBytes[index].Add(int64(flow.costBytes))
					}
				})
			}
		}
		workers.Wait()
		time.Sleep(time.Second) // The scheduler's goroutine ends within two rounds.
		for index := range flows {
			assert.InEpsilon(t, roundCount*roundBytes/len(flows), admittedBytes[index].Load(), 0.05, "flow %d", index)
		}
	})
}

// With runtime.Gosched between the rounds, thousands of blocks run before the runtime polls the network.
func TestReadySocketWaitsForFewBlocks(t *testing.T) {
	const exchangeCount = 100
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()

	s := scheduler.New[string](scheduler.WaitForNetworkPoll)
	var blockCount atomic.Int64
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	for range 200 {
		workers.Go(func() {
			for t.Context().Err() == nil {
				s.AdmitWork("transfers", 512<<10)
				blockCount.Add(1)
			}
		})
	}
	blockCounts := make([]int64, exchangeCount)
	for index := range exchangeCount {
		// With one processor, the write follows the reader's wait.
		go writer.WriteString("a") //nolint:errcheck // The read would block.
		_, err := reader.Read(make([]byte, 1))
		require.NoError(t, err)
		blockCounts[index] = blockCount.Swap(0)
	}
	slices.Sort(blockCounts)
	assert.Positive(t, blockCounts[exchangeCount-1])
	// If the kernel preempts a thread inside the read or the write, another thread runs blocks for that whole time.
	// So the limit applies to the 90th percentile, which such an exchange does not change.
	assert.Less(t, blockCounts[exchangeCount*9/10], int64(4), blockCounts)
}
