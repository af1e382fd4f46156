package shard

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// decodeContentSpan accepts a row of sectionStripes. It returns nil if it has recorded an error.
// The value of an unencrypted span is its attempt ID, and its size is that of its pack.
func (r *reader) decodeContentSpan(key, value []byte) *protocol.Span {
	if len(value) != protocol.AttemptIDSize {
		span := &protocol.Span{}
		if !r.decodeRow(key, value, span) {
			return nil
		}
		return span
	}
	// Such a pack has one span, so a rewrite keeps all its bytes.
	located := r.findPack(value)
	if located == nil {
		r.recordError(protocol.Errorf(protocol.Code_INTERNAL, "row %x names pack %x, which has no row", key, value))
		return nil
	}
	return protocol.NewPlaintextSpan(slices.Clone(value), located.attempt.Stripe.Size)
}

// setContentSpan is the inverse of decodeContentSpan.
func (t *transaction) setContentSpan(key rowKey, span *protocol.Span) {
	if span.IsEncrypted() {
		t.setRow(key, span)
	} else {
		t.setBytes(key, span.PackId)
	}
}

// releaseContentSpan is releaseSpan for a row of sectionStripes. It is idempotent too.
func (t *transaction) releaseContentSpan(key, value []byte) (cost int) {
	if len(value) == protocol.AttemptIDSize {
		return t.releasePackRange(value, 0, math.MaxUint32, false)
	}
	return t.releaseSpan(t.decodeContentSpan(key, value))
}

// locateSpanAt returns span at objectOffset. The result has no stripe if locateSpan finds none.
func (r *reader) locateSpanAt(span *protocol.Span, objectOffset uint64) *protocol.LocatedSpan {
	located := r.locateSpan(span)
	if located == nil {
		located = &protocol.LocatedSpan{Span: span}
	}
	located.ObjectOffset = objectOffset
	return located
}

// locatePartSpans returns the first spans of a part, up to limit, that overlap its range [offset, endOffset).
func (r *reader) locatePartSpans(
	contentID uint64, partID []byte, offset, endOffset uint64, limit int,
) (spans []*protocol.LocatedSpan) {
	for key, value := range r.scanRange(r.makeStripeBounds(contentID, partID, offset)) {
		span := r.decodeContentSpan(key, value)
		spanEnd := binary.BigEndian.Uint64(key[len(key)-8:])
		if (span == nil) || (spanEnd-uint64(span.Size) >= endOffset) {
			break
		}
		spans = append(spans, r.locateSpanAt(span, spanEnd-uint64(span.Size)))
		if (spanEnd >= endOffset) || (len(spans) == limit) {
			break
		}
	}
	return spans
}

// locateContentSpans returns the first MaxLookupStripes spans that overlap [offset, endOffset) of a committed content.
func (r *reader) locateContentSpans(contentID, offset, endOffset uint64) (spans []*protocol.LocatedSpan) {
	extents := r.makeContentKey(contentID, sectionExtents)
	start := r.makeContentKey(contentID, sectionExtents).addUint64(offset + 1)
	for key, value := range r.scanRange(start, extents.computeEnd()) {
		part := &protocol.Part{}
		r.decodeRow(key, value, part)
		partEnd := binary.BigEndian.Uint64(key[len(extents):])
		partOffset := partEnd - part.Size
		limit := protocol.MaxLookupStripes - len(spans)
		added := r.locatePartSpans(contentID, part.PartId, offset-min(offset, partOffset), endOffset-partOffset, limit)
		for _, located := range added {
			located.ObjectOffset += partOffset
		}
		spans = append(spans, added...)
		if (partEnd >= endOffset) || (len(spans) == protocol.MaxLookupStripes) {
			break
		}
	}
	return spans
}

// locateRange returns the first MaxLookupStripes spans of version that overlap a range, which may be empty.
func (r *reader) locateRange(version *row.Version, offset, length uint64) []*protocol.LocatedSpan {
	size := version.Object.Size
	switch {
	case (length == 0) || (offset >= size):
	case version.Stripe != nil:
		return []*protocol.LocatedSpan{{Span: version.ResolveSpan(), Stripe: version.Stripe}}
	case version.Span != nil:
		return []*protocol.LocatedSpan{r.locateSpanAt(version.Span, 0)}
	case version.ContentId != 0:
		return r.locateContentSpans(version.ContentId, offset, offset+min(length, size-offset))
	}
	return nil
}

// validatePackSpans checks a new stripe of the command's key, and the encrypted spans that fill it.
func validatePackSpans(command *protocol.Command, stripe *protocol.Stripe, spans []*protocol.Span) error {
	err := validateNewStripe(command, stripe)
	if err != nil {
		return err
	}
	if command.ObjectLayout < protocol.ObjectLayout2 {
		// A client encrypts only if its map has that layout.
		return protocol.Errorf(protocol.Code_STALE_MAP, "the command has spans, but object_layout is %d, expected %d",
			max(command.ObjectLayout, protocol.ObjectLayout1), protocol.ObjectLayout2)
	}
	return protocol.ValidateNewPack(stripe, spans)
}

// validateStagedStripe accepts the fields of a Commit or AttachAttempt, whose span may be nil.
func validateStagedStripe(command *protocol.Command, stripe *protocol.Stripe, span *protocol.Span) error {
	if span == nil {
		return validateNewStripe(command, stripe)
	}
	return validatePackSpans(command, stripe, []*protocol.Span{span})
}

// discardSpanFields clears the fields that a replica of v0.4.0 ignores, if such a replica may apply command too.
// A leader of that release passes them on unchecked.
func discardSpanFields(command *protocol.Command) {
	if command.Revision >= protocol.Revision4 {
		return
	}
	command.ObjectLayout = 0
	switch operation := command.Operation.(type) {
	case *protocol.Command_Commit:
		operation.Commit.Span = nil
	case *protocol.Command_AttachAttempt:
		operation.AttachAttempt.Span = nil
	}
	stripe := cmp.Or(command.GetCommit().GetStripe(), command.GetAttachAttempt().GetStripe())
	if stripe != nil {
		stripe.HeaderSize, stripe.SpanCount = 0, 0
	}
}
