package erasure

import (
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
)

// minCodedBytes is the size from which a stripe is never plainly replicated.
const minCodedBytes = 64 << 10

// ChooseDataFragmentCount returns k for a stripe of size bytes.
func ChooseDataFragmentCount(size int, settings *protocol.Settings) int {
	minCount := 1
	if size >= minCodedBytes {
		minCount = 2
	}
	return min(max(size/int(settings.MinFragmentBytes), minCount), int(settings.DataFragmentCount))
}

// Extent is a byte range of a stripe that occupies the same blocks in each of
// one or more adjacent data fragments. It is the unit of reading and of decoding.
type Extent struct {
	FirstFragment, FragmentCount int
	FirstBlock, BlockCount       int
	// The range is the concatenation of the blocks, after Skip bytes, cut to Length bytes.
	Skip, Length int
}

// PlanExtent returns the first extent of the non-empty range [offset, end) of a
// stripe. Its blocks hold at most maxBytes, which must be at least one block.
func PlanExtent(stripe *protocol.Stripe, offset, end, maxBytes int) Extent {
	fragmentSize := stripe.FragmentSize()
	start := offset % fragmentSize
	extent := Extent{
		FirstFragment: offset / fragmentSize,
		FragmentCount: 1,
		FirstBlock:    start / checksum.BlockSize,
		Skip:          start % checksum.BlockSize,
	}
	extent.Length = min(end-offset, fragmentSize-start, maxBytes/checksum.BlockSize*checksum.BlockSize-extent.Skip)
	extent.BlockCount = checksum.CountBlocks(extent.Skip + extent.Length)

	// Further fragments join while the range needs every block of each.
	blocksPerFragment := checksum.CountBlocks(fragmentSize)
	for extent.BlockCount == blocksPerFragment && (extent.FragmentCount+1)*fragmentSize <= maxBytes {
		nextLength := min(end-offset-extent.Length, fragmentSize)
		if checksum.CountBlocks(nextLength) != blocksPerFragment {
			break
		}
		extent.FragmentCount++
		extent.Length += nextLength
	}
	return extent
}
