package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/base/connlimit"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	maxConnections        = 32768
	defaultMaxMemoryBytes = 512 << 20

	handshakeTimeout = 10 * time.Second
	// With MaxHandshakes in progress, a new connection displaces the oldest one after handshakeGracePeriod.
	maxHandshakes        = 1024
	handshakeGracePeriod = time.Second
	acceptRetryDelay     = 50 * time.Millisecond
	methodCount          = 256
)

// ServerOptions configures a Server.
type ServerOptions struct {
	ClusterID string
	// TLS is nil for plain TCP.
	TLS *tls.Config
	// TicketSecrets let servers resume each other's TLS sessions; the first encrypts new tickets. Clients trust a
	// server that resumes, so only those who may know every key's secret may know these.
	TicketSecrets []string
	// GetSecrets returns the valid secrets of a key. No secrets or an UNAUTHENTICATED
	// error refuses the client; any other error tells it to try again.
	GetSecrets func(ctx context.Context, keyID string) ([]string, error)
	// IsAdmin decides AccessAdmin for each call of a key other than protocol.NodeKeyID. It must not block. Nil admits
	// none.
	IsAdmin func(keyID string) bool
	// GetGenesisID is as PoolOptions.GetGenesisID.
	GetGenesisID func() uint64
	// MaxConnections lowers the limit of 32768 connections of access keys, which is that of a connlimit.Budget.
	// Nodes have 32768 of their own.
	MaxConnections int
	// MaxHandshakes lowers the limit of 1024 handshakes in progress.
	MaxHandshakes int
	// MaxMemoryBytes limits each of: unanswered AccessNode requests, long polls, other unanswered requests,
	// and queued replies. One connection may use a quarter of it. The default is 512 MiB.
	MaxMemoryBytes int64
	Logger         *slog.Logger
}

// Server dispatches the calls of authenticated connections to handlers.
type Server struct {
	options  ServerOptions
	handlers [methodCount]atomic.Pointer[handler]
	// methodFilter is nil unless SetMethodFilter has set one.
	methodFilter atomic.Pointer[func(protocol.Method) error]
	// requestFilter is nil unless SetRequestFilter has set one.
	requestFilter   atomic.Pointer[func(request any) error]
	genesisRefusals genesisRefusals
	// tunnelPolicy is nil until AllowTunnels.
	tunnelPolicy atomic.Pointer[tunnelPolicy]

	// AccessNode requests have their own budget, so that client load cannot starve Raft.
	requestBytes     atomic.Int64
	nodeRequestBytes atomic.Int64
	longPollBytes    atomic.Int64
	replyBytes       atomic.Int64

	expiryCount           atomic.Int64
	overloadCount         atomic.Int64
	handshakeFailureCount atomic.Int64
	warningSampler        rate.Sometimes

	// These count the authenticated connections by key.
	clientConnections, nodeConnections *connlimit.Budget[string]

	// poller reads the connections of clients.
	poller poller

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex       sync.Mutex
	listeners   []net.Listener
	connections map[*serverConnection]struct{}
	usageByKey  map[string]*keyUsage
}

// NewServer returns a server without handlers or listeners.
func NewServer(options ServerOptions) *Server {
	options.TLS = prepareServerTLS(options.TLS, options.TicketSecrets)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.MaxConnections = min(cmp.Or(options.MaxConnections, maxConnections), maxConnections)
	options.MaxHandshakes = min(cmp.Or(options.MaxHandshakes, maxHandshakes), maxHandshakes)
	options.MaxMemoryBytes = cmp.Or(options.MaxMemoryBytes, defaultMaxMemoryBytes)
	s := &Server{
		options:           options,
		poller:            poller{hasRescue: true},
		connections:       map[*serverConnection]struct{}{},
		clientConnections: connlimit.NewBudget[string](int64(options.MaxConnections)),
		nodeConnections:   connlimit.NewBudget[string](maxConnections),
		usageByKey:        map[string]*keyUsage{},
		warningSampler:    rate.Sometimes{First: 10, Interval: time.Second},
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// handshakeSlot tracks one handshake in progress.
type handshakeSlot struct {
	conn      net.Conn
	startTime time.Time
	done      chan struct{}
}

// vacate waits for the slot's handshake to end, and aborts it after its grace period.
func (h *handshakeSlot) vacate(ctx context.Context) {
	if h.conn == nil {
		return
	}
	select {
	case <-h.done:
		return
	default:
	}
	select {
	case <-h.done:
	case <-ctx.Done():
	case <-time.After(handshakeGracePeriod - time.Since(h.startTime)):
		_ = h.conn.Close()
	}
}

// Serve accepts connections until Close, which also closes listener and makes Serve return nil.
func (s *Server) Serve(listener net.Listener) error {
	s.mutex.Lock()
	s.listeners = append(s.listeners, listener)
	s.mutex.Unlock()
	defer listener.Close()
	slots := make([]handshakeSlot, s.options.MaxHandshakes)
	for slotIndex := 0; s.ctx.Err() == nil; {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			slot := &slots[slotIndex]
			slotIndex = (slotIndex + 1) % len(slots)
			slot.vacate(s.ctx)
			*slot = handshakeSlot{conn: conn, startTime: time.Now(), done: make(chan struct{})}
			s.startConnection(conn, slot.done)
		case s.ctx.Err() != nil:
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			// For example, the process has run out of file descriptors.
			s.logWarning("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
	return nil
}

func (s *Server) startConnection(conn net.Conn, handshakeDone chan<- struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		_ = conn.Close()
		return
	}
	c := newServerConnection(s, conn)
	s.connections[c] = struct{}{}
	s.goroutines.Go(func() {
		err := c.runHandshake()
		close(handshakeDone)
		if err != nil {
			s.handshakeFailureCount.Add(1)
			if protocol.GetCode(err) != protocol.Code_INTERNAL {
				s.logWarning("refused connection", "remote_address", conn.RemoteAddr(), "error", err)
			}
			s.removeConnection(c)
			return
		}
		if c.tunnel.target != "" {
			c.runTunnel()
			s.removeConnection(c)
			return
		}
		c.startServing()
	})
}

func (s *Server) admitConnection(c *serverConnection) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	budget := s.clientConnections
	if c.isNode() {
		budget = s.nodeConnections
	}
	var descriptorCount int64 = 1
	if c.tunnel.target != "" {
		descriptorCount++
	}
	reservation, isAcquired := budget.TryAcquire(c.keyID, descriptorCount)
	if !isAcquired {
		return protocol.Errorf(protocol.Code_OVERLOADED,
			"the server has reached its limit of %d connections; see its descriptor limit (ulimit -n)",
			budget.GetLimit())
	}
	c.reservation = reservation
	c.usage = cmp.Or(s.usageByKey[c.keyID], new(keyUsage))
	c.usage.connectionCount++
	s.usageByKey[c.keyID] = c.usage
	return nil
}

func (s *Server) removeConnection(c *serverConnection) {
	c.close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c)
	if c.usage == nil {
		return
	}
	c.reservation.Release()
	c.usage.connectionCount--
	if c.usage.connectionCount == 0 {
		delete(s.usageByKey, c.keyID)
	}
}

// CloseConnections closes the connections whose key matches, including those that are being verified.
func (s *Server) CloseConnections(match func(keyID string) bool) {
	for c, keyID := range s.listConnections() {
		if keyID != "" && match(keyID) {
			c.close()
		}
	}
}

// SetMethodFilter refuses each later request for whose method filter returns an error. Nil admits all.
func (s *Server) SetMethodFilter(filter func(protocol.Method) error) {
	if filter == nil {
		s.methodFilter.Store(nil)
		return
	}
	s.methodFilter.Store(&filter)
}

// SetRequestFilter refuses each later request for whose decoded message filter returns an error. It must not block.
func (s *Server) SetRequestFilter(filter func(request any) error) { s.requestFilter.Store(&filter) }

func (s *Server) filterRequest(request any) error {
	filter := s.requestFilter.Load()
	if filter == nil {
		return nil
	}
	return (*filter)(request)
}

// AbortOpenCalls closes each connection with an unanswered call, including one that has just passed the previous
// method filter. The callers get OUTCOME_UNKNOWN, and the handlers keep running.
func (s *Server) AbortOpenCalls() {
	for c := range s.listConnections() {
		if c.hasMadeCall.Load() && (c.callCount.Load() > 0) {
			c.close()
		}
	}
}

func (s *Server) listConnections() map[*serverConnection]string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keyIDs := make(map[*serverConnection]string, len(s.connections))
	for c := range s.connections {
		keyIDs[c] = c.keyID
	}
	return keyIDs
}

// Close closes the listeners and connections and waits for running handlers. Later replies are discarded.
func (s *Server) Close() {
	s.mutex.Lock()
	s.cancel()
	listeners := s.listeners
	s.mutex.Unlock()
	for _, listener := range listeners {
		_ = listener.Close()
	}
	for c := range s.listConnections() {
		c.close()
	}
	s.goroutines.Wait()
}

func (s *Server) logWarning(message string, attributes ...any) {
	s.warningSampler.Do(func() { s.options.Logger.Warn(message, attributes...) })
}
