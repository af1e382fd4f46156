package protocol

import "bytes"

// Object layouts, the values of Settings.object_layout. See docs/internals/formats/stripe.md.
const (
	// ObjectLayout1 stores each stripe's bytes in plaintext. Clients of v0.4.0 read no other layout.
	ObjectLayout1 uint32 = 1
	// ObjectLayout2 stores encrypted spans in packs.
	ObjectLayout2 uint32 = 2
	// ObjectLayout3 also gives new buckets sibling groups; see HashKey. Clients of v0.5.0 cannot use those buckets.
	ObjectLayout3 uint32 = 3
	// LatestObjectLayout is the default of a new cluster.
	LatestObjectLayout = ObjectLayout3
)

// ComputeMaxObjectLayout returns the latest layout that a cluster or a node at revision supports.
func ComputeMaxObjectLayout(revision uint32) uint32 {
	switch {
	case revision >= Revision5:
		return ObjectLayout3
	case revision == Revision4:
		return ObjectLayout2
	}
	return ObjectLayout1
}

// GetObjectLayoutRelease returns the first release that supports layout, which is above ObjectLayout1.
func GetObjectLayoutRelease(layout uint32) string {
	if layout == ObjectLayout2 {
		return "v0.5.0"
	}
	return "v0.6.0"
}

// Sizes of an encrypted span, in bytes.
const (
	// ChunkBytes is the plaintext size of each chunk but the last.
	ChunkBytes    = 64 << 10
	ChunkTagBytes = 16
	SpanKeyBytes  = 32
)

const (
	// MaxPackSpans bounds the spans of one pack.
	MaxPackSpans = 1024
	// MaxStripeHeaderBytes is the room that a new pack of ObjectLayout2 leaves in a full stripe.
	MaxStripeHeaderBytes = 48 << 10
	// maxStripeBytes bounds a new stripe when k is above 8.
	maxStripeBytes = 32 << 20
)

// GetEffectiveObjectLayout returns the layout of new objects. The field is 0 in the map of an upgraded cluster.
func (s *Settings) GetEffectiveObjectLayout() uint32 {
	return min(max(s.GetObjectLayout(), ObjectLayout1), ComputeMaxObjectLayout(s.GetRevision()))
}

// CheckObjectLayoutRevision fails if the cluster's revision does not allow layout.
func (s *Settings) CheckObjectLayoutRevision(layout uint32) error {
	// Validate refuses a layout above the latest one.
	if min(layout, LatestObjectLayout) > ComputeMaxObjectLayout(s.Revision) {
		return Errorf(Code_INVALID_ARGUMENT,
			"object_layout %d needs a later revision than the cluster's, which is %d; upgrade every node to %s first",
			layout, s.Revision, GetObjectLayoutRelease(layout))
	}
	return nil
}

// CheckEncryption refuses a new plaintext stripe in ObjectLayout2. Its writer can encrypt it with a later map.
func (s *Settings) CheckEncryption(isPlaintext bool) error {
	if isPlaintext && (s.GetEffectiveObjectLayout() >= ObjectLayout2) {
		return Errorf(Code_ATTEMPT_EXPIRED, "the stripe is not encrypted, but object_layout is %d; "+
			"repeat the write, with a client of v0.5.0 or later", ObjectLayout2)
	}
	return nil
}

// CheckPackEncoding refuses a pack of sizeBytes that was cut for more data fragments, or that lacks the encryption.
func (s *Settings) CheckPackEncoding(sizeBytes int, isPlaintext bool) error {
	if sizeBytes > int(s.DataFragmentCount)*MaxFragmentBytes {
		return Errorf(Code_ATTEMPT_EXPIRED, "a stripe of %d bytes does not fit in %d data fragments",
			sizeBytes, s.DataFragmentCount)
	}
	return s.CheckEncryption(isPlaintext)
}

// ComputeMaxPackBytes returns the largest number of stored bytes in a new pack.
func (s *Settings) ComputeMaxPackBytes() int {
	stripeBytes := min(int(s.DataFragmentCount)*MaxFragmentBytes, maxStripeBytes)
	if s.GetEffectiveObjectLayout() == ObjectLayout1 {
		return stripeBytes
	}
	return stripeBytes - MaxStripeHeaderBytes
}

// ComputeMaxSpanBytes returns the plaintext size of a span that fills a new pack with whole chunks.
func (s *Settings) ComputeMaxSpanBytes() int {
	return s.ComputeMaxPackBytes() / ChunkBytes * ChunkBytes
}

// ComputeEncryptedSize returns the bytes that an encrypted span of plaintextSize bytes takes in its pack.
func ComputeEncryptedSize(plaintextSize int) int {
	return plaintextSize + (max(plaintextSize, 1)-1)/ChunkBytes*ChunkTagBytes
}

// NewPlaintextSpan returns the span that a stripe of ObjectLayout1 stands for.
func NewPlaintextSpan(attemptID []byte, size uint32) *Span {
	return &Span{PackId: attemptID, Size: size}
}

// ResolveStagedSpan returns the span of a Commit or AttachAttempt with a stripe and span, which may be nil, as a row
// holds it.
func ResolveStagedSpan(stripe *Stripe, span *Span) *Span {
	if span == nil {
		return NewPlaintextSpan(stripe.AttemptId, stripe.Size)
	}
	return &Span{
		PackId: stripe.AttemptId, PackOffset: span.PackOffset, Size: span.Size, Key: span.Key, LastTag: span.LastTag,
	}
}

// IsEncrypted reports whether s, which may be nil, is stored as chunks. A provisional reply has its tag, but no key.
func (s *Span) IsEncrypted() bool { return len(s.GetLastTag()) > 0 }

// ComputeStoredSize returns the bytes that the span takes in its pack.
func (s *Span) ComputeStoredSize() int {
	if !s.IsEncrypted() {
		return int(s.Size)
	}
	return ComputeEncryptedSize(int(s.Size))
}

// CountSpans returns the number of spans with which the stripe was staged.
func (s *Stripe) CountSpans() int { return max(int(s.SpanCount), 1) }

// ValidateNewPack checks that spans are encrypted and, in order, cover the valid stripe exactly.
func ValidateNewPack(stripe *Stripe, spans []*Span) error {
	if (len(spans) == 0) || (len(spans) > MaxPackSpans) {
		return Errorf(Code_INVALID_ARGUMENT, "pack has %d spans, expected 1 to %d", len(spans), MaxPackSpans)
	}
	endOffset := 0
	for index, span := range spans {
		if (len(span.GetKey()) != SpanKeyBytes) || (len(span.LastTag) != ChunkTagBytes) {
			return Errorf(Code_INVALID_ARGUMENT, "span %d has a key of %d bytes and a tag of %d, expected %d and %d",
				index, len(span.GetKey()), len(span.GetLastTag()), SpanKeyBytes, ChunkTagBytes)
		}
		if (span.Size == 0) || (int(span.PackOffset) != endOffset) {
			return Errorf(Code_INVALID_ARGUMENT,
				"span %d has size %d at pack_offset %d, expected a positive size at pack_offset %d",
				index, span.Size, span.PackOffset, endOffset)
		}
		endOffset += span.ComputeStoredSize()
	}
	if endOffset != int(stripe.Size) {
		return Errorf(Code_INVALID_ARGUMENT, "spans take %d bytes in a stripe of size %d", endOffset, stripe.Size)
	}
	return nil
}

// GetEndOffset returns the offset in the object that follows the span.
func (l *LocatedSpan) GetEndOffset() uint64 {
	return l.GetObjectOffset() + uint64(l.GetSpan().GetSize())
}

// Validate checks that the span lies within a valid stripe.
func (l *LocatedSpan) Validate() error {
	if l.Stripe == nil {
		return Errorf(Code_CORRUPT, "no stripe holds the span at offset %d", l.ObjectOffset)
	}
	err := l.Stripe.Validate()
	if err != nil {
		return err
	}
	if (l.Span.GetSize() == 0) || (l.ObjectOffset > MaxObjectBytes) ||
		(int(l.StripeOffset)+l.Span.ComputeStoredSize() > int(l.Stripe.Size)) {
		return Errorf(Code_INVALID_ARGUMENT,
			"span has size %d at object_offset %d, and stripe_offset %d in a stripe of size %d",
			l.Span.GetSize(), l.ObjectOffset, l.StripeOffset, l.Stripe.Size)
	}
	return nil
}

// isPlaintextStripe reports whether the stripe alone, with the span's offset, describes the span.
func (l *LocatedSpan) isPlaintextStripe() bool {
	return !l.Span.IsEncrypted() && (l.Stripe != nil) && bytes.Equal(l.Span.GetPackId(), l.Stripe.AttemptId)
}

// EncodeLocations returns the stripes and the spans field of a reply, of which at most one is set. It prefers
// stripes, the only form that v0.4.0 reads. It sets the offsets of the stripes that it returns.
func EncodeLocations(spans []*LocatedSpan) ([]*Stripe, []*LocatedSpan) {
	var stripes []*Stripe
	for _, located := range spans {
		if !located.isPlaintextStripe() {
			return nil, spans
		}
		located.Stripe.Offset = located.ObjectOffset
		stripes = append(stripes, located.Stripe)
	}
	return stripes, nil
}

// CheckAcceptsSpans returns the error for a client without accepts_spans whose reply would have spans. To a client of
// v0.4.0, its code means neither that the object is absent or damaged, nor that a retry could succeed.
func CheckAcceptsSpans(acceptsSpans bool, reply Locations) error {
	if acceptsSpans || (len(reply.GetSpans()) == 0) {
		return nil
	}
	return Errorf(Code_INVALID_ARGUMENT,
		"the object is stored in object layout 2, which this client cannot read; upgrade the client to v0.5.0 or later")
}

// Locations is a reply with the fields of EncodeLocations.
type Locations interface {
	GetStripes() []*Stripe
	GetSpans() []*LocatedSpan
}

// DecodeLocations is the inverse of EncodeLocations. Nothing else reads the two fields.
func DecodeLocations(reply Locations) []*LocatedSpan {
	spans := reply.GetSpans()
	if len(spans) > 0 {
		return spans
	}
	for _, stripe := range reply.GetStripes() {
		span := NewPlaintextSpan(stripe.AttemptId, stripe.Size)
		spans = append(spans, &LocatedSpan{Span: span, ObjectOffset: stripe.Offset, Stripe: stripe})
	}
	return spans
}
