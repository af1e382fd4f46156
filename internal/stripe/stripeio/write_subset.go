package stripeio

// A connection costs more processor time than a small put. So a client that writes little keeps using the same few
// servers, and replaces them slowly. A busy client uses all of them. See journal/new-clients.md.

import (
	"sync"

	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
)

const (
	// These bound the data that one client concentrates on its subset, which would otherwise unbalance nearly empty
	// disks. The stripes above them go to random servers.
	subsetStripesPerSecond = 0.25
	subsetStripeBurst      = 8
	// One fragment's server is replaced after each stripesPerRotation stripes.
	stripesPerRotation = 4
)

// writeSubset rotates the servers to which a client writes its small stripes.
type writeSubset struct {
	limiter *rate.Limiter

	mutex       sync.Mutex
	current     *placement.Subset
	stripeCount int
}

func newWriteSubset() *writeSubset {
	return &writeSubset{
		limiter: rate.NewLimiter(subsetStripesPerSecond, subsetStripeBurst), current: placement.NewSubset(),
	}
}

// takeSubset returns the subset for one stripe, or nil if the stripe should go to random servers. A client connects to
// all of a few servers anyway.
func (w *writeSubset) takeSubset(serverCount, fragmentCount, fragmentBytes int) *placement.Subset {
	if (serverCount <= maxPreconnectedServers) || (fragmentBytes > bulkBytes) {
		return nil
	}
	isAllowed := w.limiter.Allow()
	if !isAllowed {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.stripeCount++
	if w.stripeCount%stripesPerRotation == 0 {
		w.current = w.current.ReplaceFragment((w.stripeCount / stripesPerRotation) % fragmentCount)
	}
	return w.current
}
