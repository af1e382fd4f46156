package protocol

// IsInMaintenance reports whether an operator has suspended the rebuilding of the node's data. n may be nil.
func (n *Node) IsInMaintenance() bool { return n.GetMaintenanceEndUnixMs() != 0 }
