package gateway

import (
	"bytes"
	"encoding/xml"
	"io"
	"net/http"
	"sync"
	"time"
)

// A copy sends nothing until it commits, so a long one would outlast the client's read timeout. Like Amazon S3,
// the gateway then sends status 200 and the XML declaration early, and blanks until the document is known.

const (
	// keepAliveInterval is half of the shortest read timeout that the AWS CLI accepts.
	keepAliveInterval = 500 * time.Millisecond
	// exactStatusTimeout delays the first blank for a caller that depends on the status or on the version header.
	// It is below the default read timeouts of the SDKs, which start at 30 s.
	exactStatusTimeout = 20 * time.Second
)

// startKeepAlive sends blanks during a copy of size bytes.
// The caller must not use the response until it has called stop.
func (c *call) startKeepAlive(size int64) (stop func()) {
	// HTTP/1.0 has no chunks, so a connection that finishDocument closes would end a complete response with status 200.
	if !isLargeTransfer(size) || !c.request.ProtoAtLeast(1, 1) {
		return func() {}
	}
	delay := keepAliveInterval
	for _, name := range writeHeaders {
		if c.request.Header[name] != nil {
			delay = exactStatusTimeout
		}
	}
	// The new version's ID is a header too. A part has none.
	if c.isVersioned(c.bucket) && !c.query.Has("uploadId") {
		delay = exactStatusTimeout
	}
	stopped := make(chan struct{})
	var sender sync.WaitGroup
	sender.Go(func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(delay):
				c.response.sendBlank()
				delay = keepAliveInterval
			}
		}
	})
	return func() {
		close(stopped)
		sender.Wait()
	}
}

// sendBlank ignores errors, because a disconnect cancels the call.
func (w *responseWriter) sendBlank() {
	text := " "
	if !w.isDocumentPending {
		w.isDocumentPending = true
		w.setHeader("Content-Type", xmlContentType)
		w.writeStatus(http.StatusOK)
		text = xml.Header
	}
	_, _ = io.WriteString(w, text)
	_ = http.NewResponseController(w.ResponseWriter).Flush()
}

// finishDocument ends a response that sendBlank has begun. status only reaches the metrics.
func (w *responseWriter) finishDocument(status int, document any) error {
	w.isDocumentPending = false
	w.status = status
	// The AWS SDKs look for an error in the body. Another client could take it for a success, and delete the source.
	if (status != http.StatusOK) && (w.request.Header[invocationIDHeader] == nil) {
		return getConnection(w.request).Close()
	}
	var encoded bytes.Buffer
	err := encodeXML(&encoded, document)
	if err != nil {
		return err
	}
	_, err = encoded.WriteTo(w)
	return err
}
