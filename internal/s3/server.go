package s3

import (
	"crypto/tls"
	"log/slog"
	"net/http"

	"github.com/curlew-genomics/cpstore/internal/s3/http1"
)

// NewServer returns a server for a gateway's handler, with the limits of limits.go. A nil tlsConfig selects
// plain HTTP. It speaks HTTP/1.1 only, because HTTP/2 lowercases the ETag header, which htslib then misses.
func NewServer(handler http.Handler, tlsConfig *tls.Config, logger *slog.Logger) *http1.Server {
	return http1.NewServer(handler, tlsConfig, http1.Limits{
		MaxConnections: maxConnections, MaxHeaderBytes: maxHeaderBytes, MaxHeaderLines: maxHeaderLines,
		HeaderTimeout: headerTimeout, IdleTimeout: keepAliveTimeout, ReadTimeout: bodyIdleTimeout, WriteTimeout: writeBlockTimeout,
	}, logger)
}
