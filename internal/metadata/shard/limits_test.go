package shard

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// A whole read looks up every part, so a longer response would make a committed object unreadable.
func TestLargestLookupFitsInOneMessage(t *testing.T) {
	part := &protocol.Part{
		Number: protocol.MaxPartCount, PartId: make([]byte, protocol.UUIDSize), Size: protocol.MaxObjectBytes,
		ModifiedUnixMs: maxUnixMs,
		Checksum:       make([]byte, maxChecksumBytes), Etag: strings.Repeat("e", protocol.MaxETagBytes),
		Attributes: make([]byte, maxPartAttributesBytes),
	}
	part.Crc64 = math.MaxUint64
	require.NoError(t, validatePart(part))
	stripe := &protocol.Stripe{
		AttemptId: make([]byte, protocol.AttemptIDSize), Offset: protocol.MaxObjectBytes, Size: math.MaxUint32,
		DataFragmentCount: 1,
	}
	for index := range uint32(protocol.MaxStripeFragments) {
		stripe.DiskIds = append(stripe.DiskIds, math.MaxUint32)
		stripe.Checksums = append(stripe.Checksums, math.MaxUint64)
		stripe.Replacements = append(
			stripe.Replacements, &protocol.Replacement{FragmentIndex: index, AttemptId: stripe.AttemptId},
		)
	}
	response := &protocol.LookupResponse{
		Object: &protocol.Object{
			Attributes: make([]byte, protocol.MaxAttributesBytes), Tags: make([]byte, protocol.MaxAttributesBytes),
			Etag: part.Etag,
		},
		Parts:   slices.Repeat([]*protocol.Part{part}, protocol.MaxPartCount),
		Stripes: slices.Repeat([]*protocol.Stripe{stripe}, protocol.MaxLookupStripes),
	}
	require.Less(t, response.SizeVT(), rpc.MaxMessageBytes-1024)
}
