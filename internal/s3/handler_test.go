package s3

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRequestPastLimitGetsSlowDown(t *testing.T) {
	handler := NewHandler(Options{}).(*gateway)
	// The request is unsigned, so it is denied once it has been admitted.
	for activeCount, expectedCode := range map[int64]string{maxActiveRequests - 1: "AccessDenied", maxActiveRequests: "SlowDown"} {
		handler.activeCount.Store(activeCount)
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/runs/key", nil))
		require.Contains(t, response.Body.String(), "<Code>"+expectedCode+"</Code>")
		require.Equal(t, activeCount, handler.activeCount.Load())
	}
}
