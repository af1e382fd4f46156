package auditlog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// measureFlush appends a record for key, and returns the duration of a flush of a guarded database.
func (f *fixture) measureFlush(key string) time.Duration {
	db, err := pebble.Open("db", &pebble.Options{FS: f.log.GuardFlushes(vfs.NewMem()), DisableWAL: true})
	require.NoError(f, err)
	defer func() { require.NoError(f, db.Close()) }()
	f.log.AppendRecord(Deletes, &Record{Key: key})
	require.NoError(f, db.Set([]byte(key), nil, pebble.NoSync))
	startTime := time.Now()
	require.NoError(f, db.Flush())
	return time.Since(startTime)
}

func TestFlushSyncsQueuedRecordsWithoutPause(t *testing.T) {
	runWithLog(t, func(f *fixture) {
		f.log.AppendRecord(Deletes, &Record{Key: "first"})
		synctest.Wait()
		require.Zero(f, f.measureFlush("second"))
		f.fs = f.fs.CrashClone()
		require.Equal(f, []string{"first", "second"}, f.readKeys(Deletes))
	})
}

func TestBlockedLogDelaysOnlyOneFlush(t *testing.T) {
	runWithLog(t, func(f *fixture) {
		resume := make(chan struct{})
		defer close(resume)
		f.fs.SetFaultHook(func(filesystem.Operation, string) error {
			<-resume
			return nil
		})
		require.Equal(f, blockedTimeout, f.measureFlush("first"))
		require.Zero(f, f.measureFlush("second"))
	})
}
