package protocol

import (
	"cmp"
	"slices"
)

// maxRecoveryPredecessors bounds Recovery.predecessors to about 500 bytes.
const maxRecoveryPredecessors = 16

// indexesPerTerm derives a generation's first Raft term from its first index, so both exceed all earlier ones.
const indexesPerTerm = 1 << 20

// HasUnconfirmedRecovery reports whether the group, which may be nil, awaits the operator's confirmation of a recovery.
func (g *Group) HasUnconfirmedRecovery() bool {
	return g.GetRecovery() != nil && !g.Recovery.IsConfirmed
}

// GetFirstTerm returns the Raft term of the entry at first_index. r may be nil.
func (r *Recovery) GetFirstTerm() uint64 { return r.GetFirstIndex() / indexesPerTerm }

// ListPredecessors returns the predecessors of the recovery that follows r, which may be nil.
// A full list first drops a recovery that nothing descends from, as each interrupted run leaves one. Otherwise it
// merges the two oldest into one without a source, so that every earlier copy counts as omitted.
func (r *Recovery) ListPredecessors() []*Recovery {
	if r == nil {
		return nil
	}
	latest := &Recovery{
		FirstIndex: r.FirstIndex, IsConfirmed: r.IsConfirmed, SurveyedIndex: r.SurveyedIndex,
		SourceTerm: r.SourceTerm, SourceIndex: r.SourceIndex, FirstOverwrittenIndex: r.FirstOverwrittenIndex,
	}
	predecessors := append([]*Recovery{latest}, r.Predecessors...)
	if len(predecessors) <= maxRecoveryPredecessors {
		return predecessors
	}
	ancestors := slices.Concat(r.ListLineage(false), r.ListLineage(true))
	for index, predecessor := range slices.Backward(r.Predecessors) {
		if !slices.Contains(ancestors, predecessor) {
			return slices.Delete(predecessors, index+1, index+2)
		}
	}
	kept, dropped := predecessors[maxRecoveryPredecessors-1], predecessors[maxRecoveryPredecessors]
	merged := &Recovery{FirstIndex: kept.FirstIndex, IsConfirmed: kept.IsConfirmed || dropped.IsConfirmed}
	return append(predecessors[:maxRecoveryPredecessors-1], merged)
}

// ListLineage returns r, then the recovery that began the generation of its source, and so on. r may be nil.
// With startsAtConfirmed, it skips the recoveries after the latest confirmed one.
func (r *Recovery) ListLineage(startsAtConfirmed bool) (lineage []*Recovery) {
	if r == nil {
		return nil
	}
	for _, recovery := range append([]*Recovery{r}, r.Predecessors...) {
		isAncestor := recovery.IsConfirmed || !startsAtConfirmed
		if len(lineage) > 0 {
			successor := lineage[len(lineage)-1]
			isAncestor = recovery.FirstIndex <= cmp.Or(successor.SourceIndex, successor.SurveyedIndex)
		}
		if isAncestor {
			lineage = append(lineage, recovery)
		}
	}
	return lineage
}

// MayHaveLostEntry reports whether the history that continues after r, which may be nil, may lack the entry that was
// committed at index. It knows no recovery before one by v0.5.0.
func (r *Recovery) MayHaveLostEntry(index uint64) bool { return r.findOmittingRecovery(index) != nil }

// IsEntryLossUnknown reports whether MayHaveLostEntry holds only because a recovery has recorded no source position.
// After lost commits, two histories use the indexes of the surveyed logs.
func (r *Recovery) IsEntryLossUnknown(index uint64) bool {
	recovery := r.findOmittingRecovery(index)
	return (recovery != nil) && (recovery.SourceIndex == 0) && (index <= recovery.SurveyedIndex)
}

// findOmittingRecovery returns the latest recovery of the lineage whose source may lack the entry at index, or nil.
func (r *Recovery) findOmittingRecovery(index uint64) *Recovery {
	for _, recovery := range r.ListLineage(false) {
		if index >= recovery.FirstIndex {
			return nil
		}
		isOverwritten := (recovery.FirstOverwrittenIndex != 0) && (index >= recovery.FirstOverwrittenIndex)
		if isOverwritten || (index > recovery.SourceIndex) {
			return recovery
		}
	}
	return nil
}

// FormatName returns BUCKET/KEY, with the ID of a retained version.
func (v *UnreadableVersion) FormatName() string {
	name := v.Bucket + "/" + v.Key
	if v.RetainedVersionId != 0 {
		name += " (retained version ID " + FormatVersionID(v.RetainedVersionId) + ")"
	}
	return name
}

// CheckCallerRevision refuses the recover of a release that lacks the checks of the cluster's revision, or whose
// quorums need not include the witness group. settings may be nil.
// That command changes nothing while a node refuses GET_CACHED_MAP, or a metadata server GET_REPLICAS.
func (r *SurveyRequest) CheckCallerRevision(nodeName string, settings *Settings) error {
	minRevision, minRelease := Revision4, "v0.5.0"
	if settings.GetRevision() >= Revision5 {
		minRevision, minRelease = Revision5, "v0.6.0"
	}
	if r.Revision < minRevision {
		return Errorf(Code_PRECONDITION_FAILED,
			"node %q is newer than this command: keep it running, and run recover of %s or later", nodeName, minRelease)
	}
	return nil
}
