package localfile

import (
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// writeLocalTree calls writeFiles for a tree of files on a file system that createSmallFile supports.
func writeLocalTree(t *testing.T, path string, files testFiles, writeFiles func(*Tree) error) error {
	return WriteDirectory(t.Context(), path, Content{
		Layout: Layout{Files: files}, IsTransient: func(error) bool { return false },
		WriteFiles: func(tree *Tree) error {
			if !tree.isLocal {
				t.Skip("the temporary directory is not on a local file system")
			}
			return writeFiles(tree)
		},
	})
}

func TestWriteContentGivesAFileTheAttributesOfWriteFile(t *testing.T) {
	modifiedAt := time.Unix(1e9, 5)
	for _, umask := range []int{0, 0o022, 0o222, 0o177} {
		for _, attributes := range []Attributes{{}, {0o777, true, modifiedAt}, {0o444, true, modifiedAt}} {
			t.Run(fmt.Sprintf("umask %03o, permissions %03o", umask, attributes.Permissions), func(t *testing.T) {
				path := dropFilePrivileges(t) + "/run"
				defer unix.Umask(unix.Umask(umask))
				files := testFiles{{"lane/expected", attributes}, {"lane/actual", attributes}}
				require.NoError(t, writeLocalTree(t, path, files, func(tree *Tree) error {
					require.NoError(t, tree.WriteFile("lane/expected", writeNothing))
					require.NoError(t, tree.WriteContent("lane/actual", []byte("reads")))
					require.ErrorIs(t, tree.WriteContent("lane/actual", nil), fs.ErrExist)
					require.Error(t, tree.WriteContent("unlisted", nil))
					return nil
				}))
				expected, err := os.Stat(path + "/lane/expected")
				require.NoError(t, err)
				actual, err := os.Stat(path + "/lane/actual")
				require.NoError(t, err)
				require.Equal(t, expected.Mode(), actual.Mode())
				require.Equal(t, attributes.ModifiedAt.IsZero(), !actual.ModTime().Equal(modifiedAt))
				require.EqualValues(t, len("reads"), actual.Size())
			})
		}
	}
}

func TestWriteContentReportsAFailedSyncOfTheWholeContent(t *testing.T) {
	syncDescriptor = func(descriptor int) error {
		var status unix.Stat_t
		require.NoError(t, unix.Fstat(descriptor, &status))
		require.EqualValues(t, len("reads"), status.Size)
		return unix.EIO
	}
	t.Cleanup(func() { syncDescriptor = unix.Fsync })
	parent := t.TempDir()
	err := writeLocalTree(t, parent+"/run", testFiles{{path: "file"}}, func(tree *Tree) error {
		return tree.WriteContent("file", []byte("reads"))
	})
	require.ErrorIs(t, err, unix.EIO)
	require.Empty(t, listVisibleNames(parent))
}

func TestWriteContentAllocatesOnlyItsPath(t *testing.T) {
	const fileCount = 20
	var files testFiles
	for index := range fileCount {
		files = append(files, testFile{strconv.Itoa(index), Attributes{0o644, true, time.Unix(1e9, 0)}})
	}
	require.NoError(t, writeLocalTree(t, t.TempDir(), files, func(tree *Tree) (err error) {
		remaining := files
		// AllocsPerRun makes one further call.
		allocationCount := testing.AllocsPerRun(fileCount-1, func() {
			err = tree.WriteContent(remaining[0].path, nil)
			remaining = remaining[1:]
		})
		require.Less(t, allocationCount, 3.0)
		return err
	}))
}
