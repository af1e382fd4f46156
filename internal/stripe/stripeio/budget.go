package stripeio

import (
	"math"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
)

// journal/hedging.md gives the reasons for these values.
const (
	// requestsPerHedge successful requests repay one extra request.
	requestsPerHedge = 32
	// debtPerDoubling is the debt limit of an operation whose age is one hedge delay. The limit grows by about as
	// much with each doubling of that age.
	debtPerDoubling = 4
	// An operation older than minGrantInterval is refused only if another was granted within that interval.
	// This guarantees progress when no request succeeds to repay the debt.
	minGrantInterval = time.Second
)

// budget limits extra requests: hedges, and replacements of requests that failed with OVERLOADED.
//
// The debt limit is logarithmic in the operation's age, so the oldest operations have priority, and a hedge delay that
// is 1,000 times too short costs only 40 requests. A hedge that replaces an unresponsive server is refunded, so any
// number of requests can leave such a server while the other servers answer.
type budget struct {
	// available wakes one refused operation when acquire may succeed.
	available chan struct{}

	mutex sync.Mutex
	// debt is the number of extra requests that are neither repaid nor refunded. It is not negative.
	debt          float64
	lastGrantTime time.Time
}

// acquire reports whether an operation of the given age may send requestCount extra requests, and charges them.
func (b *budget) acquire(requestCount int, age, hedgeDelay time.Duration) bool {
	debtLimit := debtPerDoubling * math.Log2(1+float64(age)/float64(hedgeDelay))
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.debt < debtLimit {
		b.debt += float64(requestCount)
	} else if min(age, time.Since(b.lastGrantTime)) < minGrantInterval {
		return false
	}
	b.lastGrantTime = time.Now()
	if b.debt < debtLimit {
		async.Notify(b.available)
	}
	return true
}

// repay credits successCount successful requests, and refunds refundCount extra requests.
func (b *budget) repay(successCount, refundCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.debt = max(b.debt-float64(successCount)/requestsPerHedge-float64(refundCount), 0)
	if refundCount > 0 {
		async.Notify(b.available)
	}
}
