package client_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/localfile"
	"github.com/curlew-genomics/cpstore/internal/testing/instrument"
)

// writeConclusiveRun returns a directory with one file, or skips the test if a write may leave its state equal.
func writeConclusiveRun(t *testing.T) (directory, path string) {
	directory = writeRun(t, fstest.MapFS{"reads": {Data: []byte("ACGT")}})
	path = filepath.Join(directory, "reads")
	syncFile(t, path)
	state, err := localfile.ReadState(path)
	require.NoError(t, err)
	if !state.HasLocalClock() {
		t.Skip("the temporary directory has no conclusive timestamps")
	}
	return directory, path
}

func TestRepeatedPublishReadsOnlyChangedDirectories(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory, path := writeConclusiveRun(t)
		_, err := f.publishRun(directory, "run")
		require.NoError(t, err)
		events, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
		require.NoError(t, err)
		defer unix.Close(events)
		_, err = unix.InotifyAddWatch(events, path, unix.IN_ACCESS)
		require.NoError(t, err)
		wasRead := func() bool {
			byteCount, _ := unix.Read(events, make([]byte, 4096))
			return byteCount > 0
		}
		_, err = f.publishRun(directory, "run")
		require.NoError(t, err)
		require.False(t, wasRead())

		require.NoError(t, f.deleteKey("run/reads"))
		_, err = f.publishRun(directory, "run")
		require.NoError(t, err)
		require.True(t, wasRead())
		f.requireContent("run/reads", []byte("ACGT"))

		// The simulated clock has not waited for the next tick of the file system's.
		published, err := localfile.ReadState(path)
		require.NoError(t, err)
		for state := published; !state.IsInodeChangedSince(published); {
			require.NoError(t, os.WriteFile(path, []byte("TTTT"), 0))
			require.NoError(t, os.Chtimes(path, published.ModifiedAt, published.ModifiedAt))
			state, err = localfile.ReadState(path)
			require.NoError(t, err)
		}
		_, err = f.publishRun(directory, "run")
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
	})
}

func TestRepeatedPublishDetectsAWriteThroughAMapping(t *testing.T) {
	t.Run("disk", func(t *testing.T) {
		directory, path := writeConclusiveRun(t)
		checkRepeatedPublishOfMappedFile(t, directory, path)
	})
	t.Run("tmpfs", func(t *testing.T) {
		directory := mountFileSystem(t, "tmpfs", "size=1m")
		require.NoError(t, os.WriteFile(directory+"/reads", []byte("ACGT"), 0o600))
		checkRepeatedPublishOfMappedFile(t, directory, directory+"/reads")
	})
}

func checkRepeatedPublishOfMappedFile(t *testing.T, directory, path string) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(t, err)
		defer file.Close()
		mapping, err := unix.Mmap(int(file.Fd()), 0, 4, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, err)
		defer func() { require.NoError(t, unix.Munmap(mapping)) }()
		// Only the first store to a page updates the timestamps.
		mapping[0] = 'T'
		_, err = f.publishRun(directory, "run")
		require.NoError(t, err)
		require.NoError(t, instrument.WaitForClockTick(directory))
		mapping[1] = 'T'
		// The second call then finds no dirty page.
		syncFile(t, path)
		_, err = f.publishRun(directory, "run")
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
	})
}
