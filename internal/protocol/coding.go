package protocol

import "cmp"

// NewCodingBounds returns the bounds of one coding.
func NewCodingBounds(dataCount, parityCount uint32) *CodingBounds {
	return &CodingBounds{MinParityCount: parityCount, MaxDataCount: dataCount, MaxFragmentCount: dataCount + parityCount}
}

// MergeBounds widens b to include other, which may be nil.
func (b *CodingBounds) MergeBounds(other *CodingBounds) {
	if other.GetMinParityCount() == 0 {
		return
	}
	b.MinParityCount = min(cmp.Or(b.MinParityCount, other.MinParityCount), other.MinParityCount)
	b.MaxDataCount = max(b.MaxDataCount, other.MaxDataCount)
	b.MaxFragmentCount = max(b.MaxFragmentCount, other.MaxFragmentCount)
}

// ComputeStoredBounds returns the bounds of the present coding, and of the stripes that earlier ones have left.
func (s *Settings) ComputeStoredBounds() *CodingBounds {
	bounds := NewCodingBounds(s.GetDataFragmentCount(), s.GetParityFragmentCount())
	bounds.MergeBounds(s.GetStoredCodings().GetBounds())
	return bounds
}

// GetMinStoredParityCount returns the number of fragments that every stored stripe can lose.
func (s *Settings) GetMinStoredParityCount() uint32 {
	return cmp.Or(s.GetStoredCodings().GetBounds().GetMinParityCount(), s.GetParityFragmentCount())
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
