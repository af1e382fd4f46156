package control

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Each request with a change ID has a row outside the map, and an entry in a queue that is ordered by epoch.

const (
	changeIDBytes = 8
	epochBytes    = 8
	// maxExpiredChangesPerEntry exceeds the number of rows that a log entry can add.
	maxExpiredChangesPerEntry = 2 * maxBatchLength
)

func encodeChangeID(name string, changeID uint64) []byte {
	return append(binary.BigEndian.AppendUint64(nil, changeID), name...)
}

func makeChangeExpiryKey(epoch uint64, rowID []byte) []byte {
	return makeRowKey(rowChangeExpiry, slices.Concat(binary.BigEndian.AppendUint64(nil, epoch), rowID))
}

// readChangeRow returns nil if there is no such row.
func readChangeRow(rows pebble.Reader, name string, changeID uint64) (*protocol.BucketChangeRecord, error) {
	row, err := readRow(rows, makeRowKey(rowBucketChange, encodeChangeID(name, changeID)))
	if err != nil {
		return nil, fmt.Errorf("read change %016x of bucket %q: %w", changeID, name, err)
	}
	if len(row.BucketChanges) == 0 {
		return nil, nil
	}
	return row.BucketChanges[0], nil
}

// writeChangeRows applies the fields bucket_changes and expired_change_epoch of a log entry.
func writeChangeRows(batch *pebble.Batch, delta *protocol.ClusterMap) error {
	err := deleteChangeRows(batch, 0, delta.ExpiredChangeEpoch)
	for _, record := range delta.BucketChanges {
		rowID := encodeChangeID(record.BucketName, record.Change.GetId())
		value, encodeErr := encodeMap(&protocol.ClusterMap{BucketChanges: []*protocol.BucketChangeRecord{record}})
		err = errors.Join(err, encodeErr, batch.Set(makeRowKey(rowBucketChange, rowID), value, nil),
			batch.Set(makeChangeExpiryKey(delta.Epoch, rowID), []byte{formatVersion}, nil))
	}
	return err
}

// deleteChangeRows deletes up to maxExpiredChangesPerEntry rows of the epochs from firstEpoch to lastEpoch.
func deleteChangeRows(batch *pebble.Batch, firstEpoch, lastEpoch uint64) (err error) {
	if lastEpoch == 0 {
		return nil
	}
	prefix := makeRowKey(rowChangeExpiry, nil)
	iterator, err := batch.NewIter(&pebble.IterOptions{
		LowerBound: makeChangeExpiryKey(firstEpoch, nil), UpperBound: makeChangeExpiryKey(lastEpoch+1, nil),
	})
	if err != nil {
		return err
	}
	deletedCount := 0
	for iterator.First(); iterator.Valid() && (deletedCount < maxExpiredChangesPerEntry); iterator.Next() {
		rowID := iterator.Key()[len(prefix)+epochBytes:]
		err = errors.Join(err, batch.Delete(makeRowKey(rowBucketChange, rowID), nil), batch.Delete(iterator.Key(), nil))
		deletedCount++
	}
	return errors.Join(err, iterator.Close())
}

// changeExpiry ages epochs on the monotonic clock, so that no wrong wall clock expires a change ID.
// A new process starts again from the zero value, which only delays the expiry.
type changeExpiry struct {
	// observedEpoch was committed before observationTime.
	observedEpoch   uint64
	observationTime time.Time
	expiredEpoch    uint64
}

// updateExpiredEpoch returns 0, or an epoch that was committed at least retention ago.
func (e *changeExpiry) updateExpiredEpoch(committedEpoch uint64, retention time.Duration) uint64 {
	if e.observationTime.IsZero() || (time.Since(e.observationTime) >= retention) {
		*e = changeExpiry{observedEpoch: committedEpoch, observationTime: time.Now(), expiredEpoch: e.observedEpoch}
	}
	return e.expiredEpoch
}
