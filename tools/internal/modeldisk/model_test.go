package modeldisk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestModelHasTheRatesOfAHardDisk(t *testing.T) {
	for name, test := range map[string]struct{ requestCount, size, stride int }{
		"120 random reads":     {120, 512, 1 << 20},
		"150 MiB sequentially": {150, 1 << 20, 1 << 20},
	} {
		model := NewHardDisk()
		var completedAt time.Time
		start := time.Now()
		for index := range test.requestCount {
			completedAt = model.scheduleRequest(start, int64(index*test.stride), test.size)
		}
		require.InDelta(t, 1, completedAt.Sub(start).Seconds(), 0.01, name)
	}
}
