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
		Layout:      Layout{Files: testFiles{{path: "moved"}, {path: "staged"}}},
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

// writeTwoFiles writes a directory with the files first and second, and calls interfere between them.
func writeTwoFiles(t *testing.T, path string, interfere func(stagingPath string)) error {
	return WriteDirectory(t.Context(), path, Content{
		Layout:      Layout{Files: testFiles{{path: "first"}, {path: "second"}}},
		IsTransient: func(error) bool { return false },
		WriteFiles: func(tree *Tree) error {
			require.NoError(t, tree.WriteFile("first", writeNothing))
			interfere(tree.root.Name())
			return tree.WriteFile("second", writeNothing)
		},
	})
}

func TestSuccessKeepsTheStagingDirectoryOfARunningWriter(t *testing.T) {
	for _, otherName := range []string{".", "reads"} {
		parent := t.TempDir()
		require.NoError(t, writeTwoFiles(t, parent+"/reads", func(string) {
			require.NoError(t, writeTree(t, filepath.Join(parent, otherName), writeNothing))
			if otherName == "reads" {
				require.NoError(t, os.Rename(parent+"/reads", parent+"/processed"))
			}
		}), otherName)
		require.Equal(t, "first second", listVisibleNames(parent+"/reads"))
	}
}

func TestSuccessKeepsTheStagingDirectoryOfAnotherDestination(t *testing.T) {
	parent := t.TempDir()
	staging, err := openStagingDirectory(parent, "reads")
	require.NoError(t, err)
	require.NoError(t, staging.lock.Close())
	require.NoError(t, writeTree(t, parent, writeNothing))
	require.DirExists(t, staging.path)
}

func TestRemovedStagedFileFailsTheWrite(t *testing.T) {
	parent := t.TempDir()
	for _, path := range []string{parent, parent + "/absent"} {
		err := writeTwoFiles(t, path, func(stagingPath string) { require.NoError(t, os.Remove(stagingPath+"/first")) })
		require.ErrorIs(t, err, fs.ErrNotExist)
		require.Empty(t, listVisibleNames(parent))
	}
}

func TestInterruptedMovesOfAnotherHostAreReversed(t *testing.T) {
	directory := t.TempDir()
	stagingPath := filepath.Join(directory, getDestinationPrefix(".")+"HOST-RANDOM")
	require.NoError(t, os.CopyFS(directory, fstest.MapFS{
		markerName: {Mode: fs.ModeDir}, "first": {}, filepath.Base(stagingPath) + "/second": {},
	}))
	lock, err := lockDirectory(stagingPath)
	require.NoError(t, err)
	require.ErrorContains(t, writeTwoFiles(t, directory, func(string) {}), markerName)
	require.NoError(t, lock.Close())

	require.NoError(t, writeTwoFiles(t, directory, func(string) {
		// The earlier writer may still run, with a lock that this host does not see. It must not finish.
		require.NoError(t, os.Mkdir(filepath.Join(directory, markerName), 0o700))
		require.ErrorIs(t, removeMarker(directory, stagingPath), fs.ErrNotExist)
		require.NoError(t, os.Remove(filepath.Join(directory, markerName)))
	}))
	require.Equal(t, "first second", listVisibleNames(directory))
}

func TestFailedMoveIsReversed(t *testing.T) {
	directory := t.TempDir()
	err := WriteDirectory(t.Context(), directory, Content{
		Layout:      Layout{Files: testFiles{{path: "first"}, {path: "lost+found/file"}}},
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
		Layout:      Layout{Files: testFiles{{path: "lost+found/file"}}},
		IsTransient: func(error) bool { return false },
		WriteFiles:  func(tree *Tree) error { return tree.WriteFile("lost+found/file", writeNothing) },
	}))
	require.Equal(t, "lost+found", listVisibleNames(directory))
	require.FileExists(t, directory+"/lost+found/file")
}

func TestInterruptedMovesAreReversedBesideAnotherAbandonedDirectory(t *testing.T) {
	directory := t.TempDir()
	prefix := getDestinationPrefix(".")
	require.NoError(t, os.CopyFS(directory, fstest.MapFS{
		markerName: {Mode: fs.ModeDir}, "first": {}, prefix + "A-RANDOM/first": {}, prefix + "B-RANDOM/second": {},
	}))
	lock, err := lockDirectory(filepath.Join(directory, prefix+"B-RANDOM"))
	require.NoError(t, err)
	require.ErrorContains(t, writeTwoFiles(t, directory, func(string) {}), markerName)
	require.DirExists(t, filepath.Join(directory, prefix+"A-RANDOM"))
	require.NoError(t, lock.Close())

	require.NoError(t, writeTwoFiles(t, directory, func(string) {}))
	names, err := fs.Glob(os.DirFS(directory), "*")
	require.NoError(t, err)
	require.Equal(t, []string{"first", "second"}, names)
}
