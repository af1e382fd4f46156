package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/internal/base/connlimit"
)

// Server serves a gateway's handler with the limits of limits.go. It speaks HTTP/1.1 only,
// because HTTP/2 lowercases the ETag header, which htslib then misses.
type Server struct {
	*http.Server
	tlsConfig *tls.Config
	proxies   TrustedProxies
	limits    connlimit.Limits
	// listener is nil until Serve.
	listener atomic.Pointer[connlimit.Listener]

	// mutex orders each addition to handlers before the wait in Close.
	mutex    sync.Mutex
	isClosed bool
	handlers sync.WaitGroup
}

// NewServer returns a Server. A nil tlsConfig selects plain HTTP.
func NewServer(handler http.Handler, tlsConfig *tls.Config, proxies TrustedProxies, logger *slog.Logger) *Server {
	if tlsConfig != nil {
		tlsConfig = tlsConfig.Clone()
		tlsConfig.NextProtos = []string{"http/1.1"}
		// Small first records let a browser render early. An S3 client needs the whole body.
		tlsConfig.DynamicRecordSizingDisabled = true
	}
	s := &Server{tlsConfig: tlsConfig, proxies: proxies}
	s.limits = connlimit.Limits{MaxAnonymousBytes: maxAnonymousBytes, MaxAuthenticatedCount: maxConnections}
	s.Server = &http.Server{
		Handler:           s.trackHandler(closeAfterAmbiguousFraming(handler)),
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: headerTimeout,
		WriteTimeout:      headerTimeout, // For net/http's own refusals; the handler sets its own deadlines.
		IdleTimeout:       keepAliveTimeout,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(connlimit.ConnContext(ctx, conn), framingKey{}, conn)
		},
		// The built-in handler would read a body without a deadline.
		DisableGeneralOptionsHandler: true,
	}
	s.closeUnusedConnectionsOnShutdown()
	return s
}

// LimitConnections lowers the limits on authenticated connections and on all connections. It must precede Serve.
func (s *Server) LimitConnections(maxAuthenticatedCount, maxOpenCount int) {
	s.limits.MaxAuthenticatedCount = int64(min(maxAuthenticatedCount, maxConnections))
	s.limits.MaxOpenCount = maxOpenCount
}

// closeUnusedConnectionsOnShutdown saves the 5 s for which net/http waits for a connection without any request.
func (s *Server) closeUnusedConnectionsOnShutdown() {
	ctx, cancel := context.WithCancel(context.Background())
	s.RegisterOnShutdown(cancel)
	s.ConnState = func(conn net.Conn, state http.ConnState) {
		connection := conn.(*framingConnection)
		if state == http.StateNew {
			connection.stopCloseOnShutdown = context.AfterFunc(ctx, func() { _ = conn.Close() })
		} else if connection.stopCloseOnShutdown != nil {
			connection.stopCloseOnShutdown()
			connection.stopCloseOnShutdown = nil
		}
	}
}

func (s *Server) trackHandler(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		s.mutex.Lock()
		if s.isClosed {
			s.mutex.Unlock()
			panic(http.ErrAbortHandler)
		}
		s.handlers.Add(1)
		s.mutex.Unlock()
		defer s.handlers.Done()
		handler.ServeHTTP(response, request)
	})
}

// Close closes every connection and waits for the handlers, so the caller may then close what they use.
func (s *Server) Close() error {
	err := s.Server.Close()
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.handlers.Wait()
	return err
}

// CloseConnections closes the connections of the access keys for which match is true.
func (s *Server) CloseConnections(match func(keyID string) bool) {
	listener := s.listener.Load()
	if listener != nil {
		listener.CloseConnections(match)
	}
}

// Serve accepts connections from one plain listener, and closes it. It returns nil after Shutdown or Close.
func (s *Server) Serve(listener net.Listener) error {
	limited := connlimit.NewListener(listener, s.limits)
	s.listener.Store(limited)
	err := s.Server.Serve(framingListener{Listener: limited, tlsConfig: s.tlsConfig, proxies: s.proxies})
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}
