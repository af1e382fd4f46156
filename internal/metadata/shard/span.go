package shard

import "github.com/curlew-genomics/cpstore/internal/protocol"

// locateSpan returns the present location of span, without an object offset, or nil if no stripe holds it.
// That happens only after an adoption or, unless r is a snapshot or a transaction, during a rewrite.
// No other function resolves a pack ID for a reader.
func (r *reader) locateSpan(span *protocol.Span) *protocol.LocatedSpan {
	located := r.findPack(span.PackId)
	if located == nil {
		return nil
	}
	stripeOffset, isStored := located.storedRanges.LocateRange(span.PackOffset, uint32(span.ComputeStoredSize()))
	if !isStored {
		return nil
	}
	return &protocol.LocatedSpan{Span: span, Stripe: located.attempt.Stripe, StripeOffset: stripeOffset}
}
