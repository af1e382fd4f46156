package gateway

import (
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

// A transfer may take any time while it makes progress, so each read and write gets its own deadline.
// Setting a deadline fails only on a closed connection, which the read or write then reports.

func (w *responseWriter) WriteHeader(status int) {
	w.extendWriteDeadline()
	w.ResponseWriter.WriteHeader(status)
}

func (w *responseWriter) Write(data []byte) (int, error) {
	w.extendWriteDeadline()
	return w.ResponseWriter.Write(data)
}

func (w *responseWriter) extendWriteDeadline() {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(w.timeout))
}

// setReadTimeout must not follow the end of the body: net/http would take the timeout for a disconnect.
func (w *responseWriter) setReadTimeout(timeout time.Duration) {
	_ = http.NewResponseController(w.ResponseWriter).SetReadDeadline(time.Now().Add(timeout))
}

// timedBody gives each read of a request's body its own timeout, and converts its failures to S3 errors.
type timedBody struct {
	response *responseWriter
	isAtEnd  bool
}

func (b *timedBody) Read(destination []byte) (int, error) {
	request := b.response.request
	if b.isAtEnd || request.ContentLength == 0 {
		return 0, io.EOF
	}
	b.response.setReadTimeout(bodyIdleTimeout)
	// TLS writes during a read, to answer a key update.
	b.response.extendWriteDeadline()
	count, err := request.Body.Read(destination)
	switch {
	case err == nil:
		return count, nil
	case errors.Is(err, io.EOF):
		b.isAtEnd = true
		return count, err
	case errors.Is(err, os.ErrDeadlineExceeded):
		b.response.hasBodyTimedOut = true
		return count, errBodyTimeout
	}
	return count, apierror.IncompleteBody.Errorf("reading the request body: %v", err)
}

var errBodyTimeout = apierror.RequestTimeout.Errorf("the client sent no data for %s", bodyIdleTimeout)

// prepareTransfer starts the deadlines of an authenticated request.
func (w *responseWriter) prepareTransfer() {
	// 100 Continue and the answer to a TLS key update bypass responseWriter.
	w.extendWriteDeadline()
	if w.request.ContentLength != 0 {
		// net/http discards up to 256 KiB of a body that the handler leaves unread.
		w.setReadTimeout(bodyIdleTimeout)
	}
	if w.request.Header["Expect"] == nil || !w.request.ProtoAtLeast(1, 1) {
		return
	}
	if w.request.ContentLength == 0 {
		// net/http omits 100 Continue for an empty body, and botocore then misparses the next response.
		w.WriteHeader(http.StatusContinue)
	}
}

// prepareClose makes the response the connection's last, and stops the peer from delaying it.
func (w *responseWriter) prepareClose() {
	w.setHeader("Connection", "close")
	w.timeout = lingerTimeout
	if w.request.ContentLength != 0 {
		w.setReadTimeout(lingerTimeout)
	}
}
