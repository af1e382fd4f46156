package protocol

import "context"

type bucketChangeIDKey struct{}

// WithBucketChangeID makes every creation, update or deletion of a bucket with this ID a retry of the first one.
func WithBucketChangeID(ctx context.Context, changeID uint64) context.Context {
	return context.WithValue(ctx, bucketChangeIDKey{}, changeID)
}

// GetBucketChangeID returns the argument of WithBucketChangeID, or 0.
func GetBucketChangeID(ctx context.Context) uint64 {
	changeID, _ := ctx.Value(bucketChangeIDKey{}).(uint64)
	return changeID
}

// FindChange returns the recent change with changeID, or nil. b may be nil.
func (b *Bucket) FindChange(changeID uint64) *BucketChange {
	for _, change := range b.GetRecentChanges() {
		if change.Id == changeID {
			return change
		}
	}
	return nil
}
