package metadata_test

import (
	"bytes"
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
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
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
					options.IfVersion = info.Version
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

func TestConditionalWritesRegrowTheWindow(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		countWrites := func() int64 {
			f.Network.SetDefaultDelay(5 * time.Millisecond)
			endTime := time.Now().Add(2 * time.Second)
			var writeCount atomic.Int64
			var writers sync.WaitGroup
			for index := range 32 {
				writers.Go(func() {
					key := fmt.Sprint("key-", index)
					info, err := f.store.Stat(t.Context(), bucketName, key)
					for (err == nil) && time.Now().Before(endTime) {
						options := client.PutOptions{Condition: client.Condition{IfVersion: info.Version}}
						info, err = f.store.Put(t.Context(), bucketName, key, strings.NewReader("value"), options)
						writeCount.Add(1)
					}
					assert.NoError(t, err)
				})
			}
			writers.Wait()
			return writeCount.Load()
		}
		putKeys := func() {
			for index := range 32 {
				f.putObject(fmt.Sprint("key-", index), 1)
			}
		}
		putKeys()
		initialCount := countWrites()
		f.Network.SetDefaultDelay(100 * time.Millisecond)
		putKeys()
		require.Greater(t, countWrites(), initialCount*7/10)
	})
}

// bandwidthLimitedSize is the size of the puts that compete for the client's links.
const bandwidthLimitedSize = 200_000

func TestConditionalWritersOfOneClientTakeTurns(t *testing.T) {
	for _, size := range []int{5, 20_000, bandwidthLimitedSize} {
		t.Run(fmt.Sprint(size), func(t *testing.T) { requireTurnsOfOneClient(t, strings.Repeat("v", size)) })
	}
}

func requireTurnsOfOneClient(t *testing.T, content string) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObject("latest", 1)
		f.Network.SetDefaultDelay(time.Millisecond)
		if len(content) == bandwidthLimitedSize {
			for _, node := range f.ListNodes(config.RoleStorage) {
				f.Network.SetBandwidth("client", node.Config.Name, 25_000_000)
			}
		}
		countSwaps := func(writerCount int) int64 {
			endTime := time.Now().Add(5 * time.Second)
			var swapCount atomic.Int64
			var writers sync.WaitGroup
			for range writerCount {
				writers.Go(func() {
					for time.Now().Before(endTime) {
						info, err := f.store.Stat(t.Context(), bucketName, "latest")
						assert.NoError(t, err)
						options := client.PutOptions{Condition: client.Condition{IfVersion: info.Version}}
						_, err = f.store.Put(t.Context(), bucketName, "latest", strings.NewReader(content), options)
						if err == nil {
							swapCount.Add(1)
						} else {
							assert.ErrorIs(t, err, client.ErrPreconditionFailed)
						}
					}
				})
			}
			writers.Wait()
			return swapCount.Load()
		}
		singleWriterCount := countSwaps(1)
		require.Greater(t, countSwaps(500), singleWriterCount*7/10)
	})
}

// The shard scans for misplaced stripes while the swap is deferred, so no later scan would find its stripe.
func TestDeferredSwapObeysCorrectedRack(t *testing.T) {
	racks := map[string]string{
		"storage-1": "rack-1", "storage-2": "rack-1", "storage-3": "rack-2",
		"storage-4": "rack-2", "storage-5": "rack-3", "storage-6": "rack-4",
	}
	configure := func(options *simcluster.Options) {
		options.Settings.MaxFragmentsPerRack = 2
		options.ConfigureServer = func(server *config.Server) { server.Rack = racks[server.Name] }
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		stageSwap := func(store *client.Client, version uint64, size int) *client.StagedObject {
			options := client.PutOptions{Condition: client.Condition{IfVersion: version}}
			staged, err := store.Stage(
				t.Context(), bucketName, "key", bytes.NewReader(testutil.GenerateBytes(size)), options,
			)
			require.NoError(t, err)
			return staged
		}
		var writers sync.WaitGroup
		defer writers.Wait()
		startCommit := func(staged *client.StagedObject, expectedError error) {
			writers.Go(func() {
				_, err := staged.Commit(t.Context(), client.CommitOptions{})
				assert.ErrorIs(t, err, expectedError)
			})
		}
		version := f.putObject("key", 1).Version
		f.Network.SetDefaultDelay(100 * time.Microsecond)
		loser := f.NewClient("loser")
		for range 10 {
			startCommit(stageSwap(loser, version+1000, 1), client.ErrPreconditionFailed)
		}
		time.Sleep(10 * time.Millisecond)
		// This commit gives the turn to the loser, which does not use it.
		info, err := stageSwap(f.store, version, 1).Commit(t.Context(), client.CommitOptions{})
		require.NoError(t, err)
		startCommit(stageSwap(f.store, info.Version, 1<<20), client.ErrAttemptExpired)
		time.Sleep(10 * time.Millisecond)

		mislabeled := f.GetNode("storage-6")
		mislabeled.Kill()
		mislabeled.Config.Rack = "rack-1"
		f.startNodes(mislabeled)
	})
}
