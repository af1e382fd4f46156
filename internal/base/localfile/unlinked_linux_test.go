package localfile

import (
	"context"
	"os"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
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

// linkRefusingNode accepts O_TMPFILE, like every LoopbackNode.
type linkRefusingNode struct{ *fs.LoopbackNode }

func (*linkRefusingNode) Link(context.Context, fs.InodeEmbedder, string, *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return nil, syscall.ENOSYS
}

func TestWriteFileOnFileSystemWithoutLinks(t *testing.T) {
	directory := mountLoopback(t, func(root *fs.LoopbackNode) fs.InodeEmbedder { return &linkRefusingNode{root} })
	for _, expected := range []string{"first", "second"} {
		require.NoError(t, WriteFile(t.Context(), directory+"/file", func(file *os.File, _ bool) error {
			_, err := file.WriteString(expected)
			return err
		}))
		content, err := os.ReadFile(directory + "/file")
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Len(t, entries, 1)
	}
}
