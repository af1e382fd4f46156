package agent

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/curlew-genomics/cpstore/internal/base/statefile"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func appendChecksum(content []byte) []byte {
	checksum := crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli))
	return binary.LittleEndian.AppendUint32(slices.Clone(content), checksum)
}

// encodeVersion1 omits the checksum.
func encodeVersion1(t testing.TB) []byte {
	message, err := newTestMap(7).MarshalVT()
	require.NoError(t, err)
	return append(protowire.AppendString([]byte("CPSA\x01"), testClusterID), message...)
}

func TestEveryTruncationAndBitFlipIsDetected(t *testing.T) {
	data, err := encodeFile(testClusterID, newTestMap(7))
	require.NoError(t, err)
	requireDamageIsDetected(t, data)
	requireDamageIsDetected(t, appendChecksum(encodeVersion1(t)))
}

func requireDamageIsDetected(t *testing.T, data []byte) {
	decoded := new(protocol.ClusterMap)
	require.NoError(t, decodeFile(data, testClusterID, decoded))
	require.True(t, newTestMap(7).EqualVT(decoded))
	for index := range data {
		require.ErrorIs(t, decodeFile(data[:index], testClusterID, decoded), statefile.ErrCorrupt)
		flipped := slices.Clone(data)
		flipped[index] ^= 1 << (index % 8)
		require.ErrorIs(t, decodeFile(flipped, testClusterID, decoded), statefile.ErrCorrupt)
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	data, err := statefile.Encode(3, fileContents{})
	require.NoError(t, err)
	err = decodeFile(data, testClusterID, new(protocol.ClusterMap))
	require.EqualError(t, err, "the file has format version 3, expected 2")
}

// FuzzDecodeFile adds a valid checksum, which the fuzzer could not find by itself.
func FuzzDecodeFile(f *testing.F) {
	f.Add(encodeVersion1(f))
	f.Fuzz(func(t *testing.T, content []byte) {
		decoded := new(protocol.ClusterMap)
		restored := new(protocol.ClusterMap)
		if decodeFile(appendChecksum(content), testClusterID, decoded) != nil {
			return
		}
		encoded, err := encodeFile(testClusterID, decoded)
		require.NoError(t, err)
		require.NoError(t, decodeFile(encoded, testClusterID, restored))
		require.True(t, decoded.EqualVT(restored))
	})
}
