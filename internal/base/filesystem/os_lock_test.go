package filesystem

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// v0.1.0 used the lock of vfs.Default.
func TestLockExcludesBothKindsOfLock(t *testing.T) {
	path := filepath.Join(t.TempDir(), "LOCK")
	for _, holder := range []vfs.FS{NewOS(), vfs.Default} {
		lock, err := holder.Lock(path)
		require.NoError(t, err)
		for _, contender := range []vfs.FS{NewOS(), vfs.Default} {
			_, err = contender.Lock(path)
			require.Error(t, err)
		}
		require.NoError(t, lock.Close())
	}
}
