package testcluster

import (
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

// MeasureDiskBytes returns what du would report for the nodes of one role.
func (c *Cluster) MeasureDiskBytes(role string) (total int64) {
	for _, node := range c.ListNodes(role) {
		// Files are removed while the servers run, so errors are expected.
		_ = filepath.WalkDir(node.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
			var status syscall.Stat_t
			if syscall.Lstat(path, &status) == nil {
				total += status.Blocks * 512
			}
			return nil
		})
	}
	return total
}

// MeasureMaxResidentBytes returns the largest current RSS among the nodes of one role, which must all be running.
func (c *Cluster) MeasureMaxResidentBytes(role string) (largest int64) {
	for _, node := range c.ListNodes(role) {
		process, err := procfs.NewProc(node.PID)
		require.NoError(c.t, err)
		statistics, err := process.Stat()
		require.NoError(c.t, err)
		largest = max(largest, int64(statistics.ResidentMemory()))
	}
	return largest
}
