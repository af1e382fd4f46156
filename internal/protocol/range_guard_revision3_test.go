package protocol

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

// The encodings are those of v0.4.0.
func TestGuardHasEncodingOfRevision3(t *testing.T) {
	lookupGuard := &GuardedLookup{
		ReaderId: 7, Step: ReadStep_READ_STEP_OPEN, DefersReopen: true, OpenedObject: &Object{Version: 5},
		ComparesParts: true, ReopenLimit: ReopenLimit_REOPEN_LIMIT_SMALL, FallbackReaderId: 8, SignedUnixSeconds: 9,
		IgnoresSize: true,
	}
	lookup := &LookupRequest{Key: "k"}
	lookup.SetGuard(lookupGuard, Revision3)
	encoded, err := lookup.MarshalVT()
	require.NoError(t, err)
	const lookupHex = "12016b4907000000000000005001" +
		"900d019a0d020805a00d01a80d02b10d0800000000000000b80d09b00e01"
	require.Equal(t, lookupHex, hex.EncodeToString(encoded))
	lookup = &LookupRequest{}
	require.NoError(t, lookup.UnmarshalVT(encoded))
	require.NoError(t, lookup.DecodeRevision3Guard())
	require.True(t, lookupGuard.EqualVT(lookup.Guard))

	listingGuard := &GuardedListing{
		ReaderId: 7, Step: ReadStep_READ_STEP_LIST, UsesListedSizes: true, OpensSmallObjects: true,
		SignedUnixSeconds: 9, OpensOverwrittenObjects: true,
	}
	listing := &ListObjectsRequest{Prefix: "k"}
	listing.SetGuard(listingGuard, Revision3)
	encoded, err = listing.CloneVT().MarshalVT()
	require.NoError(t, err)
	require.Equal(t, "1a016b390700000000000000a00104a80101900d01980d09a00d01", hex.EncodeToString(encoded))
	listing = &ListObjectsRequest{}
	require.NoError(t, listing.UnmarshalVT(encoded))
	require.NoError(t, listing.DecodeRevision3Guard())
	require.True(t, listingGuard.EqualVT(listing.Guard))
}
