package s3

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
// Closing after every chunked request would cost boto3 a TLS handshake per put, so the gateway looks for that header
// in the bytes that net/http reads between two handlers.

const contentLengthPattern = "\ncontent-length"

type framingKey struct{}

type framingListener struct{ net.Listener }

func (l framingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &framingConnection{halfCloser: conn.(halfCloser)}, nil
}

type halfCloser interface {
	net.Conn
	CloseWrite() error
}

// framingConnection lies above TLS, so it hides TLS from net/http: see isTLS.
type framingConnection struct {
	halfCloser

	// mutex guards scan against the read with which net/http detects a disconnect.
	mutex sync.Mutex
	scan  headerScan
}

// headerScan describes the bytes that were read since the previous handler returned.
type headerScan struct {
	isPaused bool
	hasData  bool
	// matchedCount is the length of the prefix of contentLengthPattern that ends the data, until all of it has matched.
	matchedCount int
}

func (s *headerScan) hasContentLength() bool { return s.matchedCount == len(contentLengthPattern) }

func (s *headerScan) addData(data []byte) {
	s.hasData = s.hasData || len(data) > 0
	for ; len(data) > 0 && !s.isPaused && !s.hasContentLength(); data = data[1:] {
		const lowerCaseBit = 0x20
		if s.matchedCount > 0 && data[0]|lowerCaseBit == contentLengthPattern[s.matchedCount] {
			s.matchedCount++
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
	if recordError, isPlain := errors.AsType[tls.RecordHeaderError](err); isPlain && recordError.Conn != nil {
		_, _ = io.WriteString(recordError.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nthis server requires TLS; use https\n")
		return 0, io.EOF
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.scan.addData(data[:count])
	return count, err
}

// CloseWrite precedes the close of a connection with unread input, which resets it. Discarding that input lets
// a client that sends its whole body before it reads see the response.
func (c *framingConnection) CloseWrite() error {
	err := c.halfCloser.CloseWrite()
	_ = c.SetReadDeadline(time.Now().Add(lingerTimeout))
	_, _ = io.Copy(io.Discard, c.halfCloser)
	return err
}

func (c *framingConnection) swapScan(next headerScan) headerScan {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.scan
	c.scan = next
	return previous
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
// That includes a pipelined one, whose header was read during the previous request.
func closeAfterAmbiguousFraming(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		connection := getConnection(request)
		scan := connection.swapScan(headerScan{isPaused: true})
		defer connection.swapScan(headerScan{})
		if len(request.TransferEncoding) > 0 && (scan.hasContentLength() || !scan.hasData) {
			response.Header().Set("Connection", "close")
		}
		handler.ServeHTTP(response, request)
	})
}
