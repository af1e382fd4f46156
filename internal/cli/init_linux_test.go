package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInitNamesTheChangedSettingsThatAreFixed(t *testing.T) {
	original, err := os.ReadFile("../../deploy/inventory.toml")
	require.NoError(t, err)
	directory := t.TempDir()
	runInit := func(shardCountLine string) (stderr string) {
		path := filepath.Join(directory, "inventory.toml")
		text := strings.Replace(string(original), "shard_count = 64", shardCountLine, 1)
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		return (&fixture{t: t}).runCommand(exitSuccess, "init", path, filepath.Join(directory, "output")).stderr
	}
	require.Empty(t, runInit("shard_count = 64"))
	require.Contains(t, runInit("shard_count = 64\nrepair_delay = \"1m\""), "'cpstore settings' changes")

	note := runInit("shard_count = 32\nread_lease = \"1m\"")
	require.Contains(t, note, "shard_count was fixed at 64")
	require.Contains(t, note, "read_lease_ms was fixed at")
	require.NotContains(t, note, "cpstore settings")
}
