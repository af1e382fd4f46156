package localfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestStagingDirectoryIsResumedOnlyOnceItIsUnlocked(t *testing.T) {
	parent := t.TempDir()
	openStaging := func(destinationName string) *stagingDirectory {
		staging, err := openStagingDirectory(parent, destinationName)
		require.NoError(t, err)
		t.Cleanup(func() { _ = staging.lock.Close() })
		return staging
	}
	first := openStaging("run")
	require.NotEqual(t, first.path, openStaging("run").path)
	require.NoError(t, first.lock.Close())
	require.NotEqual(t, first.path, openStaging("other").path)
	require.Equal(t, first.path, openStaging("run").path)
}

func TestInterruptedMovesAreResumed(t *testing.T) {
	directory := t.TempDir()
	partialCount := 0
	countPartial := func(file *os.File, isPartial bool) error {
		if isPartial {
			partialCount++
		}
		return file.Truncate(0)
	}
	content := Content{
		Layout:      Layout{Files: map[string]Attributes{"moved": {}, "staged": {}}},
		IsTransient: func(error) bool { return true },
		WriteFiles: func(tree *Tree) error {
			return errors.Join(tree.WriteFile("moved", countPartial), tree.WriteFile("staged", countPartial))
		},
	}
	staging, err := openStagingDirectory(directory, ".")
	require.NoError(t, err)
	require.NoError(t, staging.lock.Close())
	require.NoError(t, os.Mkdir(filepath.Join(directory, markerName), 0o700))
	for _, path := range []string{staging.path + "/staged", directory + "/moved", directory + "/notes"} {
		require.NoError(t, os.WriteFile(path, nil, 0o600))
	}

	require.ErrorIs(t, WriteDirectory(t.Context(), directory, content), ErrNotEmpty)
	require.Equal(t, markerName+" moved notes", listVisibleNames(directory))

	require.NoError(t, os.Remove(directory+"/notes"))
	require.NoError(t, WriteDirectory(t.Context(), directory, content))
	require.Equal(t, "moved staged", listVisibleNames(directory))
	require.Equal(t, 2, partialCount)
	require.NoDirExists(t, staging.path)
}

func TestFailedMoveIsReversed(t *testing.T) {
	directory := t.TempDir()
	err := WriteDirectory(t.Context(), directory, Content{
		Layout:      Layout{Files: map[string]Attributes{"first": {}, "lost+found/file": {}}},
		IsTransient: func(error) bool { return false },
		WriteFiles: func(tree *Tree) error {
			require.NoError(t, os.Mkdir(directory+"/lost+found", 0o700))
			return errors.Join(tree.WriteFile("first", writeNothing), tree.WriteFile("lost+found/file", writeNothing))
		},
	})
	require.ErrorIs(t, err, fs.ErrExist)
	names, err := fs.Glob(os.DirFS(directory), "*")
	require.NoError(t, err)
	require.Equal(t, []string{"lost+found"}, names)
}

func TestMovedRecoveryDirectoryIsResumed(t *testing.T) {
	directory := t.TempDir()
	staging, err := openStagingDirectory(directory, ".")
	require.NoError(t, err)
	require.NoError(t, staging.lock.Close())
	require.NoError(t, os.CopyFS(directory, fstest.MapFS{markerName: {Mode: fs.ModeDir}, "lost+found/file": {}}))
	require.NoError(t, WriteDirectory(t.Context(), directory, Content{
		Layout:      Layout{Files: map[string]Attributes{"lost+found/file": {}}},
		IsTransient: func(error) bool { return false },
		WriteFiles:  func(tree *Tree) error { return tree.WriteFile("lost+found/file", writeNothing) },
	}))
	require.Equal(t, "lost+found", listVisibleNames(directory))
	require.FileExists(t, directory+"/lost+found/file")
}
