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

func TestMaintenanceThatWouldStopReadsRequiresForce(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		for _, name := range []string{"metadata-1", "metadata-1", "storage-1", "storage-2"} {
			f.runCommand(0, "maintenance", "start", "node", name)
		}
		for name, expected := range map[string]string{"metadata-2": "lose their majority", "storage-3": "unreadable"} {
			require.Contains(t, f.runCommand(4, "maintenance", "start", "node", name).stderr, expected)
			f.runCommand(0, "maintenance", "start", "node", name, "--force")
		}
	})
}

func TestDrainCommands(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.runCommand(2, "drain", "cancel", "disk", "0")
		f.runCommand(3, "drain", "cancel", "disk", "99")
		f.runCommand(3, "drain", "cancel", "node", "absent")
		output := f.runCommand(0, "--json", "drain", "disk", "1", "--force").stdout
		require.JSONEq(t, `{"disk_id": 1, "state": "draining"}`, output)
		require.Equal(t, "disk 1 is in service\n", f.runCommand(0, "drain", "cancel", "disk", "1").stdout)
		f.runCommand(0, "status", "--wait", "1m")
	})
}
