package node

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/curlew-genomics/cpstore/internal/base/connlimit"
	"github.com/curlew-genomics/cpstore/internal/node/statuspage"
)

const (
	httpReadTimeout = 10 * time.Second
	// httpWriteTimeout leaves time for a CPU profile.
	httpWriteTimeout   = 2 * time.Minute
	httpMaxHeaderBytes = 16 << 10
	// httpMemoryBytes admits up to 2,048 connections. They all count as anonymous.
	httpMemoryBytes = 64 << 20
)

// serveHTTP serves the operator's endpoints. /metrics and the health checks name no key or bucket and need no
// credentials. /metrics/buckets needs an access key, and everything else an admin key.
func (n *Node) serveHTTP() error {
	if n.config.HTTPAddress == "" {
		return nil
	}
	listener, err := n.listenHTTP(n.config.HTTPAddress)
	if err != nil {
		return err
	}
	n.registry.MustRegister(
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
	)

	adminRoutes := http.NewServeMux()
	adminRoutes.HandleFunc("GET /debug/pprof/", pprof.Index)
	adminRoutes.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	adminRoutes.HandleFunc("GET /debug/pprof/trace", pprof.Trace)

	routes := http.NewServeMux()
	routes.HandleFunc("GET /metrics", n.serveAnonymousMetrics)
	routes.Handle("GET /metrics/buckets", statuspage.RequireKey(n.router, http.HandlerFunc(n.serveBucketMetrics)))
	routes.Handle("GET /healthz", newCheckHandler(func() bool { return n.ctx.Err() == nil }))
	routes.Handle("GET /readyz", newCheckHandler(n.IsReady))
	routes.Handle("GET /debug/", statuspage.RequireAdmin(n.router, adminRoutes))
	routes.Handle("GET /{$}", statuspage.NewHandler(n.router))

	server := &http.Server{
		Handler: routes, ReadTimeout: httpReadTimeout, WriteTimeout: httpWriteTimeout,
		MaxHeaderBytes: httpMaxHeaderBytes,
		ErrorLog:       slog.NewLogLogger(n.environment.Logger.Handler(), slog.LevelDebug),
		ConnContext:    connlimit.ConnContext,
	}
	n.closers = append(n.closers, server.Close)
	n.runInBackground(func() error { return server.Serve(listener) })
	return nil
}

func (n *Node) listenHTTP(address string) (net.Listener, error) {
	listener, err := n.environment.Network.Listen(address)
	if err != nil {
		return nil, err
	}
	listener = connlimit.NewListener(listener, connlimit.Limits{
		MaxAnonymousBytes: httpMemoryBytes, MaxOpenCount: n.getDescriptorShares().httpCount,
	})
	if n.tlsConfig == nil {
		return listener, nil
	}
	return tls.NewListener(listener, n.tlsConfig), nil
}

func newCheckHandler(isPassing func() bool) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		statusCode := http.StatusServiceUnavailable
		if isPassing() {
			statusCode = http.StatusOK
		}
		http.Error(writer, http.StatusText(statusCode), statusCode)
	})
}
