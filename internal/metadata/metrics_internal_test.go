package metadata

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"
)

func TestLatencyCountsHaveTheBucketsOfActivity(t *testing.T) {
	histogram := newLatencyHistogram(promauto.With(nil), "name", "help")
	for _, latency := range []time.Duration{0, 600 * time.Microsecond, time.Millisecond, time.Hour} {
		histogram.Observe(latency.Seconds())
	}
	counts, total := listLatencyCounts(histogram)
	require.Equal(t, []uint64{0: 1, 10: 2, 26: 1}, counts)
	require.EqualValues(t, 4, total)
}
