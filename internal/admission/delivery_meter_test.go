package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShortTransferIsNotCreditedWithALongOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter DeliveryMeter
		meter.RecordDelivery(1000, 1000, 10*time.Second, time.Second)
		require.EqualValues(t, 10, meter.RecordDelivery(10, 1000, 100*time.Millisecond, time.Second))
	})
}

func TestGrowthFollowsTheDeliveryRate(t *testing.T) {
	const transferCount, weight, targetDuration = 100, 1000, 2 * time.Second
	// computeLimit runs one round of transfers that start together, and end at equal intervals after latency.
	computeLimit := func(latency, interval time.Duration) (limit int64) {
		var meter DeliveryMeter
		limit = transferCount * weight
		startTime := time.Now()
		time.Sleep(latency)
		for range transferCount {
			time.Sleep(interval)
			limit += meter.RecordDelivery(weight, limit, time.Since(startTime), targetDuration)
		}
		return limit
	}
	synctest.Test(t, func(t *testing.T) {
		require.EqualValues(t, 900*weight, computeLimit(time.Millisecond, 0), "maxGrowthFactor")
		require.EqualValues(t, 500*weight, computeLimit(400*time.Millisecond, 0), "slow servers")
		// The first transfers are much faster than targetDuration, but the link has no room for more.
		require.LessOrEqual(t, computeLimit(0, targetDuration/transferCount), int64(200*weight), "slow link")
	})
}
