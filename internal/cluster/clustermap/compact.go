package clustermap

import (
	"crypto/sha256"
	"math/bits"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// spacePrecisionBits is the number of significant bits in a compact disk's space. The rest would not compress.
const spacePrecisionBits = 7

// GetCompactDelta is Delta with what a client needs to route requests and to place fragments. It has no access keys.
// A view of such maps returns them unchanged.
func (v *View) GetCompactDelta(afterEpoch uint64) *protocol.ClusterMap {
	delta := v.Delta(afterEpoch)
	delta.Keys = nil
	for index, node := range delta.Nodes {
		delta.Nodes[index] = node.CloneVT()
		delta.Nodes[index].StartId, delta.Nodes[index].OutageMs, delta.Nodes[index].MountPoint = 0, 0, ""
		delta.Nodes[index].Epoch = 0
	}
	if (delta.BaseEpoch != 0) && v.hasReplacedDisks {
		// A disk can come to need its path without a change of its own.
		for _, disk := range v.Disks() {
			if (disk.Epoch <= delta.BaseEpoch) && v.needsPath(disk) {
				delta.Disks = append(delta.Disks, disk)
			}
		}
	}
	for index, disk := range delta.Disks {
		delta.Disks[index] = v.compactDisk(disk)
	}
	return delta
}

// needsPath reports whether IsProvisional depends on the path of disk.
func (v *View) needsPath(disk *protocol.Disk) bool {
	return isReplacedButListed(disk) || v.IsProvisional(disk.Id)
}

func (v *View) compactDisk(disk *protocol.Disk) *protocol.Disk {
	isCompact := (disk.Epoch == 0) && (disk.StoreId == 0) && (disk.Path == "")
	if isCompact {
		return disk
	}
	compact := disk.CloneVT()
	compact.Epoch, compact.StoreId, compact.StoredBytes, compact.MountPoint = 0, 0, 0, ""
	compact.OpenCount, compact.OpenedUnixMs, compact.OutageMs = 0, 0, 0
	compact.CapacityBytes = roundSpace(disk.CapacityBytes)
	compact.FreeBytes = roundSpace(disk.FreeBytes)
	if !v.needsPath(disk) {
		compact.Path = ""
	}
	return compact
}

func roundSpace(byteCount uint64) uint64 {
	droppedBitCount := max(bits.Len64(byteCount)-spacePrecisionBits, 0)
	return byteCount >> droppedBitCount << droppedBitCount
}

// CompactDigest is the SHA-256 of the complete compact map without its buckets, which all access keys share.
type CompactDigest [sha256.Size]byte

// ComputeCompactDigest has the same result for a view and for a view of its compact map.
func (v *View) ComputeCompactDigest() CompactDigest {
	compact := v.GetCompactDelta(0)
	compact.Buckets = nil
	encoded, _ := compact.MarshalVT() // A ClusterMap always encodes.
	return sha256.Sum256(encoded)
}

// ComputeChecksum returns ClusterMap.checksum for a client that sees buckets, in the order of their IDs.
func (d CompactDigest) ComputeChecksum(buckets []*protocol.Bucket) []byte {
	encoded, _ := (&protocol.ClusterMap{Buckets: buckets}).MarshalVT()
	checksum := sha256.Sum256(append(encoded, d[:]...))
	return checksum[:]
}
