package metadata_test

import (
	"io/fs"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func TestControlStateIsRestoredOnlyOnMountedDisk(t *testing.T) {
	runSimulation(t, mountDataDirectories, func(t *testing.T, f *fixture) {
		const agentDirectory = simcluster.DataDirectory + "/agent"
		const lockPath = simcluster.DataDirectory + "/LOCK"
		fileSystem := f.GetNode("storage-1").GetFileSystem()
		fileSystem.SetMountPoint("")
		require.NoError(t, fileSystem.RemoveAll(agentDirectory))
		require.NoError(t, fileSystem.Remove(lockPath))
		time.Sleep(10 * time.Second)
		_, err := fileSystem.Stat(agentDirectory)
		require.ErrorIs(t, err, fs.ErrNotExist)

		fileSystem.SetMountPoint(simcluster.DataDirectory)
		time.Sleep(10 * time.Second)
		_, err = fileSystem.CrashClone().Stat(agentDirectory + "/cluster-map")
		require.NoError(t, err)
		_, err = fileSystem.Lock(lockPath)
		require.ErrorIs(t, err, syscall.EAGAIN)
	})
}

func TestReturnedDataDirectoryIsLocked(t *testing.T) {
	runSimulation(t, mountDataDirectories, func(t *testing.T, f *fixture) {
		const lockPath = simcluster.DataDirectory + "/LOCK"
		fileSystem := f.GetNode("storage-1").GetFileSystem()
		// The directory has its state files, and a LOCK other than the one that the node holds.
		require.NoError(t, filesystem.ReplaceFile(fileSystem, lockPath, nil))
		time.Sleep(10 * time.Second)
		_, err := fileSystem.Lock(lockPath)
		require.ErrorIs(t, err, syscall.EAGAIN)
	})
}
