package async

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackoffDoublesUpToMaxDelay(t *testing.T) {
	for retryIndex, expectedMs := range map[int]time.Duration{0: 10, 1: 20, 6: 640, 7: 1000, 63: 1000, 5000: 1000} {
		delay := ComputeBackoff(retryIndex, 10*time.Millisecond, time.Second)
		require.GreaterOrEqual(t, delay, expectedMs*time.Millisecond/2, "retryIndex %d", retryIndex)
		require.LessOrEqual(t, delay, expectedMs*time.Millisecond, "retryIndex %d", retryIndex)
	}
}
