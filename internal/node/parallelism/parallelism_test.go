package parallelism

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// settlingSampleCount is enough for the count to fall from 32 to its minimum.
const settlingSampleCount = 8 * windowSampleCount

// runLoad adds samples of a load that would use demand.cores if it had that many processors.
func runLoad(g *governor, demand sample, sampleCount int) {
	for range sampleCount {
		received := demand
		received.cores = min(demand.cores, float64(g.count))
		g.addSample(received)
	}
}

func TestCountFollowsSteadyLoad(t *testing.T) {
	for name, test := range map[string]struct {
		demand        sample
		expectedCount int
	}{
		"idle":            {sample{cores: 0.001}, 32},
		"light":           {sample{cores: 0.3}, 4},
		"moderate":        {sample{cores: 4.2}, 5},
		"above the limit": {sample{cores: 100}, 32},
		"disk writes":     {sample{cores: 4.2, hasWritten: true}, 7},
		"disk reads":      {sample{cores: 0.3, hasRead: true}, 32},
	} {
		g := newGovernor(32, 2)
		runLoad(g, test.demand, settlingSampleCount)
		require.Equal(t, test.expectedCount, g.count, name)
	}
}

func TestCountGrowsQuicklyAndShrinksAfterWindow(t *testing.T) {
	g := newGovernor(32, 1)
	runLoad(g, sample{cores: 0.3}, settlingSampleCount)
	require.Equal(t, 4, g.count)
	runLoad(g, sample{cores: 100}, 5)
	require.Equal(t, 32, g.count)
	runLoad(g, sample{cores: 0.3}, windowSampleCount-1)
	require.Equal(t, 32, g.count)
	runLoad(g, sample{cores: 0.3}, 1)
	require.Equal(t, 24, g.count)
}

// Each thread receives a fifth of a core, so a demand of 2 cores needs 10 processors.
func TestBacklogStaysBoundedOnContendedMachine(t *testing.T) {
	const demandCores, coresPerThread, goroutinesPerCore = 2.0, 0.2, 500
	g := newGovernor(32, 0)
	backlogCores := 0.0
	for range 10 * settlingSampleCount {
		receivedCores := min(backlogCores+demandCores, coresPerThread*float64(g.count))
		backlogCores += demandCores - receivedCores
		require.Less(t, backlogCores, demandCores, "the backlog exceeds the work of one sample interval")
		g.addSample(sample{cores: receivedCores, runnableCount: int(backlogCores * goroutinesPerCore)})
	}
}

func TestRuntimeReportsRunnableCount(t *testing.T) {
	require.NotPanics(t, func() { readRunnableCount() })
}

func TestDiskWritersGetProcessorsOnSmallMachines(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for writerCount, expectedCount := range []int{2, minProcessorCount} {
		runtime.GOMAXPROCS(2)
		Adjust(t.Context(), writerCount)
		require.Equal(t, expectedCount, runtime.GOMAXPROCS(0))
	}
}
