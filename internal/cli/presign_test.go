package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPresign(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		const endpoint = "--endpoint=https://s3.test"
		f.runCommand(exitNotFound, "presign", "runs/a b", endpoint)
		f.runCommand(exitSuccess, "presign", "runs/a b", endpoint, "--method=put")
		f.runCommand(exitSuccess, "put", "-", "runs/a b")
		for _, flag := range []string{"--expires=168h", "--expires=7d"} {
			output := f.runCommand(exitSuccess, "presign", "runs/a b", endpoint, flag)
			require.Regexp(t, `^https://s3\.test/runs/a%20b\?\S*X-Amz-Expires=604800\S*\n$`, output.stdout)
		}
		for _, flag := range []string{
			"--expires=169h", "--expires=-1s", "--method=DELETE", "--endpoint=s3.test:443", endpoint + "/runs",
			"--expires=0",
		} {
			f.runCommand(exitUsage, "presign", "runs/a b", endpoint, flag)
		}
		require.Contains(t, f.runCommand(exitUnavailable, "presign", "runs/a b").stderr, "no live gateway")
	})
}
