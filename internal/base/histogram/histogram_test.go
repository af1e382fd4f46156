package histogram

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuantilesOfMergedHistogramsAreWithinOnePercent(t *testing.T) {
	merged := Histogram{}
	slow := Histogram{}
	for index := range time.Duration(500) {
		merged.AddLatency((1 + index) * time.Millisecond)
		slow.AddLatency((501 + index) * time.Millisecond)
	}
	merged.AddHistogram(slow)
	require.EqualValues(t, 1000, merged.GetCount())
	for _, quantile := range []float64{0.001, 0.5, 0.99, 1} {
		require.InEpsilon(t, 1000*quantile, merged.GetQuantileMs(quantile), 0.01)
	}
	require.Zero(t, Histogram{16: 0}.GetQuantileUs(0.5))
}
