package control

import (
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Limits of the cluster map. Removed nodes and disks and revoked keys count only toward MaxMapBytes.
const (
	MaxNodeCount    = 4096
	MaxDiskCount    = 50_000
	MaxDisksPerNode = 256
	// MaxBucketCount includes the tombstones that addBucket has not dropped.
	MaxBucketCount  = 20_000
	MaxKeyCount     = 32_000
	MaxGrantsPerKey = 64
	// MaxTopologyBytes bounds the nodes, disks and groups.
	MaxTopologyBytes = 10 << 20
	// MaxNodeBytes bounds the nodes, since one plan or request can change them all.
	MaxNodeBytes = 1 << 20
	// MaxAccessBytes bounds the buckets and keys.
	MaxAccessBytes = 8 << 20
	MaxMapBytes    = clustermap.MaxBytes

	maxLabelBytes = 255
	maxPathBytes  = 1024
)

// checkTopologyCapacity checks that the map can take more nodes and disks, whose records have addedBytes.
func (d *draft) checkTopologyCapacity(addedNodeCount, addedDiskCount, addedBytes int) error {
	live := &protocol.ClusterMap{Nodes: excludeRemoved(d.Nodes), Disks: excludeRemoved(d.Disks), Groups: d.Groups}
	switch {
	case len(live.Nodes)+addedNodeCount > MaxNodeCount:
		return newLimitError(MaxNodeCount, "nodes")
	case len(live.Disks)+addedDiskCount > MaxDiskCount:
		return newLimitError(MaxDiskCount, "disks")
	case live.SizeVT()+addedBytes > MaxTopologyBytes:
		return newLimitError(MaxTopologyBytes, "bytes of nodes and disks")
	}
	return d.checkMapSize(addedBytes)
}

// checkNodeCapacity checks that the map can take listed in place of registered, which may be nil. A node whose address
// and labels do not grow always passes.
func (d *draft) checkNodeCapacity(registered, listed *protocol.Node) error {
	countTextBytes := func(node *protocol.Node) int {
		return len(node.GetName()) + len(node.GetAddress()) + len(node.GetPublicUrl()) + len(node.GetMachineOrName()) +
			len(node.GetRack()) + len(node.GetZone())
	}
	addedBytes := countTextBytes(listed) - countTextBytes(registered)
	if (addedBytes > 0) && ((&protocol.ClusterMap{Nodes: excludeRemoved(d.Nodes)}).SizeVT()+addedBytes > MaxNodeBytes) {
		return newLimitError(MaxNodeBytes, "bytes of nodes; use shorter names and labels")
	}
	return nil
}

// checkAccessCapacity checks that the map can hold its buckets and, unless it is nil, addedKey.
func (d *draft) checkAccessCapacity(addedKey *protocol.AccessKey) error {
	liveKeys := slices.DeleteFunc(slices.Clone(d.Keys), (*protocol.AccessKey).GetIsRevoked)
	if addedKey != nil {
		liveKeys = append(liveKeys, addedKey)
	}
	live := &protocol.ClusterMap{Buckets: d.Buckets, Keys: liveKeys}
	switch {
	case (addedKey == nil) && (len(live.Buckets) > MaxBucketCount):
		return newLimitError(MaxBucketCount, "buckets")
	case len(live.Keys) > MaxKeyCount:
		return newLimitError(MaxKeyCount, "access keys")
	case live.SizeVT() > MaxAccessBytes:
		return newLimitError(MaxAccessBytes, "bytes of buckets and access keys")
	}
	return d.checkMapSize(addedKey.SizeVT())
}

func (d *draft) checkMapSize(addedBytes int) error {
	if d.SizeVT()+addedBytes > MaxMapBytes {
		return newLimitError(MaxMapBytes, "bytes")
	}
	return nil
}

func newLimitError(limit int, unit string) error {
	return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
		"the cluster map has reached its limit of %d %s", limit, unit)
}

func excludeRemoved[Record interface{ GetState() protocol.State }](records []Record) []Record {
	isRemoved := func(record Record) bool { return record.GetState() == stateRemoved }
	return slices.DeleteFunc(slices.Clone(records), isRemoved)
}
