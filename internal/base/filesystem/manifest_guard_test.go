package filesystem_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

type failingLogger struct{ t *testing.T }

func (failingLogger) Infof(string, ...any)                     {}
func (failingLogger) Errorf(string, ...any)                    {}
func (l failingLogger) Fatalf(format string, arguments ...any) { l.t.Errorf(format, arguments...) }

func isManifestChange(operation errorfs.Op) bool {
	isManifest := strings.Contains(operation.Path, "MANIFEST-") || strings.Contains(operation.Path, "marker.")
	if operation.Kind == errorfs.OpFileSync {
		return isManifest || (operation.Path == "db")
	}
	return isManifest && ((operation.Kind == errorfs.OpCreate) || (operation.Kind == errorfs.OpFileWrite))
}

func TestFailedManifestChangeIsReportedAndKeepsEarlierFlushes(t *testing.T) {
	const flushCount = 4
	for failingIndex := int64(1); ; failingIndex++ {
		memory := vfs.NewMem()
		var remainingCount atomic.Int64
		var hasFailed atomic.Bool
		faulty := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isManifestChange(operation) && (remainingCount.Add(-1) == 0) {
				return errorfs.ErrInjected
			}
			return nil
		}))
		guarded := filesystem.GuardManifest(faulty, func(error) { hasFailed.Store(true) })
		logger := failingLogger{t}
		options := &pebble.Options{FS: guarded, Logger: logger, DisableWAL: true, MaxManifestFileSize: 1}
		db, err := pebble.Open("db", options)
		require.NoError(t, err)

		remainingCount.Store(failingIndex)
		durableCount := 0
		for index := range flushCount {
			require.NoError(t, db.Set(fmt.Append(nil, index), nil, pebble.NoSync))
			// This key makes the tables overlap, so that a compaction removes its inputs.
			require.NoError(t, db.Set([]byte("x"), nil, pebble.NoSync))
			require.NoError(t, db.Flush())
			if !hasFailed.Load() {
				durableCount++
			}
			require.NoError(t, db.Compact(t.Context(), []byte("0"), []byte("z"), false))
		}
		require.NoError(t, db.Close())
		require.Equal(t, remainingCount.Load() <= 0, hasFailed.Load())

		db, err = pebble.Open("db", &pebble.Options{FS: memory, Logger: logger, DisableWAL: true})
		require.NoError(t, err, "failingIndex %d", failingIndex)
		for index := range durableCount {
			_, closer, err := db.Get(fmt.Append(nil, index))
			require.NoError(t, err, "failingIndex %d, key %d", failingIndex, index)
			require.NoError(t, closer.Close())
		}
		require.NoError(t, db.Close())
		if !hasFailed.Load() {
			require.Greater(t, failingIndex, int64(4*flushCount))
			return
		}
	}
}
