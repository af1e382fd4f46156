package protocol

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"github.com/curlew-genomics/cpstore/internal/base/rangeset"
)

// An encoded header is stripeHeaderMagic, the bucket ID and the key hash of the stripe's attempt, the length of the
// StripeHeader message, and that message. The three integers have 4 bytes each, big-endian.
const (
	stripeHeaderMagic      = "cpstore-rewrite\x01"
	stripeHeaderPrefixSize = len(stripeHeaderMagic) + 8
)

func makeStripeHeaderPrefix(id AttemptID) []byte {
	prefix := binary.BigEndian.AppendUint32([]byte(stripeHeaderMagic), uint32(id.BucketID()))
	return binary.BigEndian.AppendUint32(prefix, id.KeyHash())
}

// HasStripeHeader reports whether data, the start of the fragment with the given ID, claims to be of a rewrite.
// An adoption trusts such a fragment, so no client may store one.
func HasStripeHeader(id FragmentID, data []byte) bool {
	return bytes.HasPrefix(data, []byte(stripeHeaderMagic)) &&
		bytes.HasPrefix(data, makeStripeHeaderPrefix(id.AttemptID()))
}

// Encode requires a valid header.
func (h *StripeHeader) Encode() []byte {
	message, _ := h.MarshalVT() // It has no error case.
	encoded := binary.BigEndian.AppendUint32(makeStripeHeaderPrefix(AttemptID(h.AttemptId)), uint32(len(message)))
	return append(encoded, message...)
}

// ParseStripeHeader returns the valid header with which data, the start of the fragment with the given ID, begins.
// It returns nil if there is none.
func ParseStripeHeader(id FragmentID, data []byte) *StripeHeader {
	if !HasStripeHeader(id, data) || (len(data) < stripeHeaderPrefixSize+4) {
		return nil
	}
	messageSize := int(binary.BigEndian.Uint32(data[stripeHeaderPrefixSize:]))
	message := data[stripeHeaderPrefixSize+4:]
	if messageSize > len(message) {
		return nil
	}
	header := &StripeHeader{}
	err := header.UnmarshalVT(message[:messageSize])
	if (err != nil) || (header.Validate() != nil) {
		return nil
	}
	return header
}

// ComputeEncodedSize returns the length of the result of Encode.
func (h *StripeHeader) ComputeEncodedSize() int { return stripeHeaderPrefixSize + 4 + h.SizeVT() }

// NewStripe returns the descriptor of the header's stripe, with zero disk IDs and checksums.
func (h *StripeHeader) NewStripe() *Stripe {
	fragmentCount := h.DataFragmentCount + h.ParityFragmentCount
	return &Stripe{
		AttemptId: h.AttemptId, Size: rangeset.Set(h.Ranges).CountBytes(), DataFragmentCount: h.DataFragmentCount,
		HeaderSize: uint32(h.ComputeEncodedSize()),
		DiskIds:    make([]DiskID, fragmentCount), Checksums: make([]uint64, fragmentCount),
	}
}

// Validate checks the header's structure, and that its stripe is within the limits.
func (h *StripeHeader) Validate() error {
	err := cmp.Or(ValidateSuccessor(h.GetPackId(), h.GetAttemptId()), validateRanges(h.GetRanges()))
	if err != nil {
		return err
	}
	fragmentCount := uint64(h.DataFragmentCount) + uint64(h.ParityFragmentCount)
	if (h.DataFragmentCount == 0) || (fragmentCount > MaxStripeFragments) || (len(h.PayloadSha256) != sha256.Size) {
		return Errorf(Code_INVALID_ARGUMENT, "header has the coding %d+%d and a payload_sha256 of %d bytes",
			h.DataFragmentCount, h.ParityFragmentCount, len(h.PayloadSha256))
	}
	fragmentSize := h.NewStripe().FragmentSize()
	if (h.ComputeEncodedSize() > MaxStripeHeaderBytes) || (fragmentSize > MaxRewrittenFragmentBytes) {
		return Errorf(Code_INVALID_ARGUMENT, "header has %d bytes in fragments of %d, the limits are %d and %d",
			h.ComputeEncodedSize(), fragmentSize, MaxStripeHeaderBytes, MaxRewrittenFragmentBytes)
	}
	return nil
}

// ChooseDataFragmentCount returns k, at most maxCount, for a stripe of size bytes.
func (s *Settings) ChooseDataFragmentCount(size int, maxCount uint32) uint32 {
	// minCodedBytes is the size from which a stripe is never plainly replicated.
	const minCodedBytes = 64 << 10
	minCount := 1
	if size >= minCodedBytes {
		minCount = 2
	}
	return uint32(min(max(size/int(s.MinFragmentBytes), minCount), int(maxCount)))
}

// ValidateSuccessor checks that attemptID is another attempt with the bucket and the key hash of packID.
func ValidateSuccessor(packID, attemptID []byte) error {
	original, packErr := ParseAttemptID(packID)
	id, attemptErr := ParseAttemptID(attemptID)
	err := cmp.Or(packErr, attemptErr)
	if err != nil {
		return err
	}
	if (id == original) || (id.BucketID() != original.BucketID()) || (id.KeyHash() != original.KeyHash()) {
		return Errorf(Code_INVALID_ARGUMENT, "attempt %s is not a new attempt for the key of attempt %s", id, original)
	}
	return nil
}

func validateRanges(ranges rangeset.Set) error {
	err := ranges.Validate()
	if err != nil {
		return Errorf(Code_INVALID_ARGUMENT, "%v", err)
	}
	if len(ranges) == 0 {
		return Errorf(Code_INVALID_ARGUMENT, "ranges is empty, expected at least one byte")
	}
	return nil
}

// ValidateRanges checks that the stripe is valid, and has the size of ranges.
func (s *Stripe) ValidateRanges(ranges rangeset.Set) error {
	err := cmp.Or(s.Validate(), validateRanges(ranges))
	if err != nil {
		return err
	}
	if ranges.CountBytes() != s.Size {
		return Errorf(Code_INVALID_ARGUMENT, "ranges has %d bytes in a stripe of size %d", ranges.CountBytes(), s.Size)
	}
	return nil
}

// Validate checks the source's structure, and that it holds the non-empty ranges.
func (s *RewriteSource) Validate(ranges rangeset.Set) error {
	err := cmp.Or(s.GetStripe().ValidateRanges(s.GetRanges()), validateRanges(ranges))
	if err != nil {
		return err
	}
	missingRanges := ranges.Subtract(s.Ranges)
	switch {
	case len(missingRanges) == 0:
		return nil
	case (s.Supplement != nil) && (s.Supplement.Supplement == nil):
		return s.Supplement.Validate(missingRanges)
	default:
		return Errorf(Code_INVALID_ARGUMENT, "the source lacks %d bytes of ranges", missingRanges.CountBytes())
	}
}
