package protocol

import (
	"encoding/hex"
	"math/bits"
	"slices"
)

// FragmentSize returns the length of each fragment. The last data fragments are zero-padded to it.
func (s *Stripe) FragmentSize() int {
	return int(s.HeaderSize) + ComputeFragmentSize(int(s.Size), int(s.DataFragmentCount))
}

// ComputeFragmentSize returns the share of stripeSize in each data fragment, which is all of one without a header.
func ComputeFragmentSize(stripeSize, dataCount int) int {
	return (stripeSize + dataCount - 1) / dataCount
}

// ComputeCostBytes returns the size of the fragment of a valid stripe, but at least the page that it occupies.
func (c *FragmentCopy) ComputeCostBytes() int { return max(c.Stripe.FragmentSize(), 4<<10) }

// FragmentID returns the ID under which a fragment of a valid stripe is stored now.
func (s *Stripe) FragmentID(fragmentIndex int) FragmentID {
	for _, replacement := range s.Replacements {
		if int(replacement.FragmentIndex) == fragmentIndex {
			return NewFragmentID(AttemptID(replacement.AttemptId), fragmentIndex)
		}
	}
	return NewFragmentID(AttemptID(s.AttemptId), fragmentIndex)
}

// Validate checks a stripe's structure. The other Stripe methods require it.
func (s *Stripe) Validate() error {
	_, err := ParseAttemptID(s.GetAttemptId())
	if err != nil {
		return err
	}
	fragmentCount := len(s.DiskIds)
	if s.DataFragmentCount == 0 || int(s.DataFragmentCount) > fragmentCount || fragmentCount > MaxStripeFragments ||
		len(s.Checksums) != fragmentCount {
		return Errorf(
			Code_INVALID_ARGUMENT, "stripe has data_fragment_count %d, %d disks and %d checksums", s.DataFragmentCount,
			fragmentCount, len(s.Checksums),
		)
	}
	maxFragmentSize := MaxFragmentBytes
	if s.HeaderSize > 0 {
		maxFragmentSize = MaxRewrittenFragmentBytes
	}
	if s.Size == 0 || s.FragmentSize() > maxFragmentSize || s.Offset > MaxObjectBytes ||
		s.HeaderSize > MaxStripeHeaderBytes {
		return Errorf(
			Code_INVALID_ARGUMENT, "stripe has size %d at offset %d with data_fragment_count %d and header_size %d",
			s.Size, s.Offset, s.DataFragmentCount, s.HeaderSize,
		)
	}
	for index, diskID := range s.DiskIds {
		if diskID == 0 || slices.Contains(s.DiskIds[:index], diskID) {
			return Errorf(Code_INVALID_ARGUMENT, "stripe has disk IDs %v, expected distinct positive values", s.DiskIds)
		}
	}
	for _, replacement := range s.Replacements {
		if int(replacement.FragmentIndex) >= fragmentCount || len(replacement.AttemptId) != AttemptIDSize {
			return Errorf(
				Code_INVALID_ARGUMENT, "stripe has an invalid replacement for fragment %d", replacement.FragmentIndex,
			)
		}
	}
	return nil
}

// IsMet evaluates c, which may be nil, against a key's current version, which is nil for an absent key.
func (c *Condition) IsMet(current *Object) bool {
	switch {
	case c == nil:
		return true
	case current == nil:
		return !c.IfExists && c.IfVersion == 0 && c.IfEtag == ""
	}
	return !c.IfAbsent &&
		(c.IfVersion == 0 || c.IfVersion == current.Version) &&
		(c.IfEtag == "" || c.IfEtag == current.ComputeETag()) &&
		(c.IfNotEtag == "" || c.IfNotEtag != current.ComputeETag())
}

// ComputeETag returns the stored ETag or, for a natively written object, one
// with a suffix that stops S3 tools from comparing it with an MD5.
func (o *Object) ComputeETag() string {
	if o.Etag != "" {
		return o.Etag
	}
	return hex.EncodeToString(o.Checksum) + "-1"
}

// FragmentSet has one bit for each fragment index of a stripe.
type FragmentSet uint32

// HasIndex reports whether the set contains fragmentIndex.
func (s FragmentSet) HasIndex(fragmentIndex int) bool { return s&(1<<fragmentIndex) != 0 }

// CountFragments returns the size of the set.
func (s FragmentSet) CountFragments() int { return bits.OnesCount32(uint32(s)) }
