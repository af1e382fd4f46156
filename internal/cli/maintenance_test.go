package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMaintenanceAndRebalanceCommands(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.runCommand(2, "maintenance", "start", "disk", "1")
		f.runCommand(2, "maintenance", "start", "node", "storage-1", "--for", "0s")
		f.runCommand(3, "maintenance", "start", "rack", "")
		f.runCommand(3, "maintenance", "start", "node", "absent")

		f.runCommand(0, "maintenance", "start", "node", "storage-1")
		require.Regexp(t, `storage-1 .*in maintenance until 2000-01-01T08:00`, f.runCommand(0, "status").stdout)
		f.runCommand(0, "maintenance", "end", "node", "storage-1")
		require.NotRegexp(t, "maintenance|paused", f.runCommand(0, "status").stdout)

		f.runCommand(0, "rebalance", "pause")
		f.runCommand(0, "settings", "--repair-delay", time.Hour.String())
		require.Contains(t, f.runCommand(0, "status").stdout, "rebalancing is paused")
		f.runCommand(0, "rebalance", "resume")
		require.NotContains(t, f.runCommand(0, "status").stdout, "paused")
	})
}
