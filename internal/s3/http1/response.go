package http1

import (
	"bytes"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/buffer"
)

const (
	// maxCoalescedBytes is the largest body that is sent in one write with its header.
	maxCoalescedBytes = 256 << 10
	// typicalHeaderBytes is the room for a header or for TLS framing; a buffer grows if they need more.
	typicalHeaderBytes = 2 << 10
)

// response implements http.ResponseWriter. If the handler writes less than Content-Length, the connection is closed.
type response struct {
	connection *connection
	request    *http.Request
	header     http.Header

	isStarted, isLast         bool
	bodyBytes, remainingBytes int64
	// pending holds the header, and the pieces of a small body before its last.
	pending *buffer.Buffer
	err     error
}

func (r *response) reset(c *connection, request *http.Request) {
	clear(r.header)
	*r = response{connection: c, request: request, header: r.header}
}

func (r *response) release() {
	r.pending.Release()
	r.pending, r.request = nil, nil
}

func (r *response) Header() http.Header { return r.header }

// WriteHeader takes a final status. The request's body cannot be read afterwards.
func (r *response) WriteHeader(status int) {
	if r.isStarted {
		return
	}
	c := r.connection
	r.isStarted = true
	r.isLast = !c.body.discardRemainder(r.request.ContentLength) || r.request.Close || r.request.ProtoMinor == 0 || c.server.stopping.Err() != nil
	if r.isLast {
		r.header["Connection"] = []string{"close"}
	}
	if r.request.Method != http.MethodHead && status != http.StatusNoContent && status != http.StatusNotModified {
		if r.header["Content-Length"] == nil {
			r.header["Content-Length"] = []string{"0"}
		}
		r.bodyBytes, r.err = strconv.ParseInt(r.header["Content-Length"][0], 10, 64)
		r.remainingBytes = r.bodyBytes
	}

	capacity := typicalHeaderBytes
	if r.bodyBytes <= maxCoalescedBytes {
		capacity += int(r.bodyBytes)
	}
	r.pending = buffer.Get(capacity)
	text := strconv.AppendInt(append(r.pending.Bytes[:0], "HTTP/1.1 "...), int64(status), 10)
	text = append(append(append(text, ' '), http.StatusText(status)...), "\r\nDate: "...)
	encoded := bytes.NewBuffer(append(time.Now().UTC().AppendFormat(text, http.TimeFormat), "\r\n"...))
	_ = r.header.Write(encoded) // It drops invalid names and replaces line breaks in values.
	r.pending.Bytes = append(encoded.Bytes(), "\r\n"...)
}

func (r *response) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	switch {
	case r.err != nil:
		return 0, r.err
	case r.request.Method == http.MethodHead || len(data) == 0:
		return len(data), nil
	case int64(len(data)) > r.remainingBytes:
		return 0, http.ErrContentLength
	}
	if r.remainingBytes -= int64(len(data)); r.remainingBytes > 0 && r.bodyBytes <= maxCoalescedBytes {
		r.pending.Bytes = append(r.pending.Bytes, data...)
	} else if r.flush(data); r.err != nil {
		return 0, r.err
	}
	return len(data), nil
}

// flush sends the pending bytes and then data, without copying data.
func (r *response) flush(data []byte) {
	r.err = r.connection.writePieces(r.pending.GetBytes(), data)
	r.pending.Release()
	r.pending = nil
}

// finish reports whether the connection can carry another request.
func (r *response) finish() bool {
	r.WriteHeader(http.StatusOK)
	if r.pending != nil && r.err == nil {
		r.flush(nil)
	}
	return !r.isIncomplete() && !r.isLast && r.connection.ctx.Err() == nil
}

func (r *response) isIncomplete() bool { return r.err != nil || r.remainingBytes > 0 }

// writePieces sends head and tail within WriteTimeout. A failure cancels the connection's context.
func (c *connection) writePieces(head, tail []byte) (err error) {
	_ = c.socket.SetWriteDeadline(time.Now().Add(c.server.limits.WriteTimeout))
	pieces := make(net.Buffers, 0, 2)
	for _, piece := range [][]byte{head, tail} {
		if len(piece) > 0 {
			pieces = append(pieces, piece)
		}
	}
	if size := len(head) + len(tail); c.records != nil && size <= maxCoalescedBytes+typicalHeaderBytes {
		err = c.records.coalesceWrites(size, func() error {
			_, err := pieces.WriteTo(c.stream)
			return err
		})
	} else {
		_, err = pieces.WriteTo(c.stream)
	}
	if err != nil {
		c.cancel()
	}
	return err
}

// recordWriter lies below TLS, which would otherwise make a system call for each record of 16 KiB.
type recordWriter struct {
	net.Conn
	// mutex guards pending: a read by the disconnectWatcher may write an alert.
	mutex sync.Mutex
	// pending collects the writes while it is not nil.
	pending *buffer.Buffer
}

func (w *recordWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	if w.pending == nil {
		w.mutex.Unlock()
		return w.Conn.Write(data)
	}
	defer w.mutex.Unlock()
	w.pending.Bytes = append(w.pending.Bytes, data...)
	return len(data), nil
}

// coalesceWrites sends, in one write, the records that writeRecords produces from plainBytes.
func (w *recordWriter) coalesceWrites(plainBytes int, writeRecords func() error) error {
	pending := buffer.Get(plainBytes + typicalHeaderBytes)
	defer pending.Release()
	pending.Bytes = pending.Bytes[:0]
	w.setPending(pending)
	err := writeRecords()
	w.setPending(nil)
	if err == nil {
		_, err = w.Conn.Write(pending.Bytes)
	}
	return err
}

func (w *recordWriter) setPending(pending *buffer.Buffer) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pending = pending
}
