package s3

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
)

// Server serves a gateway's handler within the limits of limits.go. It speaks
// HTTP/1.1 only, because HTTP/2 lowercases the ETag header, which htslib then misses.
type Server struct {
	server    *http.Server
	tlsConfig *tls.Config
}

// NewServer returns a Server. A nil tlsConfig selects plain HTTP.
func NewServer(handler http.Handler, tlsConfig *tls.Config, logger *slog.Logger) *Server {
	if tlsConfig != nil {
		tlsConfig = tlsConfig.Clone()
		tlsConfig.NextProtos = []string{"http/1.1"}
	}
	return &Server{tlsConfig: tlsConfig, server: &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       keepAliveTimeout,
		ConnContext:       attachConnection,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}}
}

// Serve accepts connections from a plain listener, and closes it. It returns nil after Shutdown or Close.
func (s *Server) Serve(listener net.Listener) error {
	listener = &limitedListener{Listener: listener, slots: make(chan struct{}, maxConnections)}
	if s.tlsConfig != nil {
		listener = tls.NewListener(listener, s.tlsConfig)
	}
	if err := s.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Shutdown stops accepting, and waits for the requests in progress until ctx ends.
func (s *Server) Shutdown(ctx context.Context) error { return s.server.Shutdown(ctx) }

// Close closes every connection at once.
func (s *Server) Close() error { return s.server.Close() }
