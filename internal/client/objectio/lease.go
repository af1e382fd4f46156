package objectio

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	renewalsPerLease = 3
	// sweepsPerLease is the number of times per lease that the open readers are checked.
	sweepsPerLease = 12
)

// leaseKeeper renews the read leases of a client's open readers. They share one
// timer, so a short read costs only a map insertion and a deletion.
type leaseKeeper struct {
	mutex   sync.Mutex
	readers map[*Reader]struct{}
	// timer is nil after a sweep that found no reader.
	timer    *time.Timer
	isClosed bool
	renewals sync.WaitGroup
}

// addReader reports whether the keeper is still open.
func (k *leaseKeeper) addReader(reader *Reader) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.isClosed {
		return false
	}
	if k.readers == nil {
		k.readers = map[*Reader]struct{}{}
	}
	k.readers[reader] = struct{}{}
	if k.timer == nil {
		lease := reader.client.GetSettings().ReadLease()
		k.timer = time.AfterFunc(lease/sweepsPerLease, func() { k.sweepReaders(lease) })
	}
	return true
}

func (k *leaseKeeper) removeReader(reader *Reader) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	delete(k.readers, reader)
}

// sweepReaders starts the renewals that are due, and closes the readers whose context has ended.
func (k *leaseKeeper) sweepReaders(lease time.Duration) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.isClosed || len(k.readers) == 0 {
		k.timer = nil
		return
	}
	for reader := range k.readers {
		if reader.ctx.Err() != nil {
			k.renewals.Go(func() { _ = reader.Close() })
			continue
		}
		mustRenew := reader.locations.claimRenewal(lease/renewalsPerLease - lease/sweepsPerLease)
		if mustRenew {
			k.renewals.Go(func() { reader.locations.renewLease(reader.ctx) })
		}
	}
	k.timer.Reset(lease / sweepsPerLease)
}

func (k *leaseKeeper) close() {
	k.mutex.Lock()
	k.isClosed = true
	if k.timer != nil {
		k.timer.Stop()
	}
	readers := slices.Collect(maps.Keys(k.readers))
	k.mutex.Unlock()
	for _, reader := range readers {
		_ = reader.Close()
	}
	k.renewals.Wait()
}
