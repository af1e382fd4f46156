package control

import (
	"bytes"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const maxRequestIDBytes = 32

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
	case latest == nil:
	case latest.IsDeleted && latest.IsWriteOnce:
		return protocol.Errorf(protocol.Code_BUCKET_EXISTS, "bucket name %q belonged to a write-once bucket and cannot be used again", request.Name)
	case !latest.IsDeleted || request.KnownEpoch > 0 && latest.Epoch > request.KnownEpoch:
		return protocol.Errorf(protocol.Code_BUCKET_EXISTS, "bucket %q already exists", request.Name)
	}
	bucket := &protocol.Bucket{
		Id: uint32(len(d.Buckets) + 1), Name: request.Name, IsWriteOnce: request.IsWriteOnce, CreatedUnixMs: nowUnixMs, RequestId: request.RequestId,
	}
	if err := d.checkAccessCapacity("buckets", len(d.Buckets)+1, MaxBucketCount, bucket.SizeVT()); err != nil {
		return err
	}
	d.Buckets = append(d.Buckets, bucket)
	return nil
}

func isDeletionInProgress(bucket *protocol.Bucket) bool {
	return bucket.IsSealing || bucket.IsUnsealing
}

// beginDeletion starts sealing a bucket, unless a deletion is in progress or ended after request.KnownEpoch.
// It returns the bucket's seal generation.
func (d *draft) beginDeletion(request *protocol.DeleteBucketRequest) (uint64, error) {
	bucket := getRecord(d.Buckets, request.BucketId)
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
	switch bucket := getRecord(d.Buckets, bucketID); {
	case bucket.SealGeneration != generation:
	case bucket.IsUnsealing:
		bucket.IsUnsealing = false
	case bucket.IsSealing && isRefused:
		bucket.IsSealing, bucket.IsUnsealing = false, true
		bucket.SealGeneration++
	case bucket.IsSealing:
		bucket.IsSealing, bucket.IsDeleted = false, true
	}
}
