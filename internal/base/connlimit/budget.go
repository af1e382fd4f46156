package connlimit

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

const (
	// A Budget has a reserve of limit/reserveDivisor, for the holders that have less than limit/shareDivisor.
	reserveDivisor = 8
	shareDivisor   = 64
)

// Budget is a limit that several holders share. A reserve above the limit keeps one holder from locking out
// the others. It is safe for concurrent use.
type Budget[Holder comparable] struct {
	limit           int64
	shared, reserve *semaphore.Weighted

	mutex sync.Mutex
	// heldAmounts covers both semaphores, and has no zero values.
	heldAmounts map[Holder]int64
}

// Reservation is an acquired part of a Budget. Release must be called once.
type Reservation[Holder comparable] struct {
	// HeldAmount is the holder's total right after the acquisition.
	HeldAmount int64

	budget *Budget[Holder]
	source *semaphore.Weighted
	holder Holder
	amount int64
}

// NewBudget returns a Budget of which nothing is held.
func NewBudget[Holder comparable](limit int64) *Budget[Holder] {
	return &Budget[Holder]{
		limit:       limit,
		shared:      semaphore.NewWeighted(limit),
		reserve:     semaphore.NewWeighted(limit / reserveDivisor),
		heldAmounts: map[Holder]int64{},
	}
}

// GetLimit returns the limit without the reserve.
func (b *Budget[Holder]) GetLimit() int64 { return b.limit }

// TryAcquire acquires amount if that needs no wait.
func (b *Budget[Holder]) TryAcquire(holder Holder, amount int64) (acquired Reservation[Holder], isAcquired bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	source := b.shared
	isAcquired = source.TryAcquire(amount)
	if !isAcquired && (b.heldAmounts[holder] < b.limit/shareDivisor) {
		source = b.reserve
		isAcquired = source.TryAcquire(amount)
	}
	if !isAcquired {
		return acquired, false
	}
	return b.addReservationLocked(source, holder, amount), true
}

// Acquire is TryAcquire, and then waits in FIFO order. Its only error is that of ctx.
func (b *Budget[Holder]) Acquire(ctx context.Context, holder Holder, amount int64) (Reservation[Holder], error) {
	acquired, isAcquired := b.TryAcquire(holder, amount)
	if isAcquired {
		return acquired, nil
	}
	err := b.shared.Acquire(ctx, amount)
	if err != nil {
		return acquired, err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.addReservationLocked(b.shared, holder, amount), nil
}

func (b *Budget[Holder]) addReservationLocked(
	source *semaphore.Weighted, holder Holder, amount int64,
) Reservation[Holder] {
	heldAmount := b.heldAmounts[holder] + amount
	b.heldAmounts[holder] = heldAmount
	return Reservation[Holder]{HeldAmount: heldAmount, budget: b, source: source, holder: holder, amount: amount}
}

// Release returns the amount to the Budget.
func (r Reservation[Holder]) Release() {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.heldAmounts[r.holder] -= r.amount
	if b.heldAmounts[r.holder] == 0 {
		delete(b.heldAmounts, r.holder)
	}
	r.source.Release(r.amount)
}
