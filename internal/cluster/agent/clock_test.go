package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockFollowsClusterTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machineSkew := time.Hour
		clock := NewClock(func() time.Time { return time.Now().Add(machineSkew) })
		requireReading := func(expectedSkew time.Duration, isConfirmationExpected bool) {
			t.Helper()
			now, isConfirmed := clock.ReadConfirmedTime()
			require.Equal(t, expectedSkew, time.Until(now))
			require.Equal(t, isConfirmationExpected, isConfirmed)
		}
		clock.recordSample(0, time.Now())
		clock.recordSample(time.Now().UnixMilli(), time.Now().Add(-2*heartbeatTimeout))
		requireReading(machineSkew, false)

		clock.recordSample(time.Now().UnixMilli(), time.Now())
		requireReading(0, true)
		machineSkew = clockTolerance
		requireReading(machineSkew, true)

		machineSkew = -time.Hour
		time.Sleep(sampleLifetime)
		requireReading(0, false)
	})
}

func BenchmarkClockReadTime(b *testing.B) {
	clock := NewClock(time.Now)
	clock.recordSample(time.Now().UnixMilli(), time.Now())
	for b.Loop() {
		clock.ReadTime()
	}
}
