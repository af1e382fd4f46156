package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBucketRangeGuardSetting(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.runCommand(exitSuccess, "bucket", "create", "unguarded", "--range-guard=false")
		require.Contains(t, f.runCommand(exitSuccess, "bucket", "list").stdout, "unguarded  (no range guard)")
		f.runCommand(exitUsage, "bucket", "update", "runs")
		f.runCommand(exitNotFound, "bucket", "update", "absent", "--range-guard=false")
		f.runCommand(exitSuccess, "bucket", "update", "runs", "--range-guard=false")
		f.runCommand(exitSuccess, "bucket", "update", "unguarded", "--range-guard")
		listing := f.runCommand(exitSuccess, "bucket", "list").stdout
		require.Contains(t, listing, "runs  (no range guard)\n")
		require.Contains(t, listing, "unguarded\n")
	})
}
