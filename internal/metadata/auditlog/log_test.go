package auditlog

import (
	"encoding/json"
	"io"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const testStreamBytes = 1 << 20

type fixture struct {
	*testing.T
	fs  *filesystem.Memory
	log *Log
	// allowsIncompleteLines lets readKeys skip the end of a file whose write has failed.
	allowsIncompleteLines bool
}

func runWithLog(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, fs: filesystem.NewMemory()}
		f.openLog()
		defer func() { f.log.Close() }()
		test(f)
	})
}

func (f *fixture) openLog() {
	var err error
	f.log, err = Open(Options{
		FS: f.fs, Directory: "/audit", MaxStreamBytes: testStreamBytes,
		Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(f, err)
}

func (f *fixture) writeKeys(stream Stream, keys ...string) {
	for _, key := range keys {
		f.log.AppendRecord(stream, &Record{Key: key})
	}
	time.Sleep(2 * syncInterval)
}

func (f *fixture) listPaths(stream Stream) (paths []string) {
	names, err := f.fs.List("/audit")
	require.NoError(f, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasPrefix(name, string(stream)) {
			paths = append(paths, "/audit/"+name)
		}
	}
	return paths
}

func (f *fixture) readKeys(stream Stream) (keys []string) {
	for _, path := range f.listPaths(stream) {
		file, err := f.fs.Open(path)
		require.NoError(f, err)
		contents, err := io.ReadAll(file)
		require.NoError(f, err)
		require.NoError(f, file.Close())
		for encoded := range strings.Lines(string(contents)) {
			if !strings.HasSuffix(encoded, "\n") && f.allowsIncompleteLines {
				continue
			}
			var record Record
			require.NoError(f, json.Unmarshal([]byte(encoded), &record))
			keys = append(keys, record.Key)
		}
	}
	return keys
}

func (f *fixture) getDroppedCount() float64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(f.log.writers[Deletes].droppedCount)
	return testutil.ReadMetric(f, registry, "cpstore_audit_log_dropped_records_total")
}

func TestRecordsSurviveRestartAndPowerLoss(t *testing.T) {
	runWithLog(t, func(f *fixture) {
		expected := []string{"a\n\"}{\x00é", "queued", "restarted"}
		f.writeKeys(Deletes, expected[0])
		f.log.AppendRecord(Deletes, &Record{Key: expected[1]})
		f.log.Close()
		f.openLog()
		f.writeKeys(Deletes, expected[2])
		f.fs = f.fs.CrashClone()
		require.Equal(f, expected, f.readKeys(Deletes))
	})
}

func TestEachStreamKeepsItsNewestRecordsWithinItsLimit(t *testing.T) {
	runWithLog(t, func(f *fixture) {
		f.writeKeys(Deletes, "deleted")
		f.writeKeys(Overwrites, "oldest")
		f.writeKeys(Overwrites, slices.Repeat([]string{strings.Repeat("k", 1000)}, 3000)...)
		f.writeKeys(Overwrites, "newest")
		keys := f.readKeys(Overwrites)
		require.NotEqual(f, "oldest", keys[0])
		require.Equal(f, "newest", keys[len(keys)-1])
		var totalBytes int64
		for _, path := range f.listPaths(Overwrites) {
			info, err := f.fs.Stat(path)
			require.NoError(f, err)
			totalBytes += info.Size()
		}
		require.InDelta(f, 0.85*testStreamBytes, totalBytes, 0.15*testStreamBytes)
		require.Equal(f, []string{"deleted"}, f.readKeys(Deletes))
		require.Zero(f, f.getDroppedCount())
	})
}

func TestBurstOfRecordsEndsThePauseBetweenBatches(t *testing.T) {
	runWithLog(t, func(f *fixture) {
		key := strings.Repeat("k", 1000)
		for range 8 {
			for range maxQueuedBytes / 4 / len(key) {
				f.log.AppendRecord(Deletes, &Record{Key: key})
			}
			time.Sleep(syncInterval / 10)
		}
		require.Zero(f, f.getDroppedCount())
	})
}

func TestContinuesAfterExternalRotation(t *testing.T) {
	runWithLog(t, func(f *fixture) {
		f.writeKeys(Deletes, "first")
		require.NoError(f, f.fs.Rename(f.listPaths(Deletes)[0], "/shipped"))
		f.writeKeys(Deletes, "second")
		require.Equal(f, []string{"second"}, f.readKeys(Deletes))
		require.NoError(f, f.fs.RemoveAll("/audit"))
		f.writeKeys(Deletes, "third")
		require.Equal(f, []string{"third"}, f.readKeys(Deletes))
	})
}

func TestContinuesAfterItsFileIsReplacedWithACopy(t *testing.T) {
	runWithLog(t, func(f *fixture) {
		f.writeKeys(Deletes, "first")
		path := f.listPaths(Deletes)[0]
		require.NoError(f, vfs.Copy(f.fs, path, "/copy"))
		require.NoError(f, f.fs.Rename("/copy", path))
		f.writeKeys(Deletes, "second")
		require.Equal(f, []string{"first", "second"}, f.readKeys(Deletes))
	})
}

func TestFailedWritesAreCountedAndEvictNothing(t *testing.T) {
	runWithLog(t, func(f *fixture) {
		f.writeKeys(Deletes, "before")
		f.fs.SetFaultHook(func(operation filesystem.Operation, _ string) error {
			if operation == filesystem.OperationWrite {
				return syscall.ENOSPC
			}
			return nil
		})
		const failureCount = testStreamBytes / minFileBytes
		for range failureCount {
			f.writeKeys(Deletes, "dropped")
		}
		f.fs.SetFaultHook(func(filesystem.Operation, string) error { return nil })
		f.writeKeys(Deletes, "after")
		require.Equal(f, []string{"before", "after"}, f.readKeys(Deletes))
		require.EqualValues(f, failureCount, f.getDroppedCount())
	})
}

func TestBlockedDiskBlocksNeitherAppendNorClose(t *testing.T) {
	runWithLog(t, func(f *fixture) {
		unblocked := make(chan struct{})
		defer close(unblocked)
		f.fs.SetFaultHook(func(filesystem.Operation, string) error {
			<-unblocked
			return syscall.EIO
		})
		f.writeKeys(Deletes, "blocked")
		const keyBytes = 1024 - recordBytes
		f.writeKeys(Deletes, slices.Repeat([]string{strings.Repeat("k", keyBytes)}, maxQueuedBytes/1024+5)...)
		require.EqualValues(f, 5, f.getDroppedCount())
		f.log.Close()
	})
}

// BenchmarkRecord measures a record from its allocation to its fsync, in batches of 1,000.
func BenchmarkRecord(b *testing.B) {
	writer := &streamWriter{
		files: fileSeries{fs: vfs.Default, directory: b.TempDir(), stream: Overwrites, maxBytes: 64 << 20},
	}
	defer writer.files.closeFile()
	for index := uint64(1); b.Loop(); index++ {
		writer.enqueueRecord(&Record{
			LogIndex: index, Action: "overwrite", AccessKey: "CPH5L52ODWXL3XDE3565", AccessKeyName: "pipeline",
			ClientAddress: "192.0.2.1", Bucket: "runs", BucketID: 1, Key: "seq-17/run-0042/lane-1/reads.fastq.gz",
			Version: index, PreviousVersion: index - 1, WriteID: [16]byte{1},
		})
		if index%1000 == 0 {
			require.NoError(b, writer.writeRecords(writer.takeRecords()))
		}
	}
}
