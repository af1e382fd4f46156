package localfile

import (
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLargeTreeIsSyncedBeforeItIsVisible(t *testing.T) {
	var files testFiles
	for index := range minSyncfsFileCount {
		files = append(files, testFile{path: strconv.Itoa(index)})
	}
	layout := Layout{Files: files}
	writeFiles := func(tree *Tree) error {
		if !tree.defersSyncs {
			t.Skip("the temporary directory has no reliable syncfs")
		}
		for path := range layout.listFilePaths {
			require.NoError(t, tree.WriteFile(path, writeNothing))
		}
		return nil
	}
	original := syncFileSystem
	t.Cleanup(func() { syncFileSystem = original })
	syncFileSystem = func(directory *os.File) error {
		names, err := directory.Readdirnames(0)
		assert.NoError(t, err)
		assert.Len(t, names, minSyncfsFileCount)
		return syscall.EIO
	}
	parent := t.TempDir()
	content := Content{Layout: layout, WriteFiles: writeFiles, IsTransient: func(error) bool { return false }}
	require.ErrorIs(t, WriteDirectory(t.Context(), parent+"/run", content), syscall.EIO)
	require.Empty(t, listVisibleNames(parent))
}
