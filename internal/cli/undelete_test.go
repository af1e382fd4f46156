package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUndeleteAndUsageCommands(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		require.Contains(t, f.runCommand(exitNotFound, "undelete", "runs/a/key").stderr, "retains no versions")
		for _, invalid := range []string{"30", "-1d", "month", ""} {
			f.runCommand(exitUsage, "bucket", "update", "runs", "--retain", invalid)
		}
		updated := f.runCommand(exitSuccess, "bucket", "update", "runs", "--retain", "30d")
		require.Contains(t, updated.stdout, "retains versions for 30d")
		var first objectResult
		f.decodeResult(&first, "put", "-", "runs/a/key")
		versionID := first.VersionID.String()
		require.Contains(t, f.runCommand(exitPreconditionFailed, "undelete", "runs/a/key").stderr, "--version-id")
		f.runCommand(exitSuccess, "rm", "runs/a", "--recursive")

		listing := strings.Split(f.runCommand(exitSuccess, "ls", "runs/a/", "--versions").stdout, "\n")
		require.Equal(t, []string{"-", "deleted", "a/key"}, strings.Fields(listing[0])[2:])
		require.Equal(t, []string{versionID, "7", "retained", "a/key"}, strings.Fields(listing[1])[1:])
		content := f.runCommand(exitSuccess, "get", "runs/a/key", "-", "--version-id", versionID).stdout
		require.Equal(t, standardInput, content)
		require.JSONEq(t, `{"bucket": "runs", "prefix": "", "object_count": 0, "size": 0,
			"retained_object_count": 1, "retained_size": 7, "delete_marker_count": 1}`,
			f.runCommand(exitSuccess, "du", "runs", "--json").stdout)
		require.Contains(t, f.runCommand(exitFailure, "bucket", "delete", "runs").stderr,
			`not empty: bucket "runs" has objects, retained versions or delete markers`)

		require.Contains(t, f.runCommand(exitNotFound, "undelete", "runs/a").stderr, "--recursive")
		f.runCommand(exitNotFound, "undelete", "runs/b", "--recursive")
		require.Contains(t, f.runCommand(exitSuccess, "undelete", "runs/a", "-r", "--dry-run").stdout, "a/key")
		f.runCommand(exitNotFound, "stat", "runs/a/key")
		f.runCommand(exitSuccess, "undelete", "runs/a", "--recursive")
		f.runCommand(exitSuccess, "undelete", "runs", "--recursive")
		require.Contains(t, f.runCommand(exitSuccess, "du", "runs/a").stdout, "1 objects  7 B")
		f.runCommand(exitSuccess, "rm", "runs/a/key", "--version-id", versionID)
		f.runCommand(exitNotFound, "stat", "runs/a/key", "--version-id", versionID)
		f.runCommand(exitNotFound, "du", "absent")
	})
}
