package node

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

func TestNoFileIsCreatedInAReplacedDirectoryThatAnotherProcessHasLocked(t *testing.T) {
	memory := filesystem.NewMemory()
	locked := &deferredLockFS{FS: memory, lockPath: "/LOCK"}
	require.NoError(t, locked.renewLock())
	require.NoError(t, memory.Remove("/LOCK"))
	otherLock, err := memory.Lock("/LOCK")
	require.NoError(t, err)
	_, err = locked.Create("/witness", vfs.WriteCategoryUnspecified)
	require.ErrorIs(t, err, syscall.EAGAIN)

	require.NoError(t, otherLock.Close())
	require.NoError(t, filesystem.ReplaceFile(locked, "/witness", nil))
	_, err = memory.Lock("/LOCK")
	require.ErrorIs(t, err, syscall.EAGAIN)
}
