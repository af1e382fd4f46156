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
		// countInFlight returns the number of transfers in flight in the fifth round.
		countInFlight := func(duration time.Duration) int64 {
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
			time.Sleep(4*duration + duration/2)
			return inFlightCount.Load()
		}
		require.EqualValues(t, workerCount, countInFlight(time.Second))
		require.EqualValues(t, 1, countInFlight(maxPromptStripeDuration))
		require.EqualValues(t, workerCount, countInFlight(time.Second))
	})
}
