package http1

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"time"
)

const (
	readBufferBytes = 4 << 10
	// lingerTimeout lets a client that is still sending read the response before the connection is reset.
	lingerTimeout = time.Second
	// maxEmptyLineBytes are ignored before a request, as RFC 9112, section 2.2 recommends.
	maxEmptyLineBytes = 4
)

// connection serves its requests in order on one goroutine.
type connection struct {
	server *Server
	socket net.Conn
	// stream is socket, or the TLS connection over records.
	stream   net.Conn
	records  *recordWriter
	tlsState *tls.ConnectionState
	source   limitedSource
	reader   *bufio.Reader
	ctx      context.Context
	cancel   context.CancelFunc
	// isIdle is set between requests. Either the next request or Shutdown clears it.
	isIdle atomic.Bool

	watcher  disconnectWatcher
	body     requestBody
	response response
}

func newConnection(server *Server, socket net.Conn) *connection {
	c := &connection{server: server, socket: socket, stream: socket}
	if server.tlsConfig != nil {
		c.records = &recordWriter{Conn: socket}
		c.stream = tls.Server(c.records, server.tlsConfig)
	}
	c.source.stream = c.stream
	c.reader = bufio.NewReaderSize(&c.source, readBufferBytes)
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.watcher.connection, c.response.header = c, http.Header{}
	c.isIdle.Store(true)
	return c
}

func (c *connection) claimIdle() bool { return c.isIdle.CompareAndSwap(true, false) }

func (c *connection) close() {
	c.cancel()
	_ = c.socket.Close()
}

func (c *connection) serve() {
	defer c.close()
	defer func() {
		if value := recover(); value != nil {
			c.server.logger.Error("an HTTP handler panicked", "value", value, "stack", string(debug.Stack()))
		}
	}()
	if !c.runHandshake() {
		return
	}
	for timeout := c.server.limits.HeaderTimeout; c.awaitRequest(timeout) && c.serveRequest(); timeout = c.server.limits.IdleTimeout {
		c.isIdle.Store(true)
	}
}

func (c *connection) runHandshake() bool {
	tlsConnection, isTLS := c.stream.(*tls.Conn)
	if !isTLS {
		return true
	}
	_ = c.socket.SetDeadline(time.Now().Add(c.server.limits.HeaderTimeout))
	err := tlsConnection.Handshake()
	if recordError, isPlain := errors.AsType[tls.RecordHeaderError](err); isPlain && recordError.Conn != nil {
		c.stream = c.socket
		c.refuseRequest(http.StatusBadRequest, "this server requires TLS; use https")
	}
	if err != nil {
		c.server.logger.Debug("TLS handshake failed", "remote_address", c.socket.RemoteAddr(), "error", err)
	}
	c.tlsState = new(tlsConnection.ConnectionState())
	return err == nil
}

// awaitRequest reports whether a request has begun.
func (c *connection) awaitRequest(timeout time.Duration) bool {
	c.source.setLimits(timeout, time.Time{}, math.MaxInt)
	for skippedBytes := 0; ; skippedBytes++ {
		next, err := c.reader.Peek(1)
		if err != nil {
			return false
		}
		if next[0] != '\r' && next[0] != '\n' || skippedBytes == maxEmptyLineBytes {
			return c.claimIdle()
		}
		_, _ = c.reader.Discard(1)
	}
}

// serveRequest reports whether the connection can carry another request.
func (c *connection) serveRequest() bool {
	limits := &c.server.limits
	c.source.setLimits(0, time.Now().Add(limits.HeaderTimeout), limits.MaxHeaderBytes)
	buffered, _ := c.reader.Peek(c.reader.Buffered())
	c.source.limitLines(limits.MaxHeaderLines, buffered)
	request, err := http.ReadRequest(c.reader)
	if err != nil {
		// The parser's errors are not sent or logged: they quote header lines, which may hold credentials.
		if c.source.remainingBytes == 0 {
			c.refuseRequest(http.StatusRequestHeaderFieldsTooLarge, fmt.Sprintf("the limit is %d bytes and %d lines", limits.MaxHeaderBytes, limits.MaxHeaderLines))
		} else if c.source.err == nil {
			c.refuseRequest(http.StatusBadRequest, "the request line, a header or the body's framing is malformed")
		}
		return false
	}
	if status, reason := validateRequest(request); status != 0 {
		c.refuseRequest(status, reason)
		return false
	}
	c.source.setLimits(limits.ReadTimeout, time.Time{}, math.MaxInt)
	isReusable := c.runHandler(request.WithContext(c.ctx))
	if !isReusable && !c.response.isIncomplete() {
		c.lingerBeforeClose()
	}
	return isReusable
}

// validateRequest makes the checks that http.ReadRequest leaves to a server. status is 0 if they pass.
func validateRequest(request *http.Request) (status int, reason string) {
	if request.ProtoMajor != 1 {
		return http.StatusHTTPVersionNotSupported, "use HTTP/1.1"
	}
	if request.Host == "" && request.ProtoMinor > 0 {
		return http.StatusBadRequest, "the Host header is missing"
	}
	for name := range request.Header {
		// The parser refuses every other invalid byte. A proxy might take "Content-Length : 1" for framing.
		if strings.Contains(name, " ") {
			return http.StatusBadRequest, "a header name contains a space"
		}
	}
	if expectation, isSet := request.Header["Expect"]; isSet && !strings.EqualFold(expectation[0], "100-continue") {
		return http.StatusExpectationFailed, "only 100-continue is supported"
	}
	return 0, ""
}

func (c *connection) runHandler(request *http.Request) (isReusable bool) {
	c.body = requestBody{connection: c, source: request.Body, isContinueDue: request.ProtoMinor > 0 && request.Header["Expect"] != nil}
	c.response.reset(c, request)
	defer c.response.release()
	defer c.watcher.stop()
	if request.ContentLength == 0 {
		// Without 100 Continue for an empty body, botocore misparses the next response.
		c.body.sendContinue()
		c.body.setEnd(io.EOF)
	}
	request.Body, request.TLS = &c.body, c.tlsState
	c.server.handler.ServeHTTP(&c.response, request)
	return c.response.finish()
}

// refuseRequest answers a request that no handler sees.
func (c *connection) refuseRequest(status int, reason string) {
	_ = c.socket.SetWriteDeadline(time.Now().Add(c.server.limits.HeaderTimeout))
	_, _ = fmt.Fprintf(c.stream, "HTTP/1.1 %d %s\r\nContent-Type: text/plain\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s",
		status, http.StatusText(status), len(reason), reason)
	c.lingerBeforeClose()
}

// lingerBeforeClose ends the output and discards input, because closing a socket with unread input resets it.
func (c *connection) lingerBeforeClose() {
	if halfCloser, canHalfClose := c.stream.(interface{ CloseWrite() error }); canHalfClose {
		_ = halfCloser.CloseWrite()
	}
	_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout))
	_, _ = io.Copy(io.Discard, c.socket)
}
