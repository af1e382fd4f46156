package stripeio

// A connection costs as much processor time as about 200 KB of fragments. So a client keeps writing to the same
// servers, and replaces each one after maxBytesPerServer: the number of its connections follows the bytes that it
// writes, not the size of the cluster. See journal/connections-by-size.md.

import (
	"sync"

	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/erasure"
)

const (
	// maxBytesPerServer trades handshakes for balance: the relative deviation of the servers' loads is about
	// sqrt(maxBytesPerServer / mean load).
	maxBytesPerServer = 2 << 20
	// minChargedBytes stands for the cost of a request with a smaller fragment.
	minChargedBytes = 32 << 10
	// A client has amortized a connection to every server after stripesPerConnection times their number. Its further
	// stripes go to random servers, if they exceed subsetStripesPerSecond.
	stripesPerConnection   = 2
	subsetStripesPerSecond = 0.25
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
		w.limiter = rate.NewLimiter(subsetStripesPerSecond, stripesPerConnection*serverCount)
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

func (w *writeSubset) getCurrentSubset() *placement.Subset {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.current
}

// PreconnectForWrites dials the servers of the next stripe of objectCount objects with totalBytes. It does not block.
func (t *Transfer) PreconnectForWrites(objectCount int, totalBytes int64) {
	pickers := t.getPickers()
	settings := pickers.view.Settings()
	if totalBytes < int64(settings.MinFragmentBytes) {
		return
	}
	if pickers.serverCount <= maxPreconnectedServers {
		t.PreconnectServers()
		return
	}
	stripeBytes := int(min(totalBytes, int64(settings.ComputeMaxPackBytes())))
	dataCount := erasure.ChooseDataFragmentCount(stripeBytes, settings)
	meanBytes := int(min(totalBytes/int64(max(objectCount, 1)), int64(stripeBytes)))
	picker := pickers.primary.PreferClass(placement.ChooseClass(meanBytes / dataCount))
	picker = picker.PreferSubset(t.writeSubset.getCurrentSubset())
	// The staging reports too few servers.
	diskIDs, _ := picker.Pick(dataCount+int(settings.ParityFragmentCount), nil, nil)
	for _, diskID := range diskIDs {
		t.router.Pool().Connect(pickers.view.NodeByDisk(diskID).Address)
	}
}
