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

// timedResponse gives each write of a response its own timeout.
type timedResponse struct {
	http.ResponseWriter
	timeout time.Duration
}

func (r *timedResponse) WriteHeader(status int) {
	r.extendWriteDeadline()
	r.ResponseWriter.WriteHeader(status)
}

func (r *timedResponse) Write(data []byte) (int, error) {
	r.extendWriteDeadline()
	return r.ResponseWriter.Write(data)
}

func (r *timedResponse) extendWriteDeadline() {
	_ = http.NewResponseController(r.ResponseWriter).SetWriteDeadline(time.Now().Add(r.timeout))
}

// setReadTimeout must not follow the end of the body: net/http would take the timeout for a disconnect.
func (r *timedResponse) setReadTimeout(timeout time.Duration) {
	_ = http.NewResponseController(r.ResponseWriter).SetReadDeadline(time.Now().Add(timeout))
}

// timedBody gives each read of a request's body its own timeout, and converts its failures to S3 errors.
type timedBody struct {
	call    *call
	isAtEnd bool
}

func (b *timedBody) Read(destination []byte) (int, error) {
	request := b.call.request
	if b.isAtEnd || request.ContentLength == 0 {
		return 0, io.EOF
	}
	b.call.response.setReadTimeout(bodyIdleTimeout)
	// TLS writes during a read, to answer a key update.
	b.call.response.extendWriteDeadline()
	count, err := request.Body.Read(destination)
	switch {
	case err == nil:
		return count, nil
	case errors.Is(err, io.EOF):
		b.isAtEnd = true
		return count, err
	case errors.Is(err, os.ErrDeadlineExceeded):
		b.call.hasBodyTimedOut = true
		return count, errBodyTimeout
	}
	return count, apierror.IncompleteBody.Errorf("reading the request body: %v", err)
}

var errBodyTimeout = apierror.RequestTimeout.Errorf("the client sent no data for %s", bodyIdleTimeout)

// prepareTransfer starts the deadlines of an authenticated request.
func (c *call) prepareTransfer() {
	// 100 Continue and the answer to a TLS key update bypass timedResponse.
	c.response.extendWriteDeadline()
	if c.request.ContentLength != 0 {
		// net/http discards up to 256 KiB of a body that the handler leaves unread.
		c.response.setReadTimeout(bodyIdleTimeout)
	}
	if c.request.Header["Expect"] == nil || !c.request.ProtoAtLeast(1, 1) {
		return
	}
	if c.request.ContentLength == 0 {
		// net/http omits 100 Continue for an empty body, and botocore then misparses the next response.
		c.response.WriteHeader(http.StatusContinue)
	}
}

// prepareClose makes the response the connection's last, and stops the peer from delaying it.
func (c *call) prepareClose() {
	c.setHeader("Connection", "close")
	c.response.timeout = lingerTimeout
	if c.request.ContentLength != 0 {
		c.response.setReadTimeout(lingerTimeout)
	}
}
