package bench

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"
)

const (
	httpResponseTimeout = 2 * time.Minute
	// httpIdleTimeout is shorter than MinIO's 30 s, because nothing notices that an idle connection was closed.
	httpIdleTimeout = 20 * time.Second
	// httpWriteBufferBytes holds the header and the body of a 64 KiB put, so that it takes one write.
	httpWriteBufferBytes = 68 << 10
)

var httpWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, httpWriteBufferBytes) }}

// httpPool sends HTTP/1.1 requests to one endpoint on the caller's goroutine. http.Transport
// passes each through two more goroutines; journal/s3-gateway.md has the cost.
type httpPool struct {
	endpoint *url.URL
	dialer   interface {
		DialContext(ctx context.Context, network, address string) (net.Conn, error)
	}
	address string

	mutex sync.Mutex
	idle  []*httpConnection
}

type httpConnection struct {
	net.Conn
	reader    *bufio.Reader
	idleSince time.Time
}

func newHTTPPool(endpoint *url.URL, tlsConfig *tls.Config) *httpPool {
	pool := &httpPool{
		endpoint: endpoint, dialer: &net.Dialer{},
		address: net.JoinHostPort(endpoint.Hostname(), cmp.Or(endpoint.Port(), endpoint.Scheme)),
	}
	if endpoint.Scheme == "https" {
		pool.dialer = &tls.Dialer{Config: tlsConfig}
	}
	return pool
}

// sendRequest returns an error if no response arrives. Otherwise it calls consume, which may leave the body unread.
func (p *httpPool) sendRequest(ctx context.Context, request *http.Request, consume func(*http.Response)) error {
	connection, err := p.takeConnection(ctx)
	if err != nil {
		return err
	}
	stopWatching := context.AfterFunc(ctx, func() { _ = connection.Close() })
	isReusable, err := connection.exchangeMessages(request, consume)
	if stopWatching() && isReusable {
		connection.idleSince = time.Now()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.idle = append(p.idle, connection)
		return nil
	}
	_ = connection.Close()
	if err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	return nil
}

func (p *httpPool) takeConnection(ctx context.Context) (*httpConnection, error) {
	for connection := p.popIdle(); connection != nil; connection = p.popIdle() {
		if time.Since(connection.idleSince) < httpIdleTimeout {
			return connection, nil
		}
		_ = connection.Close()
	}
	socket, err := p.dialer.DialContext(ctx, "tcp", p.address)
	if err != nil {
		return nil, err
	}
	return &httpConnection{Conn: socket, reader: bufio.NewReader(socket)}, nil
}

func (p *httpPool) popIdle() (connection *httpConnection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count := len(p.idle)
	if count > 0 {
		connection = p.idle[count-1]
		p.idle = p.idle[:count-1]
	}
	return connection
}

func (p *httpPool) closeIdle() {
	for connection := p.popIdle(); connection != nil; connection = p.popIdle() {
		_ = connection.Close()
	}
}

func (c *httpConnection) exchangeMessages(
	request *http.Request, consume func(*http.Response),
) (isReusable bool, err error) {
	writer := httpWriters.Get().(*bufio.Writer)
	// The wrappers hide the types for which bufio and net/http would send the header and the body separately.
	writer.Reset(struct{ io.Writer }{c.Conn})
	requestErr := request.Write(struct{ *bufio.Writer }{writer})
	socketErr := writer.Flush()
	httpWriters.Put(writer)
	if requestErr != nil && socketErr == nil {
		return false, requestErr
	}
	// A server may answer and close before it has read the body, so a response is read even after socketErr.
	_ = c.SetReadDeadline(time.Now().Add(httpResponseTimeout))
	response, err := http.ReadResponse(c.reader, request)
	if err != nil {
		return false, cmp.Or(socketErr, err)
	}
	_ = c.SetReadDeadline(time.Time{})
	consume(response)
	// Close reads the rest of the body.
	return socketErr == nil && !response.Close && response.Body.Close() == nil, nil
}
