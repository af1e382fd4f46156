package localfile

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPartialFileHasNoDirectoryEntry(t *testing.T) {
	directory := t.TempDir()
	probe, err := os.OpenFile(directory, os.O_WRONLY|unix.O_TMPFILE, 0o600)
	if err != nil {
		t.Skipf("the file system lacks O_TMPFILE: %v", err)
	}
	require.NoError(t, probe.Close())
	require.NoError(t, WriteFile(t.Context(), directory+"/file", func(file *os.File, _ bool) error {
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, entries)
		_, err = file.WriteString("content")
		return err
	}))
	content, err := os.ReadFile(directory + "/file")
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
}
