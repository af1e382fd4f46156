// Package control maintains the cluster map.
//
// The control group's leader runs each request, and a periodic planner, as a pure function on a draft of
// the map. It proposes the changed records as one delta, which the state machine applies only if the map
// is still at the draft's base epoch. Heartbeats stay in the leader's memory. Every metadata server
// distributes the map from its router's cache.
package control

// Limits of the cluster map. A removed record remains as a tombstone and still counts, until addBucket drops it.
const (
	MaxNodeCount    = 4096
	MaxDiskCount    = 20_000
	MaxDisksPerNode = 256
	MaxBucketCount  = 20_000
	MaxKeyCount     = 10_000
	MaxGrantsPerKey = 64
	// MaxMapBytes bounds the encoded map, so that it fits in one RPC message.
	MaxMapBytes = 3 << 20
	// MaxAccessBytes bounds the buckets and keys, so that they cannot take the space that a replacement disk needs.
	MaxAccessBytes = 3 << 19

	maxLabelBytes = 255
	maxPathBytes  = 1024
)
