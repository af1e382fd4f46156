package instrument

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRewritesKeepSizeAndTimeAndPrecedeTheMarker(t *testing.T) {
	directory := t.TempDir()
	sequencer, err := New(directory, Options{CycleCount: 4, SizeBytes: 400_000, ThumbnailCount: 1})
	require.NoError(t, err)
	require.NoError(t, sequencer.WriteCycles(t.Context()))
	require.NoFileExists(t, filepath.Join(directory, MarkerName))
	readFile := func() (os.FileInfo, []byte) {
		path := filepath.Join(directory, formatBaseCallPath(0, 1))
		info, err := os.Stat(path)
		require.NoError(t, err)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return info, content
	}
	earlierInfo, earlierContent := readFile()

	require.NoError(t, sequencer.Finish())
	info, content := readFile()
	require.Len(t, content, 49_000)
	require.Equal(t, earlierInfo.ModTime(), info.ModTime())
	require.NotEqual(t, earlierContent[:headerBytes], content[:headerBytes])
	require.Equal(t, earlierContent[headerBytes:], content[headerBytes:])
	require.FileExists(t, filepath.Join(directory, MarkerName))
	require.NoDirExists(t, filepath.Join(directory, "Scratch"))
}
