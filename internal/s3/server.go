package s3

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"

	"github.com/curlew-genomics/cpstore/internal/connlimit"
)

// Server serves a gateway's handler with the limits of limits.go. It speaks HTTP/1.1 only,
// because HTTP/2 lowercases the ETag header, which htslib then misses.
type Server struct {
	*http.Server
	tlsConfig *tls.Config
}

// NewServer returns a Server. A nil tlsConfig selects plain HTTP.
func NewServer(handler http.Handler, tlsConfig *tls.Config, logger *slog.Logger) *Server {
	if tlsConfig != nil {
		tlsConfig = tlsConfig.Clone()
		tlsConfig.NextProtos = []string{"http/1.1"}
	}
	return &Server{tlsConfig: tlsConfig, Server: &http.Server{
		Handler:           closeAfterAmbiguousFraming(handler),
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
	}}
}

// Serve accepts connections from a plain listener, and closes it. It returns nil after Shutdown or Close.
func (s *Server) Serve(listener net.Listener) error {
	limits := connlimit.Limits{MaxAnonymousBytes: maxAnonymousBytes, MaxAuthenticatedCount: maxConnections}
	listener = connlimit.NewListener(listener, limits)
	if s.tlsConfig != nil {
		listener = tls.NewListener(listener, s.tlsConfig)
	}
	err := s.Server.Serve(framingListener{listener})
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}
