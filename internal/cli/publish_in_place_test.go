package cli

import (
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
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

// A publish of existing objects sends further requests after the commit of its manifest.
func TestFailedPublishOfExistingObjectsDeniesNoCommittedManifest(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(directory+"/reads", []byte(standardInput), 0o600))
	for _, test := range []struct {
		name, source   string
		denialExitCode int
	}{
		{"signal in place", "--in-place", exitInterrupted},
		{"outage in place", "--in-place", exitUnavailable},
		{"signal", directory, exitInterrupted},
		{"outage", directory, exitUnavailable},
	} {
		t.Run(test.name, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				f.delayClientLinks()
				store := f.NewClient("observer")
				exitCodes := map[int]bool{}
				for step := 0; !exitCodes[exitSuccess]; step++ {
					prefix := strconv.Itoa(step)
					f.runCommand(exitSuccess, "put", "-", "runs/"+prefix+"/reads")
					faultDelay := time.Duration(2*step+1) * linkDelay / 2
					signalDelay := faultDelay
					if test.denialExitCode == exitUnavailable {
						time.AfterFunc(faultDelay, func() { f.Network.Isolate("client") })
						signalDelay = 10 * time.Second
					}
					exitCode := f.runInterrupted(
						signalDelay, func() {}, "publish", test.source, "runs/"+prefix, "--request-timeout", "1s",
					)
					exitCodes[exitCode] = true
					f.Network.Heal()
					time.Sleep(time.Second)
					if exitCode == test.denialExitCode {
						require.NotContains(t, f.listKeys(store, prefix), client.ManifestName, "step %d", step)
					}
				}
				expected := map[int]bool{test.denialExitCode: true, exitOutcomeUnknown: true, exitSuccess: true}
				require.Equal(t, expected, exitCodes)
			})
		})
	}
}
