package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHasSameContent(t *testing.T) {
	newObject := func(size uint64, checksum byte, partCount uint32, crc uint64) *Object {
		return &Object{Size: size, Checksum: []byte{checksum}, PartCount: partCount, Crc64: crc}
	}
	for name, test := range map[string]struct {
		first, second *Object
		expected      bool
	}{
		"same checksum, one CRC":       {newObject(9, 1, 0, 0), newObject(9, 1, 0, 7), true},
		"other parts, same CRC":        {newObject(9, 1, 0, 7), newObject(9, 2, 3, 7), true},
		"empty, with and without part": {newObject(0, 1, 0, 0), newObject(0, 2, 1, 0), true},
		"other parts, other CRC":       {newObject(9, 1, 0, 7), newObject(9, 2, 3, 8), false},
		"other parts, no CRCs":         {newObject(9, 1, 0, 0), newObject(9, 2, 3, 0), false},
		"CRC collision without parts":  {newObject(9, 1, 0, 7), newObject(9, 2, 0, 7), false},
		"hashes of the parts as bytes": {newObject(32, 1, 2, 7), newObject(32, 1, 0, 8), false},
		"other size":                   {newObject(9, 1, 2, 7), newObject(8, 1, 2, 7), false},
	} {
		require.Equal(t, test.expected, test.first.HasSameContent(test.second), name)
		require.Equal(t, test.expected, test.second.HasSameContent(test.first), name)
	}
}
