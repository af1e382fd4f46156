package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPublishInPlace(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.runCommand(exitNotFound, "publish", "--in-place", "runs/42")
		f.runCommand(exitSuccess, "put", "-", "runs/42/Fastq/reads")
		f.runCommand(exitSuccess, "put", "-", "runs/42/Fastq/reads.tmp")
		f.runCommand(exitUsage, "publish", "--in-place", t.TempDir(), "runs/42")
		f.runCommand(exitUsage, "publish", "--in-place", "runs/42", "--follow-links")
		f.runCommand(exitUsage, "publish", "--in-place", "runs")
		f.runCommand(exitUsage, "publish", "runs/42")

		output := f.runCommand(exitSuccess, "publish", "--in-place", "runs/42", "--exclude", "*.tmp", "--dry-run")
		require.Equal(t, "directory  Fastq\nfile       Fastq/reads  7 B\n"+
			"would publish runs/42/manifest.json  1 files  7 B\n", output.stdout)
		f.runCommand(exitNotFound, "verify", "runs/42")

		output = f.runCommand(exitSuccess, "publish", "--in-place", "runs/42", "--exclude", "*.tmp", "--sha256")
		require.Contains(t, output.stdout, "1 files (0 transferred)")
		require.Contains(t, f.runCommand(exitSuccess, "get", "runs/42/manifest.json", "-").stdout, `"sha256"`)
		f.runCommand(exitSuccess, "verify", "runs/42")
		f.runCommand(exitPreconditionFailed, "publish", "--in-place", "runs/42")

		require.Contains(t, f.runCommand(exitSuccess, "__complete", "publish", "--in").stdout, "--in-place")
	})
}
