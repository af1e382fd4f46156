package s3

import (
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRequestPastLimitGetsSlowDown(t *testing.T) {
	handler := NewHandler(Options{}).(*gateway)
	// No operation has the request's method, so it is refused once it has been admitted.
	expectedCodes := map[int64]string{maxActiveRequests - 1: "NotImplemented", maxActiveRequests: "SlowDown"}
	for activeCount, expectedCode := range expectedCodes {
		handler.activeCount.Store(activeCount)
		authenticated := &call{gateway: handler, request: httptest.NewRequest("PATCH", "/", nil)}
		require.Equal(t, expectedCode, convertError(authenticated.runOperation()).Code.Name)
		require.Equal(t, activeCount, handler.activeCount.Load())
	}
}
