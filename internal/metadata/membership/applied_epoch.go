package membership

// GetAppliedEpoch returns the epoch of the map that the replicas follow, or 0 before Run.
func (m *Member) GetAppliedEpoch() uint64 { return m.appliedEpoch.Load() }
