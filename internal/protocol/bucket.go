package protocol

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
	if b.GetSealGeneration() == 0 {
		return nil
	}
	stamp := &BucketStamp{Epoch: b.Epoch, SealGeneration: b.SealGeneration, DeletionEpoch: b.GetLastDeletionEpoch()}
	if b.IsDeleted {
		// A shard takes a later epoch for a re-creation, but pruning and recovery also change a tombstone's epoch.
		stamp.Epoch = stamp.DeletionEpoch
	}
	return stamp
}
