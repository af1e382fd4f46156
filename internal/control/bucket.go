package control

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	maxRequestIDBytes = 32
	// maxPrunableBuckets is the number of tombstones at which a new bucket drops the older half.
	maxPrunableBuckets = 4096
)

func (d *draft) findBucket(id uint32) *protocol.Bucket {
	index, isFound := slices.BinarySearchFunc(d.Buckets, id, func(bucket *protocol.Bucket, id uint32) int { return cmp.Compare(bucket.Id, id) })
	if !isFound {
		return nil
	}
	return d.Buckets[index]
}

// getNextBucketID never repeats an ID, because tombstones are dropped only when a bucket with a higher ID is added.
func getNextBucketID(buckets []*protocol.Bucket) uint32 {
	if len(buckets) == 0 {
		return 1
	}
	return buckets[len(buckets)-1].Id + 1
}

// addBucket appends bucket, and drops old tombstones if there are many.
func (d *draft) addBucket(bucket *protocol.Bucket) error {
	var deletionEpochs []uint64
	for _, existing := range d.Buckets {
		if clustermap.IsPrunable(existing) {
			deletionEpochs = append(deletionEpochs, existing.Epoch)
		}
	}
	buckets, prunedEpoch := d.Buckets, d.PrunedEpoch
	if len(deletionEpochs) >= maxPrunableBuckets {
		slices.Sort(deletionEpochs)
		d.PrunedEpoch = min(deletionEpochs[len(deletionEpochs)-maxPrunableBuckets/2-1], d.base.Epoch)
		d.Buckets = clustermap.PruneBuckets(d.Buckets, d.PrunedEpoch)
	}
	if err := d.checkAccessCapacity("buckets", len(d.Buckets)+1, MaxBucketCount, bucket.SizeVT()); err != nil {
		d.Buckets, d.PrunedEpoch = buckets, prunedEpoch
		return err
	}
	d.Buckets = append(d.Buckets, bucket)
	return nil
}

func (d *draft) createBucket(request *protocol.CreateBucketRequest, nowUnixMs int64) error {
	if err := protocol.ValidateBucketName(request.Name); err != nil {
		return err
	}
	if len(request.RequestId) == 0 || len(request.RequestId) > maxRequestIDBytes {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "request_id has %d bytes, expected 1 to %d", len(request.RequestId), maxRequestIDBytes)
	}
	var latest *protocol.Bucket
	for _, bucket := range d.Buckets {
		if bucket.Name != request.Name {
			continue
		}
		if bytes.Equal(bucket.RequestId, request.RequestId) {
			return nil
		}
		latest = bucket
	}
	switch {
	case request.KnownEpoch > 0 && request.KnownEpoch < d.PrunedEpoch:
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "the request has known_epoch %d, but duplicates are recognized only from epoch %d on", request.KnownEpoch, d.PrunedEpoch)
	case latest == nil:
	case latest.IsDeleted && latest.IsWriteOnce:
		return protocol.Errorf(protocol.Code_BUCKET_EXISTS, "bucket name %q belonged to a write-once bucket and cannot be used again", request.Name)
	case !latest.IsDeleted || request.KnownEpoch > 0 && latest.Epoch > request.KnownEpoch:
		return protocol.Errorf(protocol.Code_BUCKET_EXISTS, "bucket %q already exists", request.Name)
	}
	return d.addBucket(&protocol.Bucket{
		Id: getNextBucketID(d.Buckets), Name: request.Name, IsWriteOnce: request.IsWriteOnce, CreatedUnixMs: nowUnixMs, RequestId: request.RequestId,
	})
}

func isDeletionInProgress(bucket *protocol.Bucket) bool {
	return bucket.IsSealing || bucket.IsUnsealing
}

// beginDeletion starts sealing a bucket, unless a deletion is in progress or ended after request.KnownEpoch.
// It returns the bucket's seal generation.
func (d *draft) beginDeletion(request *protocol.DeleteBucketRequest) (uint64, error) {
	bucket := d.findBucket(request.BucketId)
	if bucket == nil {
		return 0, protocol.Errorf(protocol.Code_BUCKET_NOT_FOUND, "bucket ID %d does not exist", request.BucketId)
	}
	wasRefused := request.KnownEpoch > 0 && bucket.SealGeneration > 0 && bucket.Epoch > request.KnownEpoch
	if !bucket.IsDeleted && !isDeletionInProgress(bucket) && !wasRefused {
		bucket.IsSealing = true
		bucket.SealGeneration++
	}
	return bucket.SealGeneration, nil
}

// advanceDeletion records that every shard has applied the seal or unseal of a generation, or that one
// refused the seal. It ignores the result of an earlier generation.
func (d *draft) advanceDeletion(bucketID uint32, generation uint64, isRefused bool) {
	switch bucket := d.findBucket(bucketID); {
	case bucket == nil || bucket.SealGeneration != generation:
	case bucket.IsUnsealing:
		bucket.IsUnsealing = false
	case bucket.IsSealing && isRefused:
		bucket.IsSealing, bucket.IsUnsealing = false, true
		bucket.SealGeneration++
	case bucket.IsSealing:
		// The epoch is set at once, so that addBucket does not drop a tombstone of the same draft.
		bucket.IsSealing, bucket.IsDeleted, bucket.Epoch = false, true, d.Epoch
	}
}
