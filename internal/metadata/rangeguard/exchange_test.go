package rangeguard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestAnswersWithEqualVersionMergeInAnyOrder(t *testing.T) {
	answers := []*protocol.ReadSession{
		{Id: 1, Version: 5, RemainingSeconds: 60, ContentHash: 7, Crc64: 8, SignedUnixSeconds: 100},
		{Id: 1, Version: 5, RemainingSeconds: 60, ContentHash: 7, Crc64: 8, SignedUnixSeconds: 200},
		// This session is ambiguous.
		{Id: 1, Version: 5, RemainingSeconds: 60, SignedUnixSeconds: 100},
	}
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		sessions := New(t.Context(), Options{CacheBytes: 1 << 20})
		for _, index := range order {
			sessions.mergeAnswers(answers[index : index+1])
		}
		stored := sessions.getTable().FindSession(1)
		require.EqualValues(t, 200, stored.SignedUnixSeconds, "order %v", order)
		require.Zero(t, stored.ContentHash, "order %v", order)
		require.Zero(t, stored.CRC64, "order %v", order)
	}
}
