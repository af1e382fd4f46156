package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMirrorRefusesInvalidArguments(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		targetPath := filepath.Join(t.TempDir(), "absent.toml")
		f.runCommand(exitUsage, "mirror", "runs")
		for _, arguments := range [][]string{
			{"/42"}, {"runs", "--share", "0/2"}, {"runs", "--share", "3/2"}, {"runs", "--delete-after", "0s"},
			{"runs", "--compare-interval", "0s"}, {"runs", "--bandwidth", "fast"},
		} {
			f.runCommand(exitUsage, append([]string{"mirror", "--target-config", targetPath}, arguments...)...)
		}
		output := f.runCommand(exitFailure, "mirror", "runs", "--target-config", targetPath)
		require.Contains(t, output.stderr, targetPath)
	})
}
