// Package erasure splits a stripe into Reed-Solomon fragments, reconstructs
// missing ones, and maps byte ranges to blocks. It performs no I/O.
package erasure

import (
	"fmt"
	"sync/atomic"

	"github.com/klauspost/reedsolomon"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
)

// coders caches one coder per (k, m), for all clients in the process.
var coders [protocol.MaxStripeFragments + 1][protocol.MaxStripeFragments + 1]atomic.Pointer[reedsolomon.Encoder]

// getCoder requires counts that Settings.Validate or Stripe.Validate accepts.
func getCoder(dataCount, parityCount int) reedsolomon.Encoder {
	slot := &coders[dataCount][parityCount]
	cached := slot.Load()
	if cached != nil {
		return *cached
	}
	// Callers run stripes in parallel, so goroutines within one stripe would only add wake-ups.
	coder, err := reedsolomon.New(dataCount, parityCount, reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		panic(fmt.Sprintf("erasure: create a %d+%d coder: %v", dataCount, parityCount, err))
	}
	slot.Store(&coder)
	return coder
}

// Encode returns the data fragments and then the parity fragments of data, which
// must not be empty. They refer to data and to scratch, which the caller releases.
//
// visitBlock receives each checksum block of each fragment while it is in the CPU's cache.
func Encode(
	data []byte, dataCount, parityCount int, visitBlock func(fragmentIndex, blockIndex int, block []byte),
) (fragments [][]byte, scratch *buffer.Buffer) {
	fragmentSize := protocol.ComputeFragmentSize(len(data), dataCount)
	fullCount := len(data) / fragmentSize
	fragments = make([][]byte, dataCount+parityCount)
	scratch = buffer.Get((len(fragments) - fullCount) * fragmentSize)

	// The data fragments that need padding are copied to the start of scratch.
	padded := scratch.Bytes[:(dataCount-fullCount)*fragmentSize]
	clear(padded[copy(padded, data[fullCount*fragmentSize:]):])
	for index := range fragments {
		if index < fullCount {
			fragments[index] = data[index*fragmentSize:][:fragmentSize]
		} else {
			fragments[index] = scratch.Bytes[(index-fullCount)*fragmentSize:][:fragmentSize]
		}
	}
	blocks := fragments
	if fragmentSize > checksum.BlockSize {
		blocks = make([][]byte, len(fragments))
	}
	for start := 0; start < fragmentSize; start += checksum.BlockSize {
		for index, fragment := range fragments {
			blocks[index] = fragment[start:min(start+checksum.BlockSize, fragmentSize)]
		}
		err := getCoder(dataCount, parityCount).Encode(blocks)
		if err != nil {
			panic(fmt.Sprintf("erasure: encode %d bytes as %d+%d: %v", len(data), dataCount, parityCount, err))
		}
		for index, block := range blocks {
			visitBlock(index, start/checksum.BlockSize, block)
		}
	}
	return fragments, scratch
}

// Reconstruct fills each nil element of fragments that indexes names with a new
// buffer. At least dataCount elements must hold the same byte range of their fragments.
func Reconstruct(fragments []*buffer.Buffer, dataCount int, indexes []int) error {
	shards := make([][]byte, len(fragments))
	size := 0
	for index, fragment := range fragments {
		shards[index] = fragment.GetBytes()
		size = max(size, len(shards[index]))
	}
	isRequired := make([]bool, len(fragments))
	for _, index := range indexes {
		if fragments[index] == nil {
			fragments[index] = buffer.Get(size)
			// The coder writes into the capacity of an empty shard.
			shards[index] = fragments[index].Bytes[:0]
			isRequired[index] = true
		}
	}
	return getCoder(dataCount, len(fragments)-dataCount).ReconstructSome(shards, isRequired)
}
