package localfile

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAFileThatNoListingShowsNeedsAStat(t *testing.T) {
	var files testFiles
	for index := range 20 {
		files = append(files, testFiles{{path: fmt.Sprintf("lane/%02d", index)}}...)
	}
	var statNames []string
	statEntry = func(path string) (fs.FileInfo, error) {
		statNames = append(statNames, filepath.Base(path))
		return os.Lstat(path)
	}
	t.Cleanup(func() { statEntry = os.Lstat })
	writeFiles := func(interfere func(*os.Root) error) error {
		return WriteDirectory(t.Context(), t.TempDir(), Content{
			Layout: Layout{Files: files}, IsTransient: func(error) bool { return false },
			WriteFiles: func(tree *Tree) error {
				for _, file := range files {
					require.NoError(t, tree.WriteFile(file.path, writeNothing))
				}
				return interfere(tree.root)
			},
		})
	}
	require.NoError(t, writeFiles(func(*os.Root) error { return nil }))
	require.Empty(t, statNames)
	err := writeFiles(func(root *os.Root) error { return root.Rename("lane/07", "lane/other") })
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.Equal(t, []string{"07"}, statNames)
}
