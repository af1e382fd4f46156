package protocol

// indexesPerTerm derives a generation's first Raft term from its first index, so both exceed all earlier ones.
const indexesPerTerm = 1 << 20

// HasUnconfirmedRecovery reports whether the group, which may be nil, awaits the operator's confirmation of a recovery.
func (g *Group) HasUnconfirmedRecovery() bool {
	return g.GetRecovery() != nil && !g.Recovery.IsConfirmed
}

// GetFirstTerm returns the Raft term of the entry at first_index. r may be nil.
func (r *Recovery) GetFirstTerm() uint64 { return r.GetFirstIndex() / indexesPerTerm }

// FormatName returns BUCKET/KEY, with the ID of a retained version.
func (v *UnreadableVersion) FormatName() string {
	name := v.Bucket + "/" + v.Key
	if v.RetainedVersionId != 0 {
		name += " (retained version ID " + FormatVersionID(v.RetainedVersionId) + ")"
	}
	return name
}

// CheckCallerRevision refuses the recover of an earlier release, whose quorums need not include the witness group.
// That command changes nothing while a node refuses GET_CACHED_MAP, or a metadata server GET_REPLICAS.
func (r *SurveyRequest) CheckCallerRevision(nodeName string) error {
	if r.Revision < Revision4 {
		return Errorf(Code_PRECONDITION_FAILED,
			"node %q is newer than this command: keep it running, and run recover of v0.5.0 or later", nodeName)
	}
	return nil
}
