package cli

import "testing"

func TestZeroRequestTimeoutSelectsTheDefault(t *testing.T) {
	runInCluster(t, func(_ *testing.T, f *fixture) {
		f.runCommand(exitSuccess, "key", "list", "--request-timeout", "0")
	})
}
