package sigv4

import (
	"io"
	"net/http"
	"net/url"
	"time"
)

// Request is an S3 request of the load generator or the fault harness.
type Request struct {
	Method string
	// Path is BUCKET or BUCKET/KEY.
	Path   string
	Query  url.Values
	Header http.Header
	// Body is not read if SizeBytes is 0.
	Body      io.Reader
	SizeBytes int64
}

// BuildRequest returns call for endpoint, signed with an unsigned payload. It modifies call.Header.
func (s *Signer) BuildRequest(endpoint url.URL, call Request, now time.Time) *http.Request {
	endpoint.Path = "/" + call.Path
	endpoint.RawQuery = call.Query.Encode()
	request := &http.Request{Method: call.Method, URL: &endpoint, Host: endpoint.Host, Header: call.Header}
	if request.Header == nil {
		request.Header = http.Header{}
	}
	if call.SizeBytes > 0 {
		request.Body = io.NopCloser(call.Body)
		request.ContentLength = call.SizeBytes
	}
	s.Sign(request, UnsignedPayload, now)
	return request
}
