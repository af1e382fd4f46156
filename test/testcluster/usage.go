package testcluster

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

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
		statistics, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", node.PID))
		require.NoError(c.t, err)
		var totalPageCount, residentPageCount int64
		_, err = fmt.Sscan(string(statistics), &totalPageCount, &residentPageCount)
		require.NoError(c.t, err)
		largest = max(largest, residentPageCount*int64(os.Getpagesize()))
	}
	return largest
}
