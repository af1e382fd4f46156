package protocol

// IsInMaintenance reports whether an operator has suspended the rebuilding of the node's data. n may be nil.
func (n *Node) IsInMaintenance() bool { return n.GetMaintenanceEndUnixMs() != 0 }

// IsFull reports whether only the reserve is left. s may be nil.
func (s *MetadataSpace) IsFull() bool { return (s.GetCapacityBytes() > 0) && (s.AvailableBytes == 0) }
