package gateway

import (
	"net/http"
	"time"
)

// responseWriter sends the response to one request, and owns the deadlines of its connection meanwhile.
type responseWriter struct {
	http.ResponseWriter
	request *http.Request
	// timeout applies to each write.
	timeout time.Duration

	// hasBodyTimedOut tells a timeout from a disconnect: net/http cancels the request's context after either.
	hasBodyTimedOut bool
	// status is 0 until the response header is written.
	status int
	// isDocumentPending is true from the first blank of a keep-alive until the XML document follows.
	isDocumentPending bool
}

// setHeader keeps the spelling of name: htslib needs "ETag", and boto3 keeps the case of metadata names.
func (w *responseWriter) setHeader(name, value string) { w.Header()[name] = []string{value} }

func (w *responseWriter) writeStatus(status int) {
	w.status = status
	w.WriteHeader(status)
}
