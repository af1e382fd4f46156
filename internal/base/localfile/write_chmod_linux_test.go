package localfile

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// chmodRefusingNode applies the mode of a new file, and refuses to change it.
type chmodRefusingNode struct{ *fs.LoopbackNode }

func (n *chmodRefusingNode) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &chmodRefusingNode{child.(*fs.LoopbackNode)}
}

func (n *chmodRefusingNode) Setattr(
	ctx context.Context, handle fs.FileHandle, input *fuse.SetAttrIn, output *fuse.AttrOut,
) syscall.Errno {
	if _, changesMode := input.GetMode(); changesMode {
		return syscall.EPERM
	}
	return n.LoopbackNode.Setattr(ctx, handle, input, output)
}

// mountLoopback returns the mount point of an empty file system, whose nodes come from wrapRoot.
func mountLoopback(t *testing.T, wrapRoot func(*fs.LoopbackNode) fs.InodeEmbedder) string {
	root, err := fs.NewLoopbackRoot(t.TempDir())
	require.NoError(t, err)
	mountPoint := t.TempDir()
	options := &fs.Options{MountOptions: fuse.MountOptions{DirectMount: true}}
	server, err := fs.Mount(mountPoint, wrapRoot(root.(*fs.LoopbackNode)), options)
	if err != nil {
		t.Skip("cannot mount a FUSE file system:", err)
	}
	t.Cleanup(func() { require.NoError(t, testutil.UnmountFUSE(mountPoint, server.Unmount)) })
	return mountPoint
}

func TestWriteFileKeepsModeOnFileSystemWithoutChmod(t *testing.T) {
	mountPoint := mountLoopback(t, func(root *fs.LoopbackNode) fs.InodeEmbedder { return &chmodRefusingNode{root} })
	path := filepath.Join(mountPoint, "cursor")
	require.NoError(t, os.WriteFile(path, []byte("first"), 0o640))
	before, err := os.Stat(path)
	require.NoError(t, err)

	require.NoError(t, WriteFile(t.Context(), path, func(file *os.File, _ bool) error {
		_, err := file.WriteString("second")
		return err
	}))
	after, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, before.Mode(), after.Mode())
	require.EqualValues(t, len("second"), after.Size())
}
