package shard

// A bucket ID belongs to one name. But if every replica of the control group loses the creation of a bucket, the map
// gives its ID to another name, while intact shards keep its objects. So each shard records the name's hash.

import (
	"sync"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// conflictingNameHash stands for several hashes. It is even, which that of a name never is.
const conflictingNameHash uint64 = 2

// BucketNames holds the name hashes that the shards of one server have loaded or recorded. Its zero value is empty.
// It is safe for concurrent use.
type BucketNames struct {
	// hashes maps a protocol.BucketID to a uint64.
	hashes sync.Map
}

// addHash ignores a nameHash of 0. n may be nil.
func (n *BucketNames) addHash(bucketID protocol.BucketID, nameHash uint64) {
	if (n == nil) || (nameHash == 0) {
		return
	}
	previous, _ := n.hashes.LoadOrStore(bucketID, nameHash)
	if previous != nameHash {
		n.hashes.Store(bucketID, conflictingNameHash)
	}
}

// Clear forgets all hashes. No shard may be loaded.
func (n *BucketNames) Clear() { n.hashes.Clear() }

// CheckBucket fails if a shard has stored objects under the ID of bucket and another name.
func (n *BucketNames) CheckBucket(bucket *protocol.Bucket) error {
	storedHash, isStored := n.hashes.Load(bucket.Id)
	nameHash := bucket.ComputeNameHash()
	if !isStored || (nameHash == 0) || (storedHash == nameHash) {
		return nil
	}
	return protocol.Errorf(protocol.Code_UNAVAILABLE,
		"bucket %q has ID %d, under which a shard has another bucket whose creation the control group has lost; "+
			"see 'Commits were lost' in docs/operations/divergence.md", bucket.Name, bucket.Id)
}

// recordNameHash gives the row of the command's bucket its name hash, unless it has one.
func (t *transaction) recordNameHash(bucketID protocol.BucketID, bucket *row.Bucket) {
	if (bucket.NameHash == 0) && (bucketID == t.command.BucketId) && (t.getRevision() >= protocol.Revision5) {
		bucket.NameHash = t.command.BucketStamp.GetNameHash()
		t.bucketNames.addHash(bucketID, bucket.NameHash)
	}
}
