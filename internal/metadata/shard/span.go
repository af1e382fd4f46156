package shard

import "github.com/curlew-genomics/cpstore/internal/protocol"

// locateSpan returns the present location of span, without an object offset, or nil if no stripe holds it.
// No other function resolves a pack ID for a reader.
func (r *reader) locateSpan(span *protocol.Span) *protocol.LocatedSpan {
	stripe := r.getAttempt(span.PackId).GetStripe()
	if stripe == nil {
		return nil
	}
	return &protocol.LocatedSpan{Span: span, Stripe: stripe, StripeOffset: span.PackOffset}
}
