package runner

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunsAlternateBinariesAndAnEmptySelectionIsAnError(t *testing.T) {
	benchmarks := []Benchmark{{Name: "Pause/storage"}, {Name: "Pause/metadata"}}
	executables := []string{"true", "false"}
	runs, err := planRuns(benchmarks, "storage", executables, 2)
	require.NoError(t, err)
	require.Len(t, runs, 4)
	for index, run := range runs {
		require.Equal(t, "BenchmarkPause/storage/binary="+executables[index%2], run.Name)
	}
	_, err = planRuns(benchmarks, "Pause/gateway", executables, 1)
	require.ErrorContains(t, err, "select no benchmark")
}
