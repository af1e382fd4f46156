package localfile

import (
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// requireFailedSync writes fileCount files, with sync in place of syncfs(2), and expects EIO and no result.
func requireFailedSync(t *testing.T, fileCount int, sync func(*os.File) error) {
	var files testFiles
	for index := range fileCount {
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
		_ = tree.earlySyncs.Wait() // The next Wait repeats the error.
		return nil
	}
	original := syncFileSystem
	t.Cleanup(func() { syncFileSystem = original })
	syncFileSystem = sync
	parent := t.TempDir()
	content := Content{Layout: layout, WriteFiles: writeFiles, IsTransient: func(error) bool { return false }}
	require.ErrorIs(t, WriteDirectory(t.Context(), parent+"/run", content), syscall.EIO)
	require.Empty(t, listVisibleNames(parent))
}

func TestLargeTreeIsSyncedBeforeItIsVisible(t *testing.T) {
	requireFailedSync(t, minSyncfsFileCount, func(directory *os.File) error {
		names, err := directory.Readdirnames(0)
		assert.NoError(t, err)
		assert.Len(t, names, minSyncfsFileCount)
		return syscall.EIO
	})
}

func TestEarlySyncReplacesNoSyncAndLosesNoError(t *testing.T) {
	for _, results := range [][]error{{syscall.EIO, nil}, {nil, syscall.EIO}} {
		requireFailedSync(t, minSyncfsFileCount+1, func(*os.File) (err error) {
			err, results = results[0], results[1:]
			return err
		})
		require.Empty(t, results)
	}
}
