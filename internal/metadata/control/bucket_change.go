package control

import (
	"cmp"
	"encoding/binary"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxRecentBucketChanges bounds the sum of Bucket.RecentChanges over the map, which every process holds.
// From Revision5, the rows of bucket_change_rows.go also have the evicted ones.
const maxRecentBucketChanges = 1024

// recordBucketChange remembers a request's change ID, unless that is 0. bucket belongs to the draft.
func (d *draft) recordBucketChange(bucket *protocol.Bucket, changeID, knownEpoch uint64) {
	if changeID == 0 {
		return
	}
	d.recordChangeRow(bucket, changeID, knownEpoch)
	bucket.RecentChanges = append(bucket.RecentChanges, &protocol.BucketChange{Id: changeID, KnownEpoch: knownEpoch})
	changeCount := 0
	oldest := bucket
	for _, other := range d.Buckets {
		changes := other.RecentChanges
		changeCount += len(changes)
		if (len(changes) > 0) && (changes[0].KnownEpoch < oldest.RecentChanges[0].KnownEpoch) {
			oldest = other
		}
	}
	if changeCount > maxRecentBucketChanges {
		oldest.RecentChanges = oldest.RecentChanges[1:]
	}
}

// recordChangeRow adds a row for a request's change ID to the draft's log entry, unless changeID is 0.
func (d *draft) recordChangeRow(bucket *protocol.Bucket, changeID, knownEpoch uint64) {
	if (changeID == 0) || (d.Settings.Revision < protocol.Revision5) {
		return
	}
	d.changeRecords = append(d.changeRecords, &protocol.BucketChangeRecord{
		BucketName: bucket.Name, BucketId: bucket.Id,
		Change: &protocol.BucketChange{Id: changeID, KnownEpoch: knownEpoch},
	})
}

// findBucketChange returns the record of an earlier request with changeID for the bucket name, or nil.
func (d *draft) findBucketChange(name string, changeID uint64) (*protocol.BucketChangeRecord, error) {
	if changeID == 0 {
		return nil, nil
	}
	for _, bucket := range d.Buckets {
		if (bucket.Name == name) && (bucket.FindChange(changeID) != nil) {
			change := bucket.FindChange(changeID)
			return &protocol.BucketChangeRecord{Change: change, BucketName: name, BucketId: bucket.Id}, nil
		}
	}
	for _, record := range d.changeRecords {
		if (record.BucketName == name) && (record.Change.Id == changeID) {
			return record, nil
		}
	}
	return readChangeRow(d.rows, name, changeID)
}

// getCreationChangeID returns the change ID that is the request ID of a creation, or 0 for another request ID.
func getCreationChangeID(request *protocol.CreateBucketRequest) uint64 {
	if len(request.RequestId) != changeIDBytes {
		return 0
	}
	return binary.BigEndian.Uint64(request.RequestId)
}

// requestedDeletion identifies the deletion whose result answers a request.
type requestedDeletion struct {
	bucketID               protocol.BucketID
	generation, knownEpoch uint64
}

// beginRequestedDeletion is beginDeletion for a request. A retry has the bucket ID and the known epoch of its first
// try, so it gets the result of that one, and leaves a bucket that was created again.
func (d *draft) beginRequestedDeletion(request *protocol.DeleteBucketRequest) (deletion requestedDeletion, err error) {
	bucket := findBucket(d.Buckets, request.BucketId)
	first, err := d.findBucketChange(cmp.Or(bucket.GetName(), request.BucketName), request.ChangeId)
	if err != nil {
		return deletion, err
	}
	if (first == nil) && (request.BucketName != "") {
		return deletion, protocol.Errorf(protocol.Code_BUCKET_NOT_FOUND, "bucket %q does not exist", request.BucketName)
	}
	deletion = requestedDeletion{bucketID: request.BucketId, knownEpoch: d.limitKnownEpoch(request.KnownEpoch)}
	if first != nil {
		deletion = requestedDeletion{bucketID: first.BucketId, knownEpoch: first.Change.KnownEpoch}
	}
	isPruned := (first != nil) && (d.PrunedEpoch > 0) && (findBucket(d.Buckets, first.BucketId) == nil)
	if isPruned {
		return deletion, nil
	}
	deletion.generation, err = d.beginDeletion(deletion.bucketID, deletion.knownEpoch)
	if (err == nil) && (first == nil) && !bucket.IsDeleted {
		d.recordBucketChange(bucket, request.ChangeId, deletion.knownEpoch)
	}
	return deletion, err
}
