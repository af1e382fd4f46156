//go:build upgrade

package operations

import (
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

var nonzeroCheckedFragments = regexp.MustCompile(`(?m)^cpstore_metadata_repair_checked_fragments_total [1-9].*$`)

// The shard's log cannot record an audit while a metadata server runs v0.1.0.
func TestAuditOfReopenedDiskEndsDuringUpgrade(t *testing.T) {
	// A repeated audit would run every 0.5 s. The continuous audit pauses for repair_delay.
	const idleDuration = 3 * time.Second
	d := newDeploymentOf(t, buildProgram(t, extractReleasedSource(t), "./cmd/cpstore"))
	d.inventory.Settings.StageTimeout.Duration = time.Second
	d.inventory.Settings.RepairDelay.Duration = 10 * time.Second
	require.NoError(t, os.RemoveAll(d.joinPath("cluster")))
	d.runInit()
	d.startNodes(d.listNames("")...)
	d.waitUntilHealthy()
	d.startLoad().stop()
	d.restartNode("storage-1")
	d.executable = testcluster.Executable
	d.restartNode("metadata-1")
	d.waitUntilHealthy()

	readMetric := func() string {
		_, metrics := d.fetchURL(d.getServer("metadata-1").HTTPAddress, "/metrics")
		return nonzeroCheckedFragments.FindString(metrics)
	}
	d.waitUntil(func(t *assert.CollectT) {
		previous := readMetric()
		require.NotEmpty(t, previous)
		time.Sleep(idleDuration)
		assert.Equal(t, previous, readMetric())
	})
	require.Equal(t, protocol.Revision0, d.getRevision())
}
