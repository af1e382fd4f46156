package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMalformedKeysOfALookupBatchAreRefused(t *testing.T) {
	request := &LookupBatchRequest{}
	request.EncodeKeys([]string{"a", "bc"})
	keys, err := request.DecodeKeys()
	require.NoError(t, err)
	require.Equal(t, []string{"a", "bc"}, keys)
	tooMany := append(make([]uint32, MaxLookupBatchKeys), 3)
	for _, request.KeySizes = range [][]uint32{nil, {2}, {1, 3}, {1 << 31, 1 << 31, 3}, tooMany} {
		_, err := request.DecodeKeys()
		require.Equal(t, Code_INVALID_ARGUMENT, GetCode(err))
	}
}

func TestContentOfALookupBatchIsBounded(t *testing.T) {
	encoder := &LookupBatchEncoder{Response: &LookupBatchResponse{}}
	var first, second, third LookupBatchResult
	encoder.AddContent(&first, make([]byte, MaxLookupBatchContentBytes), nil)
	encoder.AddContent(&second, []byte("x"), nil)
	encoder.AddContent(&third, nil, &LocatedSpan{Stripe: &Stripe{}})
	require.Len(t, first.InlineData, MaxLookupBatchContentBytes)
	require.Empty(t, second.InlineData)
	require.Nil(t, encoder.Response.DecodeSpan(&third))
	require.Empty(t, encoder.Response.Stripes)
}
