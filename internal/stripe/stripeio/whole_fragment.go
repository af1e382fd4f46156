package stripeio

// The first fragment of a small stripe holds all its data fragments, so that a get needs one request instead of k.
// It is never decoded from: a reader that has it needs nothing else. See journal/whole-first-fragment.md.

import (
	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
)

// wholeFragmentBonus exceeds the random part of a source's cost, but not that of a server with twice the latency too.
const wholeFragmentBonus = 1

func (r *reading) isWhole(fragmentIndex int) bool {
	return r.stripe.IsFirstFragmentWhole && (fragmentIndex == 0)
}

// getDelivered returns the fragments whose range a reply for fragmentIndex holds.
func (r *reading) getDelivered(fragmentIndex int) protocol.FragmentSet {
	if r.isWhole(fragmentIndex) {
		return 1<<r.stripe.DataFragmentCount - 1
	}
	return 1 << fragmentIndex
}

// getRequestedRange returns the range and the size of a request for a fragment.
func (r *reading) getRequestedRange(fragmentIndex int) (_ fragmentRange, sizeBytes int) {
	if !r.isWhole(fragmentIndex) {
		return r.fragmentRange, r.requestBytes
	}
	sizeBytes = r.stripe.ComputeStoredSize(0)
	return fragmentRange{blockCount: checksum.CountBlocks(sizeBytes)}, sizeBytes
}

// splitWholeFragment sets the blocks of each data fragment from the verified whole, and takes ownership of that.
func (r *reading) splitWholeFragment(whole *buffer.Buffer) {
	offset := r.firstBlock*checksum.BlockSize + r.byteOffset
	for index := 1; index < int(r.stripe.DataFragmentCount); index++ {
		r.blocks[index].Release()
		r.blocks[index] = buffer.Get(r.requestBytes)
		copy(r.blocks[index].Bytes, whole.Bytes[index*r.stripe.FragmentSize()+offset:])
	}
	whole.Bytes = whole.Bytes[offset:][:r.requestBytes]
	r.blocks[0].Release()
	r.blocks[0] = whole
}

// joinDataFragments replaces the first of blocks, which begin with all data fragments, by their concatenation.
func joinDataFragments(stripe *protocol.Stripe, blocks []*buffer.Buffer) {
	whole := buffer.Get(stripe.ComputeStoredSize(0))
	for index, fragment := range blocks[:stripe.DataFragmentCount] {
		copy(whole.Bytes[index*stripe.FragmentSize():], fragment.Bytes)
	}
	blocks[0].Release()
	blocks[0] = whole
}
