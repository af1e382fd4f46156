package gateway

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// A proxy and the gateway may disagree on where a request with both Transfer-Encoding and Content-Length ends, so
// RFC 9112, section 6.1 requires closing its connection. net/http drops the Content-Length and keeps the connection.
// Closing after every chunked request would cost boto3 a TLS handshake per put, so the gateway counts that header
// in the bytes that net/http buffers, and compares the count with the parsed requests.

const (
	contentLengthPattern = "\ncontent-length"
	// readBufferBytes is the size of net/http's buffer. A larger read bypasses it, and returns only bytes of a body.
	readBufferBytes = 4 << 10
)

type framingKey struct{}

// framingListener adds the PROXY protocol, batching, TLS unless tlsConfig is nil, and the framing check.
type framingListener struct {
	net.Listener
	tlsConfig *tls.Config
	proxies   TrustedProxies
}

func (l framingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	socket := &batchingConnection{halfCloser: l.proxies.acceptProxyHeader(conn.(halfCloser))}
	if l.tlsConfig == nil {
		return &framingConnection{halfCloser: socket, socket: socket, proxies: l.proxies}, nil
	}
	return &framingConnection{halfCloser: tls.Server(socket, l.tlsConfig), socket: socket, proxies: l.proxies}, nil
}

type halfCloser interface {
	net.Conn
	CloseWrite() error
}

// framingConnection lies above TLS, so it hides TLS from net/http: see isTLS.
type framingConnection struct {
	halfCloser
	socket  *batchingConnection
	proxies TrustedProxies

	// mutex guards scan against the read with which net/http detects a disconnect.
	mutex sync.Mutex
	scan  headerScan

	// stopCloseOnShutdown is set until the first request has arrived.
	stopCloseOnShutdown func() bool
}

// headerScan counts the occurrences of contentLengthPattern.
type headerScan struct {
	// unclaimedCount counts those that no parsed request has accounted for.
	unclaimedCount int
	// matchedCount is the length of the prefix of contentLengthPattern that ends the data.
	matchedCount int
}

func (s *headerScan) addData(data []byte) {
	for ; len(data) > 0; data = data[1:] {
		const lowerCaseBit = 0x20
		if s.matchedCount > 0 && data[0]|lowerCaseBit == contentLengthPattern[s.matchedCount] {
			s.matchedCount++
			if s.matchedCount == len(contentLengthPattern) {
				s.unclaimedCount++
				s.matchedCount = 0
			}
			continue
		}
		lineEnd := bytes.IndexByte(data, '\n')
		if lineEnd < 0 {
			s.matchedCount = 0
			return
		}
		data = data[lineEnd:]
		s.matchedCount = 1
	}
}

func (c *framingConnection) NetConn() net.Conn { return c.halfCloser }

func (c *framingConnection) Read(data []byte) (int, error) {
	count, err := c.halfCloser.Read(data)
	recordError, isPlain := errors.AsType[tls.RecordHeaderError](err)
	if isPlain && recordError.Conn != nil {
		_, _ = io.WriteString(recordError.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nthis server requires TLS; use https\n")
		return 0, io.EOF
	}
	if len(data) > readBufferBytes {
		return count, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.scan.addData(data[:count])
	return count, err
}

// Close omits the closing alert of TLS in mid-response, where it would wait behind a batch that the peer does not read.
func (c *framingConnection) Close() error {
	if c.socket.isBatching.Load() {
		return c.socket.Close()
	}
	return c.halfCloser.Close()
}

// CloseWrite precedes the close of a connection with unread input, which resets it. Discarding that input lets
// a client that sends its whole body before it reads see the response.
func (c *framingConnection) CloseWrite() error {
	err := c.halfCloser.CloseWrite()
	_ = c.SetReadDeadline(time.Now().Add(lingerTimeout))
	_, _ = io.Copy(io.Discard, c.halfCloser)
	return err
}

// claimContentLength accounts for a request's header, and reports whether another occurrence has been read.
func (c *framingConnection) claimContentLength(header http.Header) (hasUnclaimed bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if header["Content-Length"] != nil {
		c.scan.unclaimedCount--
	}
	return c.scan.unclaimedCount > 0
}

func getConnection(request *http.Request) *framingConnection {
	return request.Context().Value(framingKey{}).(*framingConnection)
}

// isTLS replaces request.TLS, which is always nil.
func isTLS(request *http.Request) bool {
	_, hasTLS := getConnection(request).halfCloser.(*tls.Conn)
	return hasTLS
}

// closeAfterAmbiguousFraming ends a connection after a chunked request that may also have had a Content-Length.
// An occurrence in a body or in a later, pipelined request closes the connection needlessly, which is safe.
func closeAfterAmbiguousFraming(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		hasUnclaimed := getConnection(request).claimContentLength(request.Header)
		if len(request.TransferEncoding) > 0 && hasUnclaimed {
			response.Header().Set("Connection", "close")
		}
		handler.ServeHTTP(response, request)
	})
}
