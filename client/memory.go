package client

import "sync/atomic"

// baseTransferBytes is the size of the stripe, or of the read, that a transfer
// may hold without a reservation. It guarantees progress when the budget is spent.
const baseTransferBytes = 1 << 20

// memoryBudget limits the buffers that transfers hold for speed. Nothing waits
// for it: a transfer that is refused continues with less pipelining.
type memoryBudget struct{ availableBytes atomic.Int64 }

// tryReserve grants at most half of what is available, so that the first
// transfers, which may stall, leave some for those that follow.
func (b *memoryBudget) tryReserve(byteCount int) bool {
	for {
		available := b.availableBytes.Load()
		if 2*int64(byteCount) > available {
			return false
		}
		if b.availableBytes.CompareAndSwap(available, available-int64(byteCount)) {
			return true
		}
	}
}

func (b *memoryBudget) release(byteCount int) {
	if byteCount > 0 {
		b.availableBytes.Add(int64(byteCount))
	}
}
