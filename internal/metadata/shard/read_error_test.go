package shard

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// faultyReplica has a database with one row in each block and no block cache, and can fail one read of a file.
type faultyReplica struct {
	*replica
	// remainingReadCount reaches 0 at the read that fails.
	remainingReadCount atomic.Int64
}

func newFaultyReplica(t *testing.T) *faultyReplica {
	r := &faultyReplica{replica: newIdleReplica(t)}
	injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpFileReadAt) && (r.remainingReadCount.Add(-1) == 0) {
			return syscall.EIO
		}
		return nil
	})
	options := &pebble.Options{
		FS: errorfs.Wrap(vfs.NewMem(), injector), FormatMajorVersion: pebble.FormatValueSeparation, DisableWAL: true,
		CacheSize: 1, DisableTableStats: true, DisableAutomaticCompactions: true,
		Logger: silentLogger{pebble.DefaultLogger},
	}
	options.Levels[0].BlockSize = 1
	options.Levels[0].IndexBlockSize = 1 << 20
	db, err := pebble.Open("", options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	r.db = db
	r.reload()
	r.applyTick(0)
	return r
}

// requireReadErrorsAreReturned fails each read of query in turn. query must return that error or its complete result.
func (r *faultyReplica) requireReadErrorsAreReturned(expected []string, query func() ([]string, error)) {
	require.NoError(r.t, r.db.Flush())
	for failingIndex := int64(1); ; failingIndex++ {
		r.remainingReadCount.Store(failingIndex)
		actual, err := query()
		hasFailed := r.remainingReadCount.Swap(0) <= 0
		if hasFailed && (err != nil) {
			require.ErrorIs(r.t, err, syscall.EIO)
			continue
		}
		require.NoError(r.t, err)
		require.Equal(r.t, expected, actual, "failingIndex %d", failingIndex)
		if !hasFailed {
			require.Greater(r.t, failingIndex, int64(len(expected)))
			return
		}
	}
}

func TestVersionListingKeepsReadErrorAcrossSeeks(t *testing.T) {
	r := newFaultyReplica(t)
	keys := []string{"a", "b", "c", "d"}
	for _, key := range keys {
		r.putObject(key)
	}
	r.requireReadErrorsAreReturned(keys, func() (listed []string, err error) {
		iterator, err := r.shard.NewVersionIterator(r.db, &protocol.ListObjectsRequest{BucketId: testBucketID})
		if err != nil {
			return nil, err
		}
		for _, key := range keys {
			if iterator.SeekGE([]byte(key)) {
				listed = append(listed, string(iterator.Key()))
			}
		}
		return listed, iterator.Close()
	})
}

func TestDiskScanKeepsReadErrorAcrossSeeks(t *testing.T) {
	r := newFaultyReplica(t)
	var expected []string
	for index := range 4 {
		r.nowUnixMs++
		stripe, _ := r.putObject(fmt.Sprint(index))
		expected = append(expected, string(stripe.AttemptId))
	}
	r.indexAttempts(r.nowUnixMs + 1)
	diskIDs := r.lookUpRange("0", 0, wholeObject).Stripes[0].DiskIds
	r.requireReadErrorsAreReturned(expected, func() (attemptIDs []string, err error) {
		records, _, err := r.shard.ScanDiskStripes(r.db, diskIDs, nil, 1000)
		for _, record := range records {
			attemptIDs = append(attemptIDs, string(record.Stripe.AttemptId))
		}
		return attemptIDs, err
	})
}

// A table keeps the replaced value of a row, which only a snapshot sees, in a block of its own.
func TestSnapshotReadReturnsErrorOfReplacedValue(t *testing.T) {
	r := newFaultyReplica(t)
	_, version := r.putObject("key")
	snapshot := r.db.NewSnapshot()
	defer func() { require.NoError(t, snapshot.Close()) }()
	r.putObject("key")
	r.requireReadErrorsAreReturned([]string{fmt.Sprint(version)}, func() ([]string, error) {
		source := reader{keyspace: r.shard.keyPrefix, source: snapshot}
		return runQueryOn(r.shard, source, func(rows *reader) ([]string, error) {
			return []string{fmt.Sprint(rows.getVersion(testBucketID, "key").GetObject().GetVersion())}, nil
		})
	})
}
