package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBucketRecodingSetting(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		updateBucket := func(expectedExitCode int, flags ...string) (stdout, stderr string) {
			result := f.runCommand(expectedExitCode, append([]string{"bucket", "update", "runs"}, flags...)...)
			return result.stdout, result.stderr
		}
		for _, step := range []struct {
			flags          []string
			expectedSuffix string
		}{
			{[]string{"--coding", "3+3", "--recode-after", "90d"}, "runs  (re-codes to 3+3 after 90d)\n"},
			{[]string{"--recode-after", "12h"}, "runs  (re-codes to 3+3 after 12h0m0s)\n"},
			{[]string{"--coding", "default"}, "runs  (re-codes to default after 12h0m0s)\n"},
			{[]string{"--recode-after", "never"}, "runs\n"},
		} {
			stdout, _ := updateBucket(exitSuccess, step.flags...)
			require.Equal(t, "updated bucket "+step.expectedSuffix, stdout)
		}
		for _, coding := range []string{"", "8", "0+3", "8+", "-1+3"} {
			updateBucket(exitUsage, "--coding", coding)
		}
		updateBucket(exitUsage, "--recode-after", "-1h")
		updateBucket(exitFailure, "--coding", "3+3", "--recode-after", "never")
		for coding, expectedMessage := range map[string]string{
			"4+1": "at least the cluster's 2 parity fragments", "30+3": "at most 32",
			"20+4": "needs 24 storage machines",
		} {
			_, stderr := updateBucket(exitFailure, "--coding", coding)
			require.Contains(t, stderr, expectedMessage)
		}
		require.Contains(t, f.runCommand(exitSuccess, "bucket", "list").stdout, "runs\n")
	})
}
