package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (r *replica) lookUpBatch(keys ...string) (*protocol.LookupBatchResponse, error) {
	request := &protocol.LookupBatchRequest{BucketId: testBucketID, DetectsTombstones: true, LocatesContent: true}
	response := &protocol.LookupBatchResponse{}
	var lookups []BatchedLookup
	for index, key := range keys {
		response.Results = append(response.Results, &protocol.LookupBatchResult{})
		lookups = append(lookups, BatchedLookup{Key: key, Result: response.Results[index]})
	}
	return response, r.shard.LookupBatch(r.db, request, lookups, &protocol.LookupBatchEncoder{Response: response})
}

func TestLookupBatchAgreesWithLookups(t *testing.T) {
	r := newReplica(t)
	r.isWriteOnce = true
	r.requireSuccess(r.newInlinePack("a", "b", "b\x00", "c", "deleted", "e", "g"))
	r.requireSuccess(r.newDelete("deleted"))
	r.requireSuccess(r.newCommitPack("p1", "p3", "p4"))
	r.requireSuccess(r.newCommitPack("p2"))
	for _, keys := range [][]string{
		{"0", "b", "b", "bb", "c", "deleted", "g"}, {"deleted", "f"}, {"e", "z"}, {"p1", "p2", "p4"},
	} {
		response, err := r.lookUpBatch(keys...)
		require.NoError(t, err)
		for index, key := range keys {
			expected, result := r.lookUpRange(key, 0, 1), response.Results[index]
			require.True(t, expected.GetObject().EqualVT(result.Object), key)
			require.Equal(t, expected.GetInlineData(), result.InlineData, key)
			require.Equal(t, key == "deleted", result.HasTombstone, key)
			if key[0] == 'p' {
				require.True(t, expected.Spans[0].EqualVT(response.DecodeSpan(result)), key)
				require.Len(t, response.Stripes, 2)
			}
		}
	}
	_, err := r.lookUpBatch("b", "a")
	require.Equal(t, protocol.Code_INVALID_ARGUMENT, protocol.GetCode(err))

	sealed := newReplica(t)
	sealed.requireSuccess(newSeal(1))
	_, err = sealed.lookUpBatch("a", "b")
	require.Equal(t, protocol.Code_STALE_MAP, protocol.GetCode(err))
}
