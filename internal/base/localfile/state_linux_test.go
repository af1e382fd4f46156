package localfile

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func mapFile(t *testing.T, path string) []byte {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(mapping)) })
	return mapping
}

// readOldState returns the state of a file whose timestamps are older than any resolution that they may have.
func readOldState(t *testing.T, path string) State {
	state, err := ReadState(path)
	require.NoError(t, err)
	time.Sleep(time.Until(state.GetConclusiveTime()))
	state, err = new(StateReader).ReadNextState(path, state)
	require.NoError(t, err)
	return state
}

func writeSource(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte("a"), 0o600))
	return path
}

// writeCleanSource is writeSource without a dirty page.
func writeCleanSource(t *testing.T) string {
	path := writeSource(t)
	require.NoError(t, syncAndClose(os.Open(path)))
	return path
}

func TestSettledStateRevealsEveryLaterWrite(t *testing.T) {
	writes := map[string]func(t *testing.T, path string, state State){
		"restored time": func(t *testing.T, path string, state State) {
			require.NoError(t, os.WriteFile(path, []byte("b"), 0o600))
			require.NoError(t, os.Chtimes(path, time.Time{}, state.ModifiedAt))
		},
		"new mapping": func(t *testing.T, path string, _ State) { mapFile(t, path)[0]++ },
		"other file": func(t *testing.T, path string, state State) {
			other := writeSource(t)
			require.NoError(t, os.Chtimes(other, time.Time{}, state.ModifiedAt))
			require.NoError(t, os.Rename(other, path))
		},
	}
	for name, write := range writes {
		t.Run(name, func(t *testing.T) {
			path := writeCleanSource(t)
			state := readOldState(t, path)
			if !state.IsSettled() {
				t.Skip("the temporary directory is not on ext4, XFS or Btrfs")
			}
			var reader StateReader
			next, err := reader.ReadNextState(path, state)
			require.NoError(t, err)
			require.Equal(t, state, next)
			content := make([]byte, 1)
			require.True(t, state.ReadIfUnwritten(path, content))
			require.Equal(t, "a", string(content))
			write(t, path, state)
			require.False(t, state.ReadIfUnwritten(path, content))
			next, err = reader.ReadNextState(path, state)
			require.NoError(t, err)
			require.True(t, next.IsChangedSince(state))
		})
	}
}

func TestFileWithADirtyMappingSettlesOnlyOnceAStoreWouldShow(t *testing.T) {
	path := writeSource(t)
	require.NoError(t, os.Truncate(path, minLargeFileBytes))
	mapping := mapFile(t, path)
	mapping[0]++
	state, err := ReadState(path)
	require.NoError(t, err)
	require.True(t, state.MayBeMapped)
	if !state.CanSettle() {
		t.Skip("the temporary directory is not on ext4, XFS or Btrfs")
	}
	state = readOldState(t, path)
	require.True(t, state.IsSettled())
	mapping[0]++
	next, err := new(StateReader).ReadNextState(path, state)
	require.NoError(t, err)
	require.True(t, next.IsChangedSince(state))
}

// With slow writeback, a page stays dirty for longer than getMaxWritebackDelay.
func TestOldFileWithADirtyMappingRevealsTheNextStore(t *testing.T) {
	original := getMaxWritebackDelay
	getMaxWritebackDelay = func() time.Duration { return 0 }
	defer func() { getMaxWritebackDelay = original }()
	path := writeSource(t)
	mapping := mapFile(t, path)
	mapping[0]++
	time.Sleep(2 * clockTick)
	state, err := ReadState(path)
	require.NoError(t, err)
	if !state.HasLocalClock() {
		t.Skip("the temporary directory is not on ext4, XFS or Btrfs")
	}
	require.False(t, state.MayBeMapped)
	mapping[0]++
	next, err := ReadState(path)
	require.NoError(t, err)
	require.True(t, next.IsChangedSince(state))
}

func TestObservationsFailNoOpenOfAWriter(t *testing.T) {
	path := writeSource(t)
	var isDone atomic.Bool
	var observer sync.WaitGroup
	defer observer.Wait()
	defer isDone.Store(true)
	observer.Go(func() {
		var reader StateReader
		for !isDone.Load() {
			_, _ = ReadState(path)
			_, _ = reader.ReadNextState(path, State{})
		}
	})
	for range 50_000 {
		descriptor, err := unix.Open(path, unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		require.NoError(t, unix.Close(descriptor))
	}
}

func TestStateReaderAgreesWithReadState(t *testing.T) {
	plainPath, mappedPath, setUserIDPath := writeCleanSource(t), writeSource(t), writeCleanSource(t)
	mapFile(t, mappedPath)[0]++
	// Another program could otherwise sync the page between the two observations.
	require.NoError(t, syncAndClose(os.Open(mappedPath)))
	require.NoError(t, os.Chmod(setUserIDPath, os.ModeSetuid|0o700))
	var reader StateReader
	// The last two paths are no regular file, and on another file system.
	for _, path := range []string{plainPath, mappedPath, setUserIDPath, t.TempDir(), "/proc/version"} {
		earlier := readOldState(t, path)
		earlier.settlement = neverSettled
		expected, err := new(StateReader).readAnyState(path, earlier)
		require.NoError(t, err)
		actual, err := reader.ReadNextState(path, earlier)
		require.NoError(t, err)
		actual.observedOffset = expected.observedOffset
		require.Equal(t, expected, actual, path)
	}
}

// A store within the tick of the file's timestamp may leave that equal, and so may all later stores to its page.
func TestFileWithACurrentTimestampIsNotSettled(t *testing.T) {
	for range 20 {
		startTime := time.Now()
		path := writeCleanSource(t)
		state, err := ReadState(path)
		require.NoError(t, err)
		state, err = new(StateReader).ReadNextState(path, state)
		require.NoError(t, err)
		require.False(t, state.IsSettled() && (time.Since(startTime) < clockTick/2))
	}
}
