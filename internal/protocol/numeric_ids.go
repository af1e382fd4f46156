package protocol

// A protobuf field has one of these types if its name ends in, for example, disk_id or disk_ids; see ./typeids.
type (
	// BucketID identifies a bucket. A bucket that is deleted and created again gets a new one.
	BucketID uint32
	// DiskID identifies a disk of a storage server.
	DiskID uint32
	// NodeID identifies a server of any role.
	NodeID uint32
	// GroupID identifies a Raft group: a shard, or ControlGroupID.
	GroupID uint32
	// ShardID is a GroupID below shard_count.
	ShardID = GroupID
)
