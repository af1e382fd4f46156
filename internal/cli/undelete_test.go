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

func TestUndeleteRefusesManifestWithoutItsFiles(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		const manifestPath = "runs/42/manifest.json"
		f.runCommand(exitSuccess, "bucket", "update", "runs", "--retain", "30d")
		f.runCommand(exitNotFound, "undelete", manifestPath)
		f.runCommand(exitSuccess, "publish", writeRunDirectory(t), "runs/42")
		require.Contains(t, f.runCommand(exitPreconditionFailed, "undelete", manifestPath).stderr, "--version-id")
		var manifest objectResult
		f.decodeResult(&manifest, "stat", manifestPath)
		versionID := manifest.VersionID.String()
		f.runCommand(exitSuccess, "rm", "runs/42", "--recursive")

		output := f.runCommand(exitPreconditionFailed, "undelete", manifestPath)
		require.Contains(t, output.stderr, "cpstore undelete runs/42 --recursive")
		output = f.runCommand(exitPreconditionFailed, "undelete", manifestPath, "--version-id", versionID)
		require.Contains(t, output.stderr, "cpstore undelete runs/42 --recursive --version-id "+versionID)
		f.runCommand(exitSuccess, "undelete", "runs/42/Fastq/S1,R1.fastq.gz")
		f.runCommand(exitSuccess, "undelete", "runs/42/Thumbnail_Images/L001/1.jpg")
		f.runCommand(exitSuccess, "put", "-", "runs/42/SampleSheet.csv")
		require.Contains(t, f.runCommand(exitPreconditionFailed, "undelete", manifestPath).stderr, "SampleSheet.csv")
		f.runCommand(exitNotFound, "stat", manifestPath)

		f.runCommand(exitSuccess, "undelete", "runs/42", "--recursive")
		f.runCommand(exitSuccess, "rm", manifestPath)
		writeIDFlag := "--write-id=" + strings.TrimSpace(f.runCommand(exitSuccess, "write-id").stdout)
		output = f.runCommand(exitSuccess, "undelete", manifestPath, writeIDFlag)
		f.runCommand(exitSuccess, "verify", "runs/42")
		f.runCommand(exitSuccess, "rm", "runs/42", "--recursive")
		require.Equal(t, output, f.runCommand(exitSuccess, "undelete", manifestPath, writeIDFlag))
		f.runCommand(exitNotFound, "stat", manifestPath)

		// Another program's file of that name lists nothing.
		f.runCommand(exitSuccess, "put", "-", manifestPath)
		f.runCommand(exitSuccess, "rm", manifestPath)
		f.runCommand(exitSuccess, "undelete", manifestPath)
	})
}
