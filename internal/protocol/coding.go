package protocol

import "cmp"

// ComputeMinRewrittenDataCount returns the lowest k with which a rewrite holds size bytes.
func ComputeMinRewrittenDataCount(size uint32) uint32 {
	const maxShareBytes = MaxRewrittenFragmentBytes - MaxStripeHeaderBytes
	return (size + maxShareBytes - 1) / maxShareBytes
}

// ComputeSufficientDataCount returns a k with which a rewrite holds every stripe within b.
func (b *CodingBounds) ComputeSufficientDataCount() uint32 {
	return cmp.Or(b.SufficientDataCount, b.MaxDataCount)
}

// SetSufficientDataCount records that a rewrite with dataCount, which is positive, holds every stripe within b.
func (b *CodingBounds) SetSufficientDataCount(dataCount uint32) {
	b.SufficientDataCount = 0
	if dataCount < b.MaxDataCount {
		b.SufficientDataCount = dataCount
	}
}

// ComputeMaxRecodedDataCount bounds the k of any stripe within b after its re-coding to dataCount.
func (b *CodingBounds) ComputeMaxRecodedDataCount(dataCount uint32) uint32 {
	return max(dataCount, min(b.ComputeSufficientDataCount(), ComputeMinRewrittenDataCount(maxStripeBytes)))
}

// ResolveCoding returns the coding that a policy selects. It never has fewer parity fragments than the cluster's, which
// may have risen since the policy's update. p may be nil.
func (p *RecodePolicy) ResolveCoding(settings *Settings) (dataCount, parityCount uint32) {
	if p.GetDataFragmentCount() == 0 {
		return settings.DataFragmentCount, settings.ParityFragmentCount
	}
	return p.DataFragmentCount, max(p.ParityFragmentCount, settings.ParityFragmentCount)
}

// NewCodingBounds returns the bounds of one coding.
func NewCodingBounds(dataCount, parityCount uint32) *CodingBounds {
	return &CodingBounds{
		MinParityCount: parityCount, MaxDataCount: dataCount, MaxFragmentCount: dataCount + parityCount,
	}
}

// MergeBounds widens b to include other, which may be nil.
func (b *CodingBounds) MergeBounds(other *CodingBounds) {
	if other.GetMinParityCount() == 0 {
		return
	}
	sufficientCount := max(b.ComputeSufficientDataCount(), other.ComputeSufficientDataCount())
	b.MinParityCount = min(cmp.Or(b.MinParityCount, other.MinParityCount), other.MinParityCount)
	b.MaxDataCount = max(b.MaxDataCount, other.MaxDataCount)
	b.MaxFragmentCount = max(b.MaxFragmentCount, other.MaxFragmentCount)
	b.SetSufficientDataCount(sufficientCount)
}

// ComputeStoredBounds returns the bounds of the present coding, and of the stripes that earlier ones have left.
func (s *Settings) ComputeStoredBounds() *CodingBounds {
	bounds := NewCodingBounds(s.GetDataFragmentCount(), s.GetParityFragmentCount())
	bounds.MergeBounds(s.GetStoredCodings().GetBounds())
	return bounds
}

// GetMinStoredParityCount returns the lowest parity count of the stored codings that the map records.
func (s *Settings) GetMinStoredParityCount() uint32 {
	return cmp.Or(s.GetStoredCodings().GetBounds().GetMinParityCount(), s.GetParityFragmentCount())
}

// HasUnknownCodings reports whether stripes may be outside Bounds. A v0.5.0 leader's count leaves MayOmitCodings set.
func (c *StoredCodings) HasUnknownCodings() bool { return c.GetMayOmitCodings() && !c.GetIsCounted() }

// GetGuaranteedParityCount returns the number of fragments that every stored stripe is known to be able to lose.
func (s *Settings) GetGuaranteedParityCount() uint32 {
	if s.GetStoredCodings().HasUnknownCodings() {
		return 1 // No valid coding has fewer.
	}
	return s.GetMinStoredParityCount()
}

// GetMinAcceptedParityCount returns the fewest parity fragments that a new stripe may have.
func (s *Settings) GetMinAcceptedParityCount() uint32 {
	if s.StoredCodings.GetFenceEpoch() == 0 {
		return s.GetMinStoredParityCount()
	}
	return s.ParityFragmentCount
}

// MayHaveEarlierCodings reports whether a stripe may exceed the bounds of the present coding.
func (s *Settings) MayHaveEarlierCodings() bool {
	stored := s.GetStoredCodings()
	if stored == nil {
		return false
	}
	return !stored.IsCounted || !stored.Bounds.EqualVT(NewCodingBounds(s.DataFragmentCount, s.ParityFragmentCount))
}

// HasReplicaCount reports whether a group has replica_count caught-up voters, no other replica and no joint
// configuration. report may be nil.
func (s *Settings) HasReplicaCount(group *Group, report *GroupReport) bool {
	count := int(s.ReplicaCount)
	return (len(group.Replicas) == count) && (len(report.GetReplicaIds()) == count) &&
		(len(report.GetHealthyVoterIds()) == count) && (len(report.GetOutgoingVoterIds()) == 0)
}

// CheckParityCount refuses a new stripe with too few parity fragments. Its writer can stage it again with a later map.
func (s *Settings) CheckParityCount(stripe *Stripe) error {
	parityCount := len(stripe.DiskIds) - int(stripe.DataFragmentCount)
	if parityCount >= int(s.GetMinAcceptedParityCount()) {
		return nil
	}
	code := Code_ATTEMPT_EXPIRED
	if s.StoredCodings == nil {
		code = Code_INVALID_ARGUMENT
	}
	return Errorf(code, "stripe has %d parity fragments, expected %d", parityCount, s.ParityFragmentCount)
}
