package objectio

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testedTransferBytes = 256<<10 - memberWeightBytes

// countTransfersByRound starts transferCount transfers that take latency, and returns how many ran in each round.
func countTransfersByRound(t *testing.T, window *PackWindow, transferCount int, latency time.Duration) (counts []int) {
	var startedCount atomic.Int64
	var workers sync.WaitGroup
	defer workers.Wait()
	for range transferCount {
		workers.Go(func() {
			assert.NoError(t, window.RunTransfer(t.Context(), testedTransferBytes, func(context.Context) error {
				startedCount.Add(1)
				time.Sleep(latency)
				return nil
			}))
		})
	}
	for ; transferCount > 0; time.Sleep(latency) {
		synctest.Wait()
		counts = append(counts, int(startedCount.Swap(0)))
		transferCount -= counts[len(counts)-1]
	}
	return counts
}

func TestPackWindowGrowsDespiteSlowServers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, []int{4, 20, 100}, countTransfersByRound(t, &PackWindow{}, 124, 400*time.Millisecond))
	})
}

func TestPackWindowShrinksBeforeTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, []int{4, 4}, countTransfersByRound(t, &PackWindow{}, 8, maxPromptStripeDuration))
		require.Equal(t, []int{4, 2, 2}, countTransfersByRound(t, &PackWindow{}, 8, nearTimeoutDuration))
	})
}

func TestPackWindowHoldsAPartOfTheTotal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var window PackWindow
		window.SetTotalBytes(128 * 256 << 10)
		require.Equal(t, []int{4, 32, 32, 32, 28}, countTransfersByRound(t, &window, 128, time.Millisecond))
	})
}

func TestCanceledWaiterLeavesThePackWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var window PackWindow
		entries := []PackEntry{{Size: minPackWindowBytes}}
		_, weight, err := window.acquireEntries(t.Context(), entries)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), maxPromptStripeDuration)
		defer cancel()
		_, _, err = window.acquireEntries(ctx, entries)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		window.releaseWeight(weight, maxPromptStripeDuration)
		// This call is admitted at once, but its context has ended.
		_, _, err = window.acquireEntries(ctx, entries)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Zero(t, window.inFlightBytes)
		require.Empty(t, window.waiters)
	})
}
