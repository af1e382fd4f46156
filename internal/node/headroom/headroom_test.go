package headroom

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeadroomFollowsAllocationRate(t *testing.T) {
	policy := governor{maxHeapBytes: 640 << 20, percent: defaultGCPercent}
	runLoad := func(duration time.Duration, bytesPerSample, liveBytes int64) (changeCount int) {
		for range duration / sampleInterval {
			hasChanged := policy.addSample(bytesPerSample, liveBytes)
			if hasChanged {
				changeCount++
			}
		}
		return changeCount
	}
	require.Zero(t, runLoad(time.Minute, 1<<20, 10<<20), "idle")
	runLoad(5*time.Second, 25<<20, 128<<20)
	require.EqualValues(t, 400, policy.percent)
	runLoad(sampleInterval, 25<<20, 130<<20)
	require.EqualValues(t, 392, policy.percent, "the heap keeps its size")
	require.Zero(t, runLoad(time.Minute, 25<<20, 130<<20), "steady load")
	require.Zero(t, runLoad(10*time.Second, 0, 130<<20), "short pause")
	runLoad(sampleInterval, 25<<20, 1<<30)
	require.EqualValues(t, defaultGCPercent, policy.percent, "large live heap")
	runLoad(10*time.Minute, 0, 128<<20)
	require.InEpsilon(t, defaultGCPercent, policy.percent, 0.1, "idle again")
}
