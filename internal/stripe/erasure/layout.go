package erasure

import (
	"math"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
)

// ChooseDataFragmentCount returns k for a stripe of size bytes.
func ChooseDataFragmentCount(size int, settings *protocol.Settings) int {
	return int(settings.ChooseDataFragmentCount(size, settings.DataFragmentCount))
}

// Extent is a byte range of a stripe that occupies the same blocks in each of
// one or more adjacent data fragments. It is the unit of reading and of decoding.
type Extent struct {
	FirstFragment, FragmentCount int
	FirstBlock, BlockCount       int
	// The range starts after Skip bytes of the first fragment's blocks, and after the header of each further fragment.
	Skip, Length int
	// IsByteRange means that only the range itself is fetched, from one fragment. No block checksum can verify it.
	IsByteRange bool
}

// PlanExtent returns the first extent of the non-empty range [offset, end) of a
// stripe. Its blocks hold at most maxBytes, which must be at least one block.
func PlanExtent(stripe *protocol.Stripe, offset, end, maxBytes int) Extent {
	headerSize, fragmentSize := int(stripe.HeaderSize), stripe.FragmentSize()
	shareSize := fragmentSize - headerSize
	start := headerSize + offset%shareSize
	extent := Extent{
		FirstFragment: offset / shareSize,
		FragmentCount: 1,
		FirstBlock:    start / checksum.BlockSize,
		Skip:          start % checksum.BlockSize,
	}
	extent.Length = min(end-offset, fragmentSize-start, maxBytes/checksum.BlockSize*checksum.BlockSize-extent.Skip)
	extent.BlockCount = checksum.CountBlocks(extent.Skip + extent.Length)

	// Further fragments join while the range needs every block of each.
	blocksPerFragment := checksum.CountBlocks(fragmentSize)
	for extent.BlockCount == blocksPerFragment && (extent.FragmentCount+1)*fragmentSize <= maxBytes {
		nextLength := min(end-offset-extent.Length, shareSize)
		if (nextLength == 0) || (checksum.CountBlocks(headerSize+nextLength) != blocksPerFragment) {
			break
		}
		extent.FragmentCount++
		extent.Length += nextLength
	}
	return extent
}

// PlanExactExtent is PlanExtent for a reader that verifies the bytes itself, and so fetches none outside the range but
// headers and padding. The extent has either whole fragments or a byte range of one.
func PlanExactExtent(stripe *protocol.Stripe, offset, end int) Extent {
	shareSize := stripe.FragmentSize() - int(stripe.HeaderSize)
	wholeFragmentsEnd := end
	if end < int(stripe.Size) {
		wholeFragmentsEnd -= end % shareSize
	}
	if (offset%shareSize != 0) || (wholeFragmentsEnd <= offset) {
		extent := PlanExtent(stripe, offset, min(end, offset-offset%shareSize+shareSize), math.MaxInt32)
		extent.IsByteRange = true
		return extent
	}
	return Extent{
		FirstFragment: offset / shareSize,
		FragmentCount: (wholeFragmentsEnd - offset + shareSize - 1) / shareSize,
		BlockCount:    checksum.CountBlocks(stripe.FragmentSize()),
		Skip:          int(stripe.HeaderSize),
		Length:        wholeFragmentsEnd - offset,
	}
}
