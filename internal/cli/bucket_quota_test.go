package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBucketQuota(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		path := filepath.Join(t.TempDir(), "file")
		require.NoError(t, os.WriteFile(path, make([]byte, 3<<10), 0o600))
		f.runCommand(exitSuccess, "bucket", "create", "limited", "--quota", "4KiB")
		f.runCommand(exitSuccess, "put", path, "limited/first")
		require.Contains(t, f.runCommand(exitQuotaExceeded, "put", path, "limited/second").stderr,
			"quota exceeded: the bucket uses 3.0 KiB of its quota of 4.0 KiB, and the write needs 3.0 KiB")
		f.runCommand(exitQuotaExceeded, "publish", filepath.Dir(path), "limited/run")
		require.Contains(t, f.runCommand(exitSuccess, "bucket", "list").stdout, "limited  3.0 KiB of 4.0 KiB (75%)\n")
		firstLine, _, _ := strings.Cut(f.runCommand(exitSuccess, "bucket", "list", "--json").stdout, "\n")
		require.Contains(t, firstLine, `"quota_size":4096,`)
		require.Contains(t, firstLine, `"used_size":3072,`)

		for _, size := range []string{"0", "-1", "", "large", "9EiB"} {
			f.runCommand(exitUsage, "bucket", "update", "limited", "--quota="+size)
		}
		updated := f.runCommand(exitSuccess, "bucket", "update", "limited", "--quota", "5KiB").stdout
		require.Equal(t, "updated bucket limited  (quota 5.0 KiB)\n", updated)
		f.runCommand(exitSuccess, "bucket", "update", "limited", "--quota", "none")
		f.runCommand(exitSuccess, "put", path, "limited/second")
		require.Contains(t, f.runCommand(exitSuccess, "bucket", "list").stdout, "limited  6.0 KiB\n")
	})
}
