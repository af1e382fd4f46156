package protocol

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStripeHeaderIsRecognizedOnlyWholeAndUnderItsOwnKey(t *testing.T) {
	packID, attemptID := NewAttemptID(1, 2, time.Now()), NewAttemptID(1, 2, time.Now())
	header := &StripeHeader{
		PackId: packID[:], AttemptId: attemptID[:], DataFragmentCount: 8, ParityFragmentCount: 3,
		PayloadSha256: make([]byte, sha256.Size),
	}
	// Every second span of the largest pack is live.
	for boundary := range uint32(MaxPackSpans) {
		header.Ranges = append(header.Ranges, boundary*(maxStripeBytes/MaxPackSpans))
	}
	require.NoError(t, header.Validate())
	encoded := header.Encode()
	require.Len(t, encoded, header.ComputeEncodedSize())
	require.LessOrEqual(t, 8*len(encoded), MaxStripeHeaderBytes)

	movedID := NewFragmentID(NewAttemptID(1, 2, time.Now()), 5)
	require.True(t, header.EqualVT(ParseStripeHeader(movedID, append(encoded, "payload"...))))
	for size := range encoded {
		require.Nil(t, ParseStripeHeader(movedID, encoded[:size]), "size is %d", size)
	}
	for _, otherID := range []AttemptID{NewAttemptID(1, 3, time.Now()), NewAttemptID(2, 2, time.Now())} {
		require.False(t, HasStripeHeader(NewFragmentID(otherID, 0), encoded))
	}
}
