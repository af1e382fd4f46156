// Package connlimit bounds what peers without credentials, and single access keys, can hold of an HTTP server.
//
// A connection is anonymous until a handler calls Authenticate. Anonymous connections share a memory budget. At its
// limit, a peer that holds much or has held it for long loses its oldest connection, so a new connection is always
// admitted. Authenticated connections are never displaced.
package connlimit

import (
	"cmp"
	"context"
	"maps"
	"math"
	"net"
	"slices"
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
	// MaxOpenCount, unless 0, limits all connections by displacing anonymous ones. It must exceed
	// MaxAuthenticatedCount with its reserve.
	MaxOpenCount int
}

// Listener applies Limits to its connections. The server's ConnContext must be ConnContext.
type Listener struct {
	net.Listener
	limits Limits
	// authenticated counts the authenticated connections by the access key of their first request.
	authenticated *Budget[string]

	// mutex guards the fields below, and the accounting fields of every connection.
	mutex       sync.Mutex
	anonymous   peerGroup
	acceptCount int64
	// authenticatedConnections holds the open connections that are not in anonymous.
	authenticatedConnections map[*connection]struct{}
}

type connection struct {
	net.Conn
	listener        *Listener
	ctx             context.Context
	cancel          context.CancelFunc
	isAuthenticated atomic.Bool
	// keyID is the access key of the latest authenticated request. It is set if isAuthenticated is.
	keyID atomic.Pointer[string]

	// memberships is nil unless the connection is open and anonymous. It starts at the root.
	memberships  []membership
	acceptIndex  int64
	chargedBytes int
	isClosed     bool
	// reservation is set if isAuthenticated is.
	reservation Reservation[string]
}

// NewListener wraps a plain listener. TLS goes on top of it, so that handshakes are charged.
func NewListener(listener net.Listener, limits Limits) *Listener {
	limits.MaxOpenCount = cmp.Or(limits.MaxOpenCount, math.MaxInt)
	authenticated := NewBudget[string](limits.MaxAuthenticatedCount)
	return &Listener{
		Listener: listener, limits: limits, authenticated: authenticated,
		authenticatedConnections: map[*connection]struct{}{},
	}
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: socket, listener: l}
	groupNames := getGroupNames(socket.RemoteAddr())
	c.ctx, c.cancel = context.WithCancel(context.WithValue(context.Background(), contextKey{}, c))

	l.mutex.Lock()
	c.acceptIndex = l.acceptCount
	l.acceptCount++
	l.anonymous.addConnection(c, groupNames)
	l.mutex.Unlock()
	c.chargeBytes(ConnectionBytes)
	return c, nil
}

// SetPeerAddress moves the charge of conn, a Listener's connection, to the client that a trusted proxy has named.
func SetPeerAddress(conn net.Conn, address net.Addr) {
	c := conn.(*connection)
	groupNames := getGroupNames(address)
	l := c.listener
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.memberships != nil {
		c.leaveGroups()
		l.anonymous.addConnection(c, groupNames)
	}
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
	c.keyID.Store(&keyID)
	if c.isAuthenticated.Load() {
		return true
	}
	l := c.listener
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.memberships == nil {
		return false
	}
	acquired, isAcquired := l.authenticated.TryAcquire(keyID, 1)
	if !isAcquired {
		return false
	}
	c.leaveGroups()
	l.authenticatedConnections[c] = struct{}{}
	c.reservation = acquired
	c.isAuthenticated.Store(true)
	return true
}

// CloseConnections closes each connection whose latest authenticated request had a key for which match is true.
func (l *Listener) CloseConnections(match func(keyID string) bool) {
	l.mutex.Lock()
	connections := slices.Collect(maps.Keys(l.authenticatedConnections))
	l.mutex.Unlock()
	for _, c := range connections {
		if match(*c.keyID.Load()) {
			_ = c.Close()
		}
	}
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
	c.leaveGroups()
	if c.isAuthenticated.Load() && !c.isClosed {
		c.reservation.Release()
		delete(l.authenticatedConnections, c)
	}
	c.isClosed = true
	l.mutex.Unlock()
	c.cancel()
	return c.Conn.Close()
}

// chargeBytes adds to the charge of an anonymous connection, and closes connections until the limits hold.
func (c *connection) chargeBytes(byteCount int) {
	l := c.listener
	l.mutex.Lock()
	byteCount = min(byteCount, maxChargedBytes-c.chargedBytes)
	c.chargedBytes += byteCount
	for _, member := range c.memberships {
		member.group.chargedBytes += byteCount
	}
	var displaced []*connection
	for l.mustDisplaceLocked() {
		victim := l.anonymous.selectVictim(l.acceptCount)
		victim.leaveGroups()
		displaced = append(displaced, victim)
	}
	l.mutex.Unlock()
	for _, victim := range displaced {
		_ = victim.Close()
	}
}

func (l *Listener) mustDisplaceLocked() bool {
	maxAnonymousCount := max(l.limits.MaxOpenCount-len(l.authenticatedConnections), 0)
	return (l.anonymous.chargedBytes > l.limits.MaxAnonymousBytes) ||
		(l.anonymous.connections.Len() > maxAnonymousCount)
}
