// Package connlimit bounds what peers without credentials, and single access keys, can hold of an HTTP server.
//
// A connection is anonymous until a handler calls Authenticate. Anonymous connections share a memory budget. At its
// limit the peer address that holds the most loses its oldest connection, so a new connection is always admitted,
// and one peer cannot displace another that holds less. Authenticated connections are never displaced.
package connlimit

import (
	"container/list"
	"context"
	"net"
	"sync"
	"sync/atomic"
)

const (
	// ConnectionBytes is the charge for a connection's goroutine, buffers and TLS state.
	ConnectionBytes = 32 << 10
	// expansionFactor is the charge for each received byte: net/http takes about 100 bytes for a header line of 5.
	expansionFactor = 24
	// maxChargedBytes covers the largest header. Later bytes belong to a body that is discarded.
	maxChargedBytes = 1 << 20
)

// Limits configures a Listener.
type Limits struct {
	MaxAnonymousBytes int
	// MaxAuthenticatedCount is the limit of a Budget.
	MaxAuthenticatedCount int64
}

// Listener applies Limits to its connections. The server's ConnContext must be ConnContext.
type Listener struct {
	net.Listener
	limits Limits
	// authenticated counts the authenticated connections by the access key of their first request.
	authenticated *Budget[string]

	// mutex guards the fields below, and the accounting fields of every connection.
	mutex          sync.Mutex
	peers          map[string]*peer
	anonymousBytes int
}

// peer holds the anonymous connections of one host, oldest first.
type peer struct {
	connections  list.List
	chargedBytes int
}

type connection struct {
	net.Conn
	listener        *Listener
	host            string
	ctx             context.Context
	cancel          context.CancelFunc
	isAuthenticated atomic.Bool

	// element is nil unless the connection is open and anonymous.
	element      *list.Element
	chargedBytes int
	isClosed     bool
	// reservation is set if isAuthenticated is.
	reservation Reservation[string]
}

// NewListener wraps a plain listener. TLS goes on top of it, so that handshakes are charged.
func NewListener(listener net.Listener, limits Limits) *Listener {
	authenticated := NewBudget[string](limits.MaxAuthenticatedCount)
	return &Listener{Listener: listener, limits: limits, authenticated: authenticated, peers: map[string]*peer{}}
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: socket, listener: l}
	c.host, _, _ = net.SplitHostPort(socket.RemoteAddr().String())
	c.ctx, c.cancel = context.WithCancel(context.WithValue(context.Background(), contextKey{}, c))

	l.mutex.Lock()
	if l.peers[c.host] == nil {
		l.peers[c.host] = new(peer)
	}
	c.element = l.peers[c.host].connections.PushBack(c)
	l.mutex.Unlock()
	c.chargeBytes(ConnectionBytes)
	return c, nil
}

type contextKey struct{}

// ConnContext is an http.Server's ConnContext. The context ends when the connection is displaced.
// conn is a Listener's connection, or wraps one behind NetConn methods as tls.Conn does.
func ConnContext(ctx context.Context, conn net.Conn) context.Context {
	wrapper, isWrapper := conn.(interface{ NetConn() net.Conn })
	if isWrapper {
		return ConnContext(ctx, wrapper.NetConn())
	}
	return conn.(*connection).ctx
}

// Authenticate exempts a request's connection from the anonymous budget. It returns false,
// and leaves the connection anonymous, at MaxAuthenticatedCount or if the connection is closed.
func Authenticate(ctx context.Context, keyID string) bool {
	c := ctx.Value(contextKey{}).(*connection)
	if c.isAuthenticated.Load() {
		return true
	}
	l := c.listener
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.element == nil {
		return false
	}
	acquired, isAcquired := l.authenticated.TryAcquire(keyID, 1)
	if !isAcquired {
		return false
	}
	l.releaseLocked(c)
	c.reservation = acquired
	c.isAuthenticated.Store(true)
	return true
}

func (c *connection) Read(data []byte) (int, error) {
	count, err := c.Conn.Read(data)
	if !c.isAuthenticated.Load() {
		c.chargeBytes(count * expansionFactor)
	}
	return count, err
}

// CloseWrite lets net/http end a response before it resets a connection with unread input.
func (c *connection) CloseWrite() error {
	socket, canHalfClose := c.Conn.(interface{ CloseWrite() error })
	if canHalfClose {
		return socket.CloseWrite()
	}
	return nil
}

func (c *connection) Close() error {
	l := c.listener
	l.mutex.Lock()
	l.releaseLocked(c)
	if c.isAuthenticated.Load() && !c.isClosed {
		c.reservation.Release()
	}
	c.isClosed = true
	l.mutex.Unlock()
	c.cancel()
	return c.Conn.Close()
}

// chargeBytes adds to the charge of an anonymous connection, and closes connections until the budget holds.
func (c *connection) chargeBytes(byteCount int) {
	l := c.listener
	l.mutex.Lock()
	if c.element != nil {
		byteCount = min(byteCount, maxChargedBytes-c.chargedBytes)
		c.chargedBytes += byteCount
		l.peers[c.host].chargedBytes += byteCount
		l.anonymousBytes += byteCount
	}
	var displaced []*connection
	for l.anonymousBytes > l.limits.MaxAnonymousBytes {
		oldest := l.findLargestPeerLocked().connections.Front().Value.(*connection)
		l.releaseLocked(oldest)
		displaced = append(displaced, oldest)
	}
	l.mutex.Unlock()
	for _, oldest := range displaced {
		_ = oldest.Close()
	}
}

func (l *Listener) findLargestPeerLocked() (largest *peer) {
	for _, candidate := range l.peers {
		if largest == nil || candidate.chargedBytes > largest.chargedBytes {
			largest = candidate
		}
	}
	return largest
}

// releaseLocked takes a connection out of the anonymous budget, if it is in it.
func (l *Listener) releaseLocked(c *connection) {
	if c.element == nil {
		return
	}
	owner := l.peers[c.host]
	owner.connections.Remove(c.element)
	owner.chargedBytes -= c.chargedBytes
	l.anonymousBytes -= c.chargedBytes
	c.element = nil
	if owner.connections.Len() == 0 {
		delete(l.peers, c.host)
	}
}
