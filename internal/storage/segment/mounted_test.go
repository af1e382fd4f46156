package segment

import (
	"errors"
	"flag"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

var mountPoint = flag.String("mount-point", "", "an otherwise idle file system with 512 MiB free")

// measureFreeBytes syncs first, because file systems free space asynchronously.
func measureFreeBytes(t *testing.T) int64 {
	directory, err := os.Open(*mountPoint)
	require.NoError(t, err)
	defer directory.Close()
	require.NoError(t, unix.Syncfs(int(directory.Fd())))
	usage, err := filesystem.NewOS().GetDiskUsage(*mountPoint)
	require.NoError(t, err)
	return int64(usage.AvailBytes)
}

func TestReclaimedBytesAreFreeOnMountedFileSystem(t *testing.T) {
	if *mountPoint == "" {
		t.Skip("requires -mount-point")
	}
	directory, err := os.MkdirTemp(*mountPoint, "store-")
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	synctest.Test(t, func(t *testing.T) {
		const size = 32 << 10
		store, err := Open(Options{FS: filesystem.NewOS(), Directory: directory, ClusterID: testClusterID})
		require.NoError(t, err)
		defer store.Close()
		fragments := newFragments(4000, size)
		for commit := range slices.Chunk(fragments, 8) {
			require.NoError(t, errors.Join(writeAll(store, commit...)...))
		}
		time.Sleep(2 * checkpointDelay)
		initialFreeBytes := measureFreeBytes(t)
		dead, live := splitFragments(fragments, 10)
		require.NoError(t, store.Delete(listIDs(dead...)))
		for _, delay := range []time.Duration{time.Minute, 4 * time.Minute} {
			time.Sleep(delay)
			stats := store.GetStats()
			freedBytes := measureFreeBytes(t) - initialFreeBytes
			t.Logf("after another %s: %d KiB reported, %d KiB freed, %d KiB written",
				delay, stats.ReclaimedBytes>>10, freedBytes>>10, stats.WrittenBytes>>10)
			// The margin is for the index and the extent trees.
			require.Greater(t, max(freedBytes, 0), int64(stats.ReclaimedBytes)-1<<20)
		}
		require.EqualValues(t, len(dead)*size, store.GetStats().ReclaimedBytes)
		requirePresence(t, store, true, live...)
	})
}
