package control

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Every process holds the map, so it cannot keep every bucket tombstone. A pruned tombstone moves
// to a row that only the control group stores, from which its name gets its ID back.

func makeRowKey(kind byte, id []byte) []byte {
	return slices.Concat(multiraft.KeyPrefix(protocol.ControlGroupID), []byte{kind}, id)
}

// archivePrunedBuckets moves the rows of the buckets that previous has and next lacks. Revision0 only deletes them.
func archivePrunedBuckets(batch *pebble.Batch, previous, next *clustermap.View) (err error) {
	for _, bucket := range previous.Buckets() {
		if !bucket.IsDeleted || (next.Bucket(bucket.Id) != nil) {
			continue
		}
		mapKey := makeRowKey(rowBucket, binary.BigEndian.AppendUint32(nil, uint32(bucket.Id)))
		err = errors.Join(err, batch.Delete(mapKey, nil))
		if next.Settings().Revision >= protocol.Revision1 {
			value, encodeErr := encodeMap(&protocol.ClusterMap{Buckets: []*protocol.Bucket{bucket}})
			err = errors.Join(err, encodeErr, batch.Set(makeRowKey(rowPrunedBucket, []byte(bucket.Name)), value, nil))
		}
	}
	return err
}

// readRow returns an empty map if there is no row with key.
func readRow(rows pebble.Reader, key []byte) (*protocol.ClusterMap, error) {
	row := new(protocol.ClusterMap)
	value, closer, err := rows.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return row, nil
	}
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	return row, mergeEncodedMap(row, value)
}

// readPrunedBucket returns the last pruned tombstone with the given name, or nil.
func readPrunedBucket(rows pebble.Reader, name string) (*protocol.Bucket, error) {
	row, err := readRow(rows, makeRowKey(rowPrunedBucket, []byte(name)))
	if err != nil {
		return nil, fmt.Errorf("read the pruned tombstone of bucket %q: %w", name, err)
	}
	return findLatestBucket(row.Buckets, name), nil
}

// WriteRecoveredRows makes view the state of a control replica that applies no entry meanwhile. Of the replica's rows,
// which may be absent or old, only those outside the map remain. The caller must flush db.
func WriteRecoveredRows(db *pebble.DB, view *clustermap.View) error {
	copiedMap, err := readRows(db)
	if err != nil {
		return err
	}
	batch := db.NewIndexedBatch()
	defer batch.Close()
	// A retry must not take an overwritten change for applied. The bucket's record has the ID of a committed one.
	unverifiedEpoch := view.Group(protocol.ControlGroupID).GetRecovery().GetUnverifiedDeltaEpoch()
	err = errors.Join(
		deleteChangeRows(batch, unverifiedEpoch, unverifiedEpoch),
		archivePrunedBuckets(batch, clustermap.New(copiedMap), view),
		batch.DeleteRange(multiraft.KeyPrefix(protocol.ControlGroupID), makeRowKey(rowPrunedBucket, nil), nil),
		writeRows(batch, view.Delta(0)),
	)
	if err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}
