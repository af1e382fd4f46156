package parallelism

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// runLoad adds samples of a load that would use demand.cores if it had that many processors.
func runLoad(g *governor, demand sample, sampleCount int) {
	for range sampleCount {
		g.addSample(sample{min(demand.cores, float64(g.count)), demand.hasRead, demand.hasWritten})
	}
}

func TestCountFollowsSteadyLoad(t *testing.T) {
	for name, test := range map[string]struct {
		demand        sample
		expectedCount int
	}{
		"idle":            {sample{cores: 0.001}, 32},
		"light":           {sample{cores: 0.3}, 1},
		"moderate":        {sample{cores: 4.2}, 5},
		"above the limit": {sample{cores: 100}, 32},
		"disk writes":     {sample{cores: 0.3, hasWritten: true}, 3},
		"disk reads":      {sample{cores: 0.3, hasRead: true}, 32},
	} {
		g := newGovernor(32, 2)
		runLoad(g, test.demand, 3*windowSampleCount)
		require.Equal(t, test.expectedCount, g.count, name)
	}
}

func TestCountGrowsQuicklyAndShrinksAfterWindow(t *testing.T) {
	g := newGovernor(32, 1)
	runLoad(g, sample{cores: 0.3}, windowSampleCount)
	require.Equal(t, 1, g.count)
	runLoad(g, sample{cores: 100}, 8)
	require.Equal(t, 32, g.count)
	runLoad(g, sample{cores: 0.3}, windowSampleCount-1)
	require.Equal(t, 32, g.count)
	runLoad(g, sample{cores: 0.3}, 1)
	require.Equal(t, 1, g.count)
}
