package runs

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// The stat of a target blocks while its file server is down.
func TestTargetOfAnExcludedLinkIsNotExamined(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{"excluded", "followed"} {
		require.NoError(t, os.Symlink(t.TempDir(), directory+"/"+name))
	}
	p := &publication{prefix: "run", options: PublishOptions{FollowsLinks: true, Exclude: []string{"excluded"}}}
	local, err := p.parseLocalRun(directory)
	require.NoError(t, err)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	local.followDirectoryLinks("", entries)
	require.False(t, entries[0].IsDir())
	require.True(t, entries[1].IsDir())
}
