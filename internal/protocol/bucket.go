package protocol

import (
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

const recoveredBucketPrefix = "recovered-"

// FormatRecoveredBucketName returns the name that a recovery gives a bucket whose creation the map has lost.
func FormatRecoveredBucketName(bucketID BucketID) string {
	return recoveredBucketPrefix + strconv.FormatUint(uint64(bucketID), 10)
}

// ComputeNameHash is 0 if b is nil, or if a recovery has replaced its unknown name. Shards store it, so it is fixed.
func (b *Bucket) ComputeNameHash() uint64 {
	if (b == nil) || (strings.HasPrefix(b.Name, recoveredBucketPrefix) && (b.Name == FormatRecoveredBucketName(b.Id))) {
		return 0
	}
	return xxh3.HashString(b.Name) | 1
}

// GetLastDeletionEpoch returns the epoch at which the bucket's name was last deleted, or 0. b may be nil.
func (b *Bucket) GetLastDeletionEpoch() uint64 {
	if b.GetIsDeleted() && (b.DeletionEpoch == 0) {
		// v0.1.0 wrote the tombstone.
		return b.Epoch
	}
	return b.GetDeletionEpoch()
}

// NewStamp returns the value of Command.bucket_stamp. b may be nil.
func (b *Bucket) NewStamp() *BucketStamp {
	if b == nil {
		return nil
	}
	stamp := &BucketStamp{NameHash: b.ComputeNameHash()}
	if b.SealGeneration == 0 {
		return stamp
	}
	stamp.Epoch = b.Epoch
	stamp.SealGeneration = b.SealGeneration
	stamp.DeletionEpoch = b.GetLastDeletionEpoch()
	if b.IsDeleted {
		// A shard takes a later epoch for a re-creation, but pruning and recovery also change a tombstone's epoch.
		stamp.Epoch = stamp.DeletionEpoch
	}
	return stamp
}
