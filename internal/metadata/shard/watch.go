package shard

import "github.com/curlew-genomics/cpstore/internal/protocol"

// GetFirstVersion returns a lower bound of the versions that belong to the bucket in the server's map. Every lower
// version with that bucket ID belongs to a deleted bucket. The bound holds for the entries published before the call.
func (s *Shard) GetFirstVersion(bucketID protocol.BucketID) (uint64, error) {
	return s.checkQueriedBucket(bucketID)
}
