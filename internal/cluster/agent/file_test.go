package agent

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func appendChecksum(content []byte) []byte {
	return binary.LittleEndian.AppendUint32(slices.Clone(content), computeChecksum(content))
}

func TestEveryTruncationAndBitFlipIsDetected(t *testing.T) {
	data, err := encodeFile(testClusterID, newTestMap(7))
	require.NoError(t, err)
	decoded := new(protocol.ClusterMap)
	require.NoError(t, decodeFile(data, testClusterID, decoded))
	require.True(t, newTestMap(7).EqualVT(decoded))
	for index := range data {
		require.ErrorIs(t, decodeFile(data[:index], testClusterID, decoded), errCorruptFile)
		flipped := slices.Clone(data)
		flipped[index] ^= 1 << (index % 8)
		require.ErrorIs(t, decodeFile(flipped, testClusterID, decoded), errCorruptFile)
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	require.EqualError(t, decodeFile(appendChecksum([]byte(fileMagic+"\x02")), testClusterID, new(protocol.ClusterMap)), "the file has format version 2, expected 1")
}

// FuzzDecodeFile adds a valid checksum, which the fuzzer could not find by itself.
func FuzzDecodeFile(f *testing.F) {
	data, err := encodeFile(testClusterID, newTestMap(7))
	require.NoError(f, err)
	f.Add(data[:len(data)-4])
	f.Fuzz(func(t *testing.T, content []byte) {
		decoded, restored := new(protocol.ClusterMap), new(protocol.ClusterMap)
		if decodeFile(appendChecksum(content), testClusterID, decoded) != nil {
			return
		}
		encoded, err := encodeFile(testClusterID, decoded)
		require.NoError(t, err)
		require.NoError(t, decodeFile(encoded, testClusterID, restored))
		require.True(t, decoded.EqualVT(restored))
	})
}
