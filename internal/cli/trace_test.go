package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTraceFlag(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		output := f.runCommand(exitSuccess, "put", "-", "runs/key", "--json")
		require.NotContains(t, output.stdout+output.stderr, "stages")

		output = f.runCommand(exitSuccess, "put", "-", "runs/key", "--json", "--trace")
		require.Regexp(t, `"stages":.*{"name":"commit","duration_ms":[0-9.]+,"server":"metadata-\d"`, output.stdout)
		require.Empty(t, output.stderr)

		output = f.runCommand(exitSuccess, "get", "runs/key", "-", "--json", "--trace")
		require.Equal(t, standardInput, output.stdout)
		require.Contains(t, output.stderr, `"name":"lookup"`)

		output = f.runCommand(exitNotFound, "get", "runs/absent", "-", "--trace")
		require.Regexp(t, `lookup +metadata-\d`, output.stderr)
	})
}
