package multiraft

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

const (
	levelTestGroupCount = 24
	levelTestRowBytes   = 400
)

func openHostWithMemTable(t *testing.T, memTableBytes int64) *Host {
	sizes := GetSmallSizes()
	sizes.MemTableBytes = memTableBytes
	host, err := Open(Options{FS: filesystem.NewMemory(), Directory: "raft", Sizes: sizes})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, host.Close()) })
	return host
}

// makeAppendedKey spreads consecutive indexes over the groups, each of which has them in order.
func makeAppendedKey(index int) []byte {
	return binary.BigEndian.AppendUint32([]byte{0, 0, 0, byte(index % levelTestGroupCount), 1}, uint32(index))
}

// appendRandomRows lets the compactions finish after every few rows, as on a server that is not saturated.
func appendRandomRows(t *testing.T, host *Host, rowCount int) {
	random := rand.NewChaCha8([32]byte{})
	value := make([]byte, levelTestRowBytes)
	for index := range rowCount {
		_, _ = random.Read(value)
		require.NoError(t, host.db.Set(makeAppendedKey(index), value, pebble.NoSync))
		if index%100 == 0 {
			synctest.Wait()
		}
	}
}

func TestCompactionsRewriteAppendedRowsFewTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount, maxWriteAmplification = 60_000, 4
		host := openHostWithMemTable(t, 256<<10)
		appendRandomRows(t, host, rowCount)
		var writtenBytes uint64
		for _, level := range host.db.Metrics().Levels {
			writtenBytes += level.TableBytesFlushed + level.TableBytesCompacted
		}
		require.Less(t, float64(writtenBytes)/(rowCount*levelTestRowBytes), float64(maxWriteAmplification))
	})
}

// buildTable returns a table of level with the rows of one group. Its reader has only Pebble's own filter policy.
func buildTable(t *testing.T, host *Host, level, rowCount int, metrics *sstable.FilterMetricsTracker) *sstable.Reader {
	table := &objstorage.MemObj{}
	writer := sstable.NewWriter(table, host.databaseOptions.MakeWriterOptions(level, host.db.TableFormat()))
	for index := range rowCount {
		require.NoError(t, writer.Set(makeAppendedKey(index*levelTestGroupCount), make([]byte, 100)))
	}
	require.NoError(t, writer.Close())
	options, policy := host.databaseOptions.MakeReaderOptions(), bloom.FilterPolicy(filterBitsPerKey)
	options.Filters = map[string]pebble.FilterPolicy{policy.Name(): policy}
	options.FilterMetricsTracker = metrics
	reader, err := sstable.NewMemReader(table.Data(), options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, reader.Close()) })
	return reader
}

// setStoreBytes replaces the measured size until the host's next measurement. It must run in a synctest bubble.
func setStoreBytes(host *Host, cacheMultiple uint64) {
	synctest.Wait()
	host.space.Store(&Space{StoreBytes: cacheMultiple * uint64(host.options.Sizes.BlockCacheBytes)})
}

func TestPointReadOfLowerLevelsOfLargeStoreLoadsFewBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount, maxLoadedBytes = 100_000, 16 << 10
		host := openHostWithMemTable(t, DefaultMemTableBytes)
		setStoreBytes(host, maxFilteredCacheMultiple+1)
		lastLevel := len(host.databaseOptions.Levels) - 1
		for level := lastLevel - 1; level <= lastLevel; level++ {
			layout, err := buildTable(t, host, level, rowCount, nil).Layout()
			require.NoError(t, err)
			loadedBytes := layout.TopIndex.Length + layout.Index[0].Length + layout.Data[0].Length
			for _, filter := range layout.Filter {
				loadedBytes += filter.Length
			}
			require.Less(t, loadedBytes, uint64(maxLoadedBytes), "level %d", level)
		}
	})
}

func TestOptionalFilterMatchesEveryRowAndExcludesAbsentKeysInSmallStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount = 10_000
		host := openHostWithMemTable(t, DefaultMemTableBytes)
		for _, cacheMultiple := range []uint64{maxFilteredCacheMultiple, maxFilteredCacheMultiple + 1} {
			setStoreBytes(host, cacheMultiple)
			var metrics sstable.FilterMetricsTracker
			reader := buildTable(t, host, len(host.databaseOptions.Levels)-2, rowCount, &metrics)
			iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
			require.NoError(t, err)
			for index := range rowCount {
				key := makeAppendedKey(index * levelTestGroupCount)
				row := iterator.SeekPrefixGE(key, key, 0)
				require.NotNil(t, row, "row %d", index)
				require.Equal(t, key, row.K.UserKey)
				absentKey := slices.Concat(key, []byte{0})
				iterator.SeekPrefixGE(absentKey, absentKey, 0)
			}
			require.NoError(t, iterator.Close())
			counts := metrics.Load()
			require.EqualValues(t, 2*rowCount, counts.Hits+counts.Misses, "filter probes")
			require.Equal(t, cacheMultiple <= maxFilteredCacheMultiple, counts.Hits > rowCount*9/10, "%+v", counts)
		}
	})
}
