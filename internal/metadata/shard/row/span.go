package row

import "github.com/curlew-genomics/cpstore/internal/protocol"

// ResolveSpan returns the only span of v, which may be nil. It returns nil for an inline object, a delete marker and
// the content of an upload. A row of object layout 1 stores no span, since its stripe implies one.
func (v *Version) ResolveSpan() *protocol.Span {
	if (v.GetSpan() != nil) || (v.GetStripe() == nil) {
		return v.GetSpan()
	}
	return protocol.NewPlaintextSpan(v.Stripe.AttemptId, uint32(v.Object.GetSize()))
}
