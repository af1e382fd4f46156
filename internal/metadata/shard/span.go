package shard

import "github.com/curlew-genomics/cpstore/internal/protocol"

// locateSpan returns the present location of span, without an object offset, or nil if no stripe holds it.
// That happens only after an adoption or, unless r is a snapshot or a transaction, during a rewrite.
func (r *reader) locateSpan(span *protocol.Span) *protocol.LocatedSpan {
	return r.findPack(span.PackId).locateSpan(span)
}

// locateSpan accepts a nil pack. No other function computes a stripe offset for a reader.
func (p *pack) locateSpan(span *protocol.Span) *protocol.LocatedSpan {
	if p == nil {
		return nil
	}
	stripeOffset, isStored := p.storedRanges.LocateRange(span.PackOffset, uint32(span.ComputeStoredSize()))
	if !isStored {
		return nil
	}
	return &protocol.LocatedSpan{Span: span, Stripe: p.attempt.Stripe, StripeOffset: stripeOffset}
}
