package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The simulated network has no bandwidth limit, so a transfer's duration is the sum of its sequential round trips.
func TestLargeTransfersOverlapTheirRoundTrips(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		const roundTrip = 3 * time.Millisecond
		const maxRoundTripCount = 24
		f.Network.SetDefaultDelay(roundTrip / 2)
		data := make([]byte, 4*stripeSize)
		putStartTime := time.Now()
		f.putData("large", data)
		require.Less(t, time.Since(putStartTime), maxRoundTripCount*roundTrip)
		getStartTime := time.Now()
		f.requireContent("large", data)
		require.Less(t, time.Since(getStartTime), maxRoundTripCount*roundTrip)
	})
}
