package control

import (
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxRecentBucketChanges bounds the sum of Bucket.RecentChanges over the map, which every process holds.
const maxRecentBucketChanges = 1024

// recordBucketChange remembers a request's change ID, unless that is 0. bucket belongs to the draft.
func (d *draft) recordBucketChange(bucket *protocol.Bucket, changeID, knownEpoch uint64) {
	if changeID == 0 {
		return
	}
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

// beginRequestedDeletion is beginDeletion for a request. A retry has the known epoch of its first try,
// so it gets the result of that one, and leaves a bucket that was created again.
func (d *draft) beginRequestedDeletion(
	request *protocol.DeleteBucketRequest,
) (generation, knownEpoch uint64, err error) {
	bucket := findBucket(d.Buckets, request.BucketId)
	first := bucket.FindChange(request.ChangeId)
	knownEpoch = d.limitKnownEpoch(request.KnownEpoch)
	if first != nil {
		knownEpoch = first.KnownEpoch
	}
	generation, err = d.beginDeletion(request.BucketId, knownEpoch)
	if (err == nil) && (first == nil) && !bucket.IsDeleted {
		d.recordBucketChange(bucket, request.ChangeId, knownEpoch)
	}
	return generation, knownEpoch, err
}
