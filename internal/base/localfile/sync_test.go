package localfile

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

var temporaryNamePattern = regexp.MustCompile(`\.cpstore-[\w-]+`)

// listVisibleNames returns the entries of directory that are not temporary, separated by spaces.
func listVisibleNames(directory string) string {
	names, _ := fs.Glob(os.DirFS(directory), "*")
	return strings.Join(slices.DeleteFunc(names, temporaryNamePattern.MatchString), " ")
}

// recordSyncs calls write, and fails the sync at failureIndex. For each sync, it
// returns the synced path and the visible entries that root had at that time.
func recordSyncs(root string, failureIndex int, write func(root string) error) ([]string, error) {
	var mutex sync.Mutex
	var events []string
	original := syncFile
	defer func() { syncFile = original }()
	syncFile = func(file *os.File) error {
		mutex.Lock()
		defer mutex.Unlock()
		path, err := filepath.Rel(root, file.Name())
		events = append(events, temporaryNamePattern.ReplaceAllString(path, "temporary")+": "+listVisibleNames(root))
		if len(events) == failureIndex+1 {
			return syscall.EIO
		}
		return err
	}
	err := write(root)
	return events, err
}

// writeTree writes a directory with the file lane/reads.
func writeTree(t *testing.T, path string, write func(*os.File, bool) error) error {
	return WriteDirectory(t.Context(), path, Content{
		Layout:      Layout{Files: testFiles{{path: "lane/reads"}}},
		WriteFiles:  func(tree *Tree) error { return tree.WriteFile("lane/reads", write) },
		IsTransient: func(error) bool { return false },
	})
}

func writeNothing(*os.File, bool) error { return nil }

// Linux is certain to report a failed writeback only to a descriptor that was open at that time.
func TestWritebackErrorOfTheWritingDescriptorIsReported(t *testing.T) {
	var writtenFile *os.File
	recordFile := func(file *os.File, _ bool) error {
		writtenFile = file
		return nil
	}
	original := syncFile
	t.Cleanup(func() { syncFile = original })
	syncFile = func(file *os.File) error {
		if file == writtenFile {
			return syscall.EIO
		}
		return nil
	}
	root := t.TempDir()
	err := writeTree(t, root+"/run", recordFile)
	require.ErrorIs(t, err, syscall.EIO)
	err = WriteFile(t.Context(), root+"/file", recordFile)
	require.ErrorIs(t, err, syscall.EIO)
	require.Empty(t, listVisibleNames(root))
}

func TestContentIsSyncedBeforeItsNameAndTheNameAfter(t *testing.T) {
	treeSyncs := []string{"temporary: ", "temporary/lane: ", "temporary/lane/reads: "}
	for name, test := range map[string]struct {
		write func(root string) error
		// contentSyncs may happen in any order, and precede nameSyncs.
		contentSyncs, nameSyncs []string
	}{
		"file": {
			write: func(root string) error {
				return WriteFile(t.Context(), root+"/file", func(*os.File, bool) error { return nil })
			},
			contentSyncs: []string{"temporary: "},
			nameSyncs:    []string{".: file"},
		},
		"absent directory": {
			write:        func(root string) error { return writeTree(t, root+"/run", writeNothing) },
			contentSyncs: treeSyncs,
			nameSyncs:    []string{".: run"},
		},
		"existing directory": {
			write:        func(root string) error { return writeTree(t, root, writeNothing) },
			contentSyncs: treeSyncs,
			nameSyncs:    []string{".: " + markerName, ".: " + markerName + " lane", ".: lane"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			root, err := filepath.EvalSymlinks(t.TempDir())
			require.NoError(t, err)
			events, err := recordSyncs(root, -1, test.write)
			require.NoError(t, err)
			require.Len(t, events, len(test.contentSyncs)+len(test.nameSyncs))
			require.ElementsMatch(t, test.contentSyncs, events[:len(test.contentSyncs)])
			require.Equal(t, test.nameSyncs, events[len(test.contentSyncs):])

			for failureIndex := range events {
				root := t.TempDir()
				_, err := recordSyncs(root, failureIndex, test.write)
				require.ErrorIs(t, err, syscall.EIO)
				temporaryPaths, err := filepath.Glob(root + "/.*")
				require.NoError(t, err)
				require.Empty(t, temporaryPaths)
				if failureIndex < len(test.contentSyncs) {
					require.Empty(t, listVisibleNames(root))
				}
			}
		})
	}
}
