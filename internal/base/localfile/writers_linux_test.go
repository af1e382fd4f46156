package localfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindOpenFileOmitsTheOutputOfThisProcess(t *testing.T) {
	directory := t.TempDir()
	file, err := os.Create(filepath.Join(directory, "nohup.out"))
	require.NoError(t, err)
	defer file.Close()
	isSelected := func(string) bool { return true }
	require.Equal(t, "nohup.out", FindOpenFile(directory, isSelected))

	for _, stream := range []**os.File{&os.Stdout, &os.Stderr} {
		original := *stream
		*stream = file
		openPath := FindOpenFile(directory, isSelected)
		*stream = original
		require.Empty(t, openPath)
	}
}
