package objectio

import (
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// BaseTransferBytes is the size of the stripe, or of the read, that a transfer
// may hold without a reservation. It guarantees progress when the budget is spent.
const BaseTransferBytes = 1 << 20

// At most maxLargeReaders Readers hold reads of BaseTransferBytes. The others hold one read of smallReadBytes.
const (
	maxLargeReaders = 256
	smallReadBytes  = 128 << 10
)

// Between calls of ReadAt, at most maxIdleReaders Readers hold largeIdleBytes without a reservation.
// The others hold smallReadBytes.
const (
	maxIdleReaders = 64
	largeIdleBytes = 2 * BaseTransferBytes
)

// memoryBudget limits the buffers that transfers hold for speed. Nothing waits
// for it: a transfer that is refused continues with less pipelining.
type memoryBudget struct {
	limitBytes     int64
	availableBytes atomic.Int64
	largeReaders   *semaphore.Weighted
	idleReaders    *semaphore.Weighted
}

func (b *memoryBudget) setLimit(limitBytes int64) {
	b.limitBytes = limitBytes
	b.availableBytes.Store(limitBytes)
	b.largeReaders = semaphore.NewWeighted(maxLargeReaders)
	b.idleReaders = semaphore.NewWeighted(maxIdleReaders)
}

// tryReserve grants at most half of what is available, so that the first
// transfers, which may stall, leave some for those that follow. A third of
// the limit is kept for the only stripe of a put (isOnlyStripe), which otherwise shrinks.
func (b *memoryBudget) tryReserve(byteCount int, isOnlyStripe bool) bool {
	for {
		available := b.availableBytes.Load()
		remaining := available - int64(byteCount)
		if remaining < int64(byteCount) || (!isOnlyStripe && remaining < b.limitBytes/3) {
			return false
		}
		isReserved := b.availableBytes.CompareAndSwap(available, available-int64(byteCount))
		if isReserved {
			return true
		}
	}
}

func (b *memoryBudget) release(byteCount int) {
	if byteCount > 0 {
		b.availableBytes.Add(int64(byteCount))
	}
}
