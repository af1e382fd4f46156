package protocol

import "strings"

const (
	// MaxLookupBatchKeys bounds the keys of a LookupBatchRequest, and MaxBatchBytes their total size.
	MaxLookupBatchKeys = 4096
	// MaxLookupBatchContentBytes bounds the inline data, stripes and metadata of a LookupBatchResponse, but for one
	// object's.
	MaxLookupBatchContentBytes = 8 << 20
)

// EncodeKeys sets the keys. They form one string, so that their decoding takes one allocation.
func (r *LookupBatchRequest) EncodeKeys(keys []string) {
	r.JoinedKeys = strings.Join(keys, "")
	r.KeySizes = make([]uint32, len(keys))
	for index, key := range keys {
		r.KeySizes[index] = uint32(len(key))
	}
}

// DecodeKeys is the inverse of EncodeKeys. It checks the limits of the request, and no key.
func (r *LookupBatchRequest) DecodeKeys() ([]string, error) {
	if (len(r.KeySizes) == 0) || (len(r.KeySizes) > MaxLookupBatchKeys) || (len(r.JoinedKeys) > MaxBatchBytes) {
		return nil, Errorf(Code_INVALID_ARGUMENT, "the request has %d keys of %d bytes, expected 1 to %d of at most %d",
			len(r.KeySizes), len(r.JoinedKeys), MaxLookupBatchKeys, MaxBatchBytes)
	}
	var totalBytes uint64
	for _, size := range r.KeySizes {
		totalBytes += uint64(size)
	}
	if totalBytes != uint64(len(r.JoinedKeys)) {
		return nil, Errorf(Code_INVALID_ARGUMENT,
			"key_sizes sum to %d, but joined_keys has %d bytes", totalBytes, len(r.JoinedKeys))
	}
	keys := make([]string, len(r.KeySizes))
	remaining := r.JoinedKeys
	for index, size := range r.KeySizes {
		keys[index], remaining = remaining[:size], remaining[size:]
	}
	return keys, nil
}

// LookupBatchEncoder adds contents to a response, within MaxLookupBatchContentBytes.
type LookupBatchEncoder struct {
	Response *LookupBatchResponse
	// stripeIndexes is keyed by attempt ID.
	stripeIndexes map[string]uint32
	contentBytes  int
}

// AddObject gives result an object, which it takes over. It removes the metadata unless that is requested and fits.
func (e *LookupBatchEncoder) AddObject(result *LookupBatchResult, object *Object, includesMetadata bool) {
	result.Object = object
	result.HasMetadata = includesMetadata && (e.contentBytes < MaxLookupBatchContentBytes)
	if !result.HasMetadata {
		object.Attributes, object.Tags = nil, nil
	}
	e.contentBytes += len(object.Attributes) + len(object.Tags)
}

// AddContent gives result an object's inline data, or its only span, which may be nil and which it takes over.
func (e *LookupBatchEncoder) AddContent(result *LookupBatchResult, inlineData []byte, located *LocatedSpan) {
	if e.contentBytes >= MaxLookupBatchContentBytes {
		return
	}
	result.InlineData = inlineData
	e.contentBytes += len(inlineData)
	if located.GetStripe() == nil {
		return
	}
	stripeIndex, isEncoded := e.stripeIndexes[string(located.Stripe.AttemptId)]
	if !isEncoded {
		if e.stripeIndexes == nil {
			e.stripeIndexes = map[string]uint32{}
		}
		stripeIndex = uint32(len(e.Response.Stripes))
		e.stripeIndexes[string(located.Stripe.AttemptId)] = stripeIndex
		e.Response.Stripes = append(e.Response.Stripes, located.Stripe)
		e.contentBytes += located.Stripe.SizeVT()
	}
	located.Stripe = nil
	result.Span, result.StripeIndex = located, stripeIndex
}

// DecodeSpan returns the span of one of r's results with its stripe, or nil. The spans of one stripe share its message.
func (r *LookupBatchResponse) DecodeSpan(result *LookupBatchResult) *LocatedSpan {
	if (result.Span == nil) || (int(result.StripeIndex) >= len(r.Stripes)) {
		return nil
	}
	result.Span.Stripe = r.Stripes[result.StripeIndex]
	return result.Span
}
