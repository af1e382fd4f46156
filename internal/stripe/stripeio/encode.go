package stripeio

import (
	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
	"github.com/curlew-genomics/cpstore/internal/stripe/erasure"
)

// encodeStripe is erasure.Encode that also returns the concatenated checksum tables of the fragments.
func encodeStripe(
	attemptID protocol.AttemptID, data []byte, dataCount, parityCount int,
) (fragments [][]byte, tables []byte, scratch *buffer.Buffer) {
	tableSize := checksum.CountBlocks(protocol.ComputeFragmentSize(len(data), dataCount)) * checksum.EntrySize
	tables = make([]byte, (dataCount+parityCount)*tableSize)
	fragments, scratch = erasure.Encode(data, dataCount, parityCount, func(index, blockIndex int, block []byte) {
		checksum.SetEntry(tables[index*tableSize:], checksum.ComputeSeed(attemptID, index), blockIndex, block)
	})
	return fragments, tables, scratch
}
