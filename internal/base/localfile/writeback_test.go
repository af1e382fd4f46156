package localfile

import (
	"io"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testPieceBytes = 1 << 20
	testFileBytes  = 2 << 30
	// Durations per piece.
	fastWriteDuration = 300 * time.Microsecond
	slowWriteDuration = 4 * time.Millisecond
	deviceDuration    = 600 * time.Microsecond
)

// simulatedFile models a page cache and a device. A write into evicted pages takes fastWriteDuration.
type simulatedFile struct {
	newPageDuration time.Duration
	// syncError is reported once.
	syncError error

	mutex                                                sync.Mutex
	dirtyBytes, cleanBytes, evictedBytes, allocatedBytes int64
}

func (f *simulatedFile) Write(data []byte) (int, error) {
	duration := fastWriteDuration
	f.mutex.Lock()
	f.dirtyBytes += testPieceBytes
	if f.evictedBytes > 0 {
		f.evictedBytes -= testPieceBytes
	} else {
		f.allocatedBytes += testPieceBytes
		duration = f.newPageDuration
	}
	f.mutex.Unlock()
	time.Sleep(duration)
	return len(data), nil
}

func (f *simulatedFile) Sync() error {
	f.mutex.Lock()
	syncedBytes := f.dirtyBytes
	f.mutex.Unlock()
	time.Sleep(time.Duration(syncedBytes/testPieceBytes) * deviceDuration)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.dirtyBytes -= syncedBytes
	f.cleanBytes += syncedBytes
	err := f.syncError
	f.syncError = nil
	return err
}

func (f *simulatedFile) evictCleanPages() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.evictedBytes += f.cleanBytes
	f.cleanBytes = 0
}

func writeTestContent(writer io.Writer) error {
	piece := make([]byte, testPieceBytes)
	for range testFileBytes / testPieceBytes {
		_, err := writer.Write(piece)
		if err != nil {
			return err
		}
	}
	return nil
}

func TestWritebackKeepsContentCachedWhileWritesAreFast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := &simulatedFile{newPageDuration: fastWriteDuration}
		require.NoError(t, writeWithWriteback(file, writeTestContent))
		require.Positive(t, file.cleanBytes)
		require.Equal(t, int64(testFileBytes), file.cleanBytes+file.dirtyBytes)
	})
}

func TestWritebackReusesPagesIfNewPagesAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := &simulatedFile{newPageDuration: slowWriteDuration}
		startTime := time.Now()
		require.NoError(t, writeWithWriteback(file, writeTestContent))
		require.NoError(t, file.Sync())
		require.LessOrEqual(t, file.allocatedBytes, int64(3*backgroundSyncBytes))
		require.InEpsilon(t, testFileBytes/testPieceBytes*deviceDuration, time.Since(startTime), 0.25)
	})
}

func TestWritebackReportsFailedBackgroundSync(t *testing.T) {
	for _, newPageDuration := range []time.Duration{fastWriteDuration, slowWriteDuration} {
		synctest.Test(t, func(t *testing.T) {
			file := &simulatedFile{newPageDuration: newPageDuration, syncError: syscall.EIO}
			require.ErrorIs(t, writeWithWriteback(file, writeTestContent), syscall.EIO)
		})
	}
}
