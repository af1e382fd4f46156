package multiraft

import (
	"encoding/binary"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFlushIsPacedUnlessAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if (operation.Kind == errorfs.OpFileWrite) && strings.HasSuffix(operation.Path, ".sst") {
				time.Sleep(minWorkSlice)
			}
			return nil
		}))
		host, err := Open(Options{FS: fileSystem, Directory: "raft"})
		require.NoError(t, err)
		defer host.Close()
		measureFlush := func(flush func() error) time.Duration {
			time.Sleep(2 * backlogCheckInterval)
			for index := range 20 {
				require.NoError(t, host.db.Set([]byte{byte(index)}, make([]byte, 5<<10), pebble.NoSync))
			}
			startTime := time.Now()
			require.NoError(t, flush())
			return time.Since(startTime)
		}
		pacedDuration := measureFlush(host.flushDatabasePaced)
		awaitedDuration := measureFlush(host.flushDatabase)
		require.InEpsilon(t, (1+maxPauseFactor)*awaitedDuration, pacedDuration, 0.1)
	})
}

func TestPausesShrinkWithBacklog(t *testing.T) {
	for _, test := range []struct {
		memTableCount  int64
		sublevelCount  int32
		debtBytes      uint64
		expectedFactor int64
	}{
		{2, 0, 0, 4}, {2, 8, 1 << 30, 4}, {2, 12, 0, 2}, {2, 0, 8 << 30, 2},
		{3, 0, 0, 0}, {1, 40, 0, 0}, {1, 0, 1 << 40, 0},
	} {
		metrics := &pebble.Metrics{}
		metrics.MemTable.Count = test.memTableCount
		metrics.Levels[0].Sublevels = test.sublevelCount
		metrics.Compact.EstimatedDebt = test.debtBytes
		require.Equal(t, test.expectedFactor, computePauseFactor(metrics), "%+v", test)
	}
}

func TestOnlyMassDeletionCausesEarlyCompaction(t *testing.T) {
	const rowCount = 4000
	for tombstoneCount, shouldCompact := range map[uint64]bool{rowCount / 2: false, rowCount: true} {
		synctest.Test(t, func(t *testing.T) {
			host, err := Open(Options{FS: vfs.NewMem(), Directory: "raft"})
			require.NoError(t, err)
			defer host.Close()
			for index := range uint64(rowCount) {
				key := binary.BigEndian.AppendUint64(nil, index)
				if index < tombstoneCount {
					require.NoError(t, host.db.Delete(key, pebble.NoSync))
				} else {
					require.NoError(t, host.db.Set(key, key, pebble.NoSync))
				}
			}
			require.NoError(t, host.flushDatabase())
			time.Sleep(time.Minute)
			require.Equal(t, shouldCompact, host.db.Metrics().Compact.Count > 0, "%d tombstones", tombstoneCount)
		})
	}
}
