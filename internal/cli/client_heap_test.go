package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGarbagePercentStaysWithinItsLimits(t *testing.T) {
	for _, test := range []struct {
		liveBytes, minGarbageBytes uint64
		expectedPercent            int
	}{
		{0, 0, 100},
		{0, runGarbageBytes, 1600},
		{32 << 20, runGarbageBytes, 200},
		{128 << 20, runGarbageBytes, 100},
		{768 << 20, runGarbageBytes, 50},
		{8 << 30, runGarbageBytes, 15},
	} {
		require.Equal(t, test.expectedPercent, computeGarbagePercent(test.liveBytes, test.minGarbageBytes), "%+v", test)
	}
}
