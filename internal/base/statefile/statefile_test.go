package statefile

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

type testState struct {
	Name string `json:"name"`
}

func TestDecodeDetectsDamageAndOtherVersions(t *testing.T) {
	expected := testState{Name: `","crc32c":"`}
	contents, err := Encode(2, expected)
	require.NoError(t, err)
	var decoded testState
	require.NoError(t, Decode(contents, 2, &decoded))
	require.Equal(t, expected, decoded)
	require.EqualError(t, Decode(contents, 1, &decoded), "the file has format version 2, expected 1")

	for bitIndex := range 8 * len(contents) {
		flipped := bytes.Clone(contents)
		flipped[bitIndex/8] ^= 1 << (bitIndex % 8)
		require.ErrorIs(t, Decode(flipped, 2, &decoded), ErrCorrupt)
		require.ErrorIs(t, Decode(contents[:bitIndex/8], 2, &decoded), ErrCorrupt)
	}
}
