package cli

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSuffixWatchRefusesCursorOfRunsWatch(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		cursorPath := filepath.Join(t.TempDir(), "cursor")
		runWatch := func(filter string) int {
			return f.runInterrupted(time.Second, func() {}, "watch", "runs", filter, "--cursor-file", cursorPath)
		}
		// This cursor equals the one that v0.3.0 writes for --runs.
		require.Equal(t, exitInterrupted, runWatch("--suffix=/manifest.json"))
		require.Equal(t, exitInterrupted, runWatch("--runs"))
		require.Equal(t, exitFailure, runWatch("--suffix=/manifest.json"))
		require.Equal(t, exitInterrupted, runWatch("--runs"))
	})
}
