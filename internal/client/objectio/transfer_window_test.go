package objectio

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTransferWindowFollowsTransferDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stripeBytes, workerCount = 24 << 20, 8
		ctx := WithTransferWindow(t.Context())
		// countInFlight returns the number of transfers in flight after roundCount rounds.
		countInFlight := func(duration time.Duration, roundCount int) int64 {
			var inFlightCount atomic.Int64
			var workers sync.WaitGroup
			defer workers.Wait()
			for range workerCount {
				workers.Go(func() {
					for range 20 {
						_, err := runInWindow(ctx, stripeBytes, func() (int64, error) {
							inFlightCount.Add(1)
							time.Sleep(duration)
							return inFlightCount.Add(-1), nil
						})
						assert.NoError(t, err)
					}
				})
			}
			time.Sleep(time.Duration(roundCount)*duration + duration/2)
			return inFlightCount.Load()
		}
		// If all transfers of a round end before the next one starts, the rounds have 1, 2, 3, 5, 7 and 8 transfers.
		require.EqualValues(t, workerCount, countInFlight(time.Second, 5))
		require.EqualValues(t, 1, countInFlight(maxPromptStripeDuration, 4))
		require.EqualValues(t, workerCount, countInFlight(time.Second, 5))
	})
}
