// Package http1 serves HTTP/1.1 with net/http's request parser and its own connection loop. Unlike
// http.Server, it starts no goroutine for a short request and sends a small response in one system
// call; journal/s3-gateway.md has the measurements. A response with a body must set Content-Length.
package http1

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/async"
)

const (
	acceptRetryDelay     = 50 * time.Millisecond
	shutdownPollInterval = 10 * time.Millisecond
)

// Limits bounds what a client can hold. Every field is required.
type Limits struct {
	// MaxConnections is the number past which new connections are closed at once.
	MaxConnections int
	// MaxHeaderBytes and MaxHeaderLines may be exceeded by one read of 4 KiB. A parsed line takes about 100 bytes.
	MaxHeaderBytes, MaxHeaderLines int
	// HeaderTimeout limits the TLS handshake, the wait for the first request, and each header from its first byte.
	HeaderTimeout time.Duration
	// IdleTimeout limits the wait for a later request.
	IdleTimeout time.Duration
	// ReadTimeout and WriteTimeout limit each read of a request body and each write of a response.
	ReadTimeout, WriteTimeout time.Duration
}

// Server calls a handler for each request. The handler must read the request's body on its own
// goroutine. The request's context belongs to the connection: it does not end when the handler returns.
type Server struct {
	handler   http.Handler
	tlsConfig *tls.Config
	limits    Limits
	logger    *slog.Logger
	// stopping ends at Shutdown or Close.
	stopping   context.Context
	stop       context.CancelFunc
	goroutines sync.WaitGroup

	mutex       sync.Mutex
	connections map[*connection]struct{}
}

// NewServer returns a Server. A nil tlsConfig selects plain HTTP.
func NewServer(handler http.Handler, tlsConfig *tls.Config, limits Limits, logger *slog.Logger) *Server {
	if tlsConfig != nil {
		tlsConfig = tlsConfig.Clone()
		tlsConfig.NextProtos = []string{"http/1.1"}
	}
	s := &Server{handler: handler, tlsConfig: tlsConfig, limits: limits, logger: logger, connections: map[*connection]struct{}{}}
	s.stopping, s.stop = context.WithCancel(context.Background())
	return s
}

// Serve accepts connections from a plain listener, and closes it. It returns nil after Shutdown or Close.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	defer context.AfterFunc(s.stopping, func() { _ = listener.Close() })()
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			s.startConnection(socket)
		case s.stopping.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			// For example, the process has run out of file descriptors.
			s.logger.Warn("accepting an HTTP connection failed", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (s *Server) startConnection(socket net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stopping.Err() != nil || len(s.connections) >= s.limits.MaxConnections {
		_ = socket.Close()
		return
	}
	c := newConnection(s, socket)
	s.connections[c] = struct{}{}
	s.goroutines.Go(func() {
		c.serve()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.connections, c)
	})
}

// Shutdown stops accepting, closes idle connections, and waits for the requests in progress until ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	s.stop()
	for s.closeConnections((*connection).claimIdle) > 0 {
		if async.Sleep(ctx, shutdownPollInterval) != nil {
			return ctx.Err()
		}
	}
	return nil
}

// Close closes every connection at once, and waits for the handlers.
func (s *Server) Close() error {
	s.stop()
	s.closeConnections(func(*connection) bool { return true })
	s.goroutines.Wait()
	return nil
}

// closeConnections returns the number of connections that did not match.
func (s *Server) closeConnections(match func(*connection) bool) (remainingCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.connections {
		if match(c) {
			c.close()
		} else {
			remainingCount++
		}
	}
	return remainingCount
}
