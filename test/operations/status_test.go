package operations

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
)

func TestCheckFailsUntilAStripeHasEnoughRacks(t *testing.T) {
	d := newDeployment(t)
	d.inventory.Settings.MaxFragmentsPerRack = 1
	for name, rack := range map[string]string{"storage-1": "a", "storage-2": "b", "storage-3": "b", "storage-4": "c"} {
		d.getServer(name).Rack = rack
	}
	require.NoError(t, os.RemoveAll(d.joinPath("cluster")))
	d.runInit()
	d.startNodes(append(d.listNames(config.RoleMetadata), "storage-1")...)
	// Two machines are too few, and so are three machines in two racks.
	for _, name := range []string{"storage-2", "storage-3"} {
		d.startNodes(name)
		output := d.run("status", "--wait", "5s")
		require.Equal(t, 1, output.ExitCode)
		require.Contains(t, output.Stderr, "puts are refused: a stripe needs 1 more machines or racks")
	}
	d.startNodes("storage-4")
	d.waitUntilHealthy()
}
