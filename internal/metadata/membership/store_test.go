package membership

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/statefile"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func appendChecksum(contents []byte) []byte {
	return binary.BigEndian.AppendUint32(contents, crc32.ChecksumIEEE(contents))
}

func TestRecordDamageIsDetected(t *testing.T) {
	record := &protocol.MembershipRecord{
		StoreId: 7, Genesis: &protocol.ClusterMap{Epoch: 1}, Map: &protocol.ClusterMap{Epoch: 9},
	}
	contents, err := encodeRecord(record)
	require.NoError(t, err)
	decoded, err := decodeRecord(contents)
	require.NoError(t, err)
	require.True(t, record.EqualVT(decoded))
	for offset := range contents {
		_, err := decodeRecord(contents[:offset])
		require.ErrorIs(t, err, errUnusableStore)
		contents[offset] ^= 1
		_, err = decodeRecord(contents)
		require.ErrorIs(t, err, errUnusableStore)
		contents[offset] ^= 1
	}
}

func TestRecordOfUnknownVersionIsRefusedWithoutQuarantine(t *testing.T) {
	contents, err := statefile.Encode(3, recordContents{})
	require.NoError(t, err)
	_, err = decodeRecord(contents)
	require.ErrorContains(t, err, "format version 3")
	require.False(t, isUnusable(err))
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add([]byte{1, 0x12, 0x02, 0x08, 0x01})
	f.Fuzz(func(t *testing.T, body []byte) {
		record, err := decodeRecord(appendChecksum(body))
		if err != nil {
			return
		}
		contents, err := encodeRecord(record)
		require.NoError(t, err)
		decoded, err := decodeRecord(contents)
		require.NoError(t, err)
		require.True(t, record.EqualVT(decoded))
	})
}
