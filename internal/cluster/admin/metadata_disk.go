package admin

import "github.com/curlew-genomics/cpstore/internal/protocol"

// MetadataDisk describes the file system of a metadata server.
type MetadataDisk struct {
	CapacityBytes uint64 `json:"capacity_bytes"`
	// FreeBytes excludes the reserve. A shard refuses puts unless it is positive for a majority of its replicas.
	FreeBytes uint64 `json:"free_bytes"`
}

func newMetadataDisk(space *protocol.MetadataSpace) *MetadataDisk {
	if space.GetCapacityBytes() == 0 {
		return nil
	}
	return &MetadataDisk{CapacityBytes: space.CapacityBytes, FreeBytes: space.AvailableBytes}
}

// IsFull reports whether only the reserve is left. d may be nil.
func (d *MetadataDisk) IsFull() bool { return (d != nil) && (d.FreeBytes == 0) }

// ComputeMaxMetadataUsedRatio returns the used share of the fullest metadata disk. The reserve counts as used.
func (s *Status) ComputeMaxMetadataUsedRatio() (ratio float64) {
	for _, node := range s.Nodes {
		if node.MetadataDisk != nil {
			ratio = max(ratio, ComputeUsedRatio(node.MetadataDisk.CapacityBytes, node.MetadataDisk.FreeBytes))
		}
	}
	return ratio
}
