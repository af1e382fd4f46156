package stripeio

// A connection costs as much processor time as about 200 KB of fragments. So a client keeps writing to the same
// servers, and replaces each one after maxBytesPerServer: the number of its connections follows the bytes that it
// writes, not the size of the cluster. See journal/connections-by-size.md.

import (
	"sync"

	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// maxBytesPerServer trades handshakes for balance: the relative deviation of the servers' loads is about
	// sqrt(maxBytesPerServer / mean load).
	maxBytesPerServer = 2 << 20
	// minChargedBytes stands for the cost of a request with a smaller fragment.
	minChargedBytes = 32 << 10
	// A client that exceeds this rate, after a burst of subsetStripesPerServer times the number of servers, amortizes
	// a connection to every server. Its further stripes go to random servers.
	subsetStripesPerSecond = 0.25
	subsetStripesPerServer = 2
)

// writeSubset rotates the servers to which a client writes.
type writeSubset struct {
	mutex sync.Mutex
	// limiter is nil before the first stripe.
	limiter *rate.Limiter
	current *placement.Subset
	// chargedBytes[i] counts the fragments of index i since its seed was replaced.
	// Invariant: chargedBytes[i] < maxBytesPerServer.
	chargedBytes [protocol.MaxStripeFragments]int
}

func newWriteSubset() *writeSubset { return &writeSubset{current: placement.NewSubset()} }

// takeSubset returns the subset for one stripe, or nil if the stripe should go to random servers. A client connects to
// all of a few servers anyway.
func (w *writeSubset) takeSubset(serverCount, fragmentCount, fragmentBytes int) *placement.Subset {
	if serverCount <= maxPreconnectedServers {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.limiter == nil {
		w.limiter = rate.NewLimiter(subsetStripesPerSecond, subsetStripesPerServer*serverCount)
	}
	isAllowed := w.limiter.Allow()
	if !isAllowed {
		return nil
	}
	subset := w.current
	for index := range fragmentCount {
		w.chargedBytes[index] += max(fragmentBytes, minChargedBytes)
		if w.chargedBytes[index] >= maxBytesPerServer {
			w.chargedBytes[index] = 0
			w.current = w.current.ReplaceFragment(index)
		}
	}
	return subset
}
