package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
)

func TestSettingsChangesTheCodingAndStatusShowsTheProgress(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		require.Contains(t, f.runCommand(exitUsage, "settings", "--coding", "8").stderr, "such as 20+4")
		require.Contains(t, f.runCommand(exitFailure, "settings", "--coding", "20+4").stderr, "needs 24 storage")
		require.Contains(t, f.runCommand(exitFailure, "settings", "--replica-count", "1").stderr, "--force")

		f.runCommand(exitSuccess, "settings", "--inline-limit", "0")
		f.runCommand(exitSuccess, "put", "-", "runs/key")
		output := f.runCommand(exitSuccess, "settings", "--coding", "3+3", "--replica-count", "1", "--force").stdout
		require.Subset(t, strings.Split(output, "\n"),
			[]string{"data_fragments = 3", "parity_fragments = 3", "replica_count = 1"})
		time.Sleep(time.Minute)
		output = f.runCommand(exitSuccess, "status", "--wait", "1m").stdout
		require.Contains(t, output, "3+3; every stripe has at least 2 parity fragments")
		require.Contains(t, output, "1 of 1 stripes have fewer than 3; 'cpstore settings --recode' re-codes them")

		require.Contains(t, f.runCommand(exitSuccess, "settings", "--recode").stdout, "recode = true")
		time.Sleep(12 * time.Minute)
		require.Contains(t, f.runCommand(exitSuccess, "status").stdout, "every stripe has at least 3")
		require.NotContains(t, f.runCommand(exitSuccess, "settings", "--recode=false").stdout, "recode")
	})
}

func TestOnlyTheObjectLayoutWaitsForASilentNode(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		node := f.ListNodes(config.RoleStorage)[0]
		node.Kill()
		f.runCommand(exitSuccess, "settings", "--inline-limit", "0")
		output := f.runCommand(exitOutcomeUnknown, "settings", "--object-layout", "3")
		require.Contains(t, output.stderr, "may still use the earlier one: "+node.Config.Name+";")
		require.NoError(t, node.Start())
		f.runCommand(exitSuccess, "settings", "--object-layout", "3")
	})
}
