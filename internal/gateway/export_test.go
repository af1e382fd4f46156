package gateway

import (
	"net/http"
	"time"

	"github.com/curlew-genomics/cpstore/internal/gateway/scheduler"
)

const (
	MaxActiveRequests = maxActiveRequests
	ContentionTimeout = contentionTimeout
)

// AddActiveRequest counts a request of keyID that never ends, and reports whether it was admitted.
func AddActiveRequest(handler http.Handler, keyID string) bool {
	_, isAcquired := handler.(*gateway).limits.requestBudget.TryAcquire(flow{keyID: keyID, class: requestClass}, 1)
	return isAcquired
}

// SetRoundDuration simulates a saturated CPU. It must precede the first request.
func SetRoundDuration(handler http.Handler, duration time.Duration) {
	handler.(*gateway).limits.scheduler = scheduler.New[flow](func() { time.Sleep(duration) })
}
