package objectio

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// A pack has one reader for each membersPerReader, and at most maxPackReaders, besides the extra ones.
	maxPackReaders   = 8
	membersPerReader = 64
	// All packs share maxExtraPackReaders, and at most one for each descriptorsPerReader of the process.
	maxExtraPackReaders  = 64
	descriptorsPerReader = 32
	// A member that takes slowMemberDuration has probably waited for a device or a file server.
	slowMemberDuration = 2 * time.Millisecond
)

// packReaders adds goroutines to packs while their source is slow. A PackWindow admits only a few packs at a time,
// so their number does not hide the latency of a network share.
type packReaders struct {
	extraSlots *semaphore.Weighted
	// isSourceSlow describes the latest member of any pack.
	isSourceSlow atomic.Bool
}

func newPackReaders() *packReaders {
	slotCount := min(maxExtraPackReaders, rpc.GetDescriptorLimit()/descriptorsPerReader)
	return &packReaders{extraSlots: semaphore.NewWeighted(int64(slotCount))}
}

// readMembers calls read concurrently for each index below memberCount, and returns its first error.
func (r *packReaders) readMembers(ctx context.Context, memberCount int, read func(context.Context, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var startedCount atomic.Int64
	var readRemaining func(hasExtraSlot bool) error
	readRemaining = func(hasExtraSlot bool) error {
		if hasExtraSlot {
			defer r.extraSlots.Release(1)
		}
		for {
			index := int(startedCount.Add(1)) - 1
			if index >= memberCount {
				return nil
			}
			// The new reader does the same before its first read.
			if (index+1 < memberCount) && r.isSourceSlow.Load() && r.extraSlots.TryAcquire(1) {
				group.Go(func() error { return readRemaining(true) })
			}
			startTime := time.Now()
			err := read(ctx, index)
			if err != nil {
				startedCount.Store(int64(memberCount))
				return err
			}
			isSlow := time.Since(startTime) >= slowMemberDuration
			if isSlow != r.isSourceSlow.Load() {
				r.isSourceSlow.Store(isSlow)
			}
		}
	}
	for range min(1+memberCount/membersPerReader, maxPackReaders) {
		group.Go(func() error { return readRemaining(false) })
	}
	return group.Wait()
}

// GetDescriptorLimit returns the number of file descriptors that the process may open.
func GetDescriptorLimit() int { return rpc.GetDescriptorLimit() }
