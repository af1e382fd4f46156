package node

import (
	"crypto/tls"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
)

// certificateReloadInterval bounds the time until a gateway presents a renewed certificate.
const certificateReloadInterval = time.Minute

// newS3TLSConfig returns the TLS configuration of a gateway's S3 listener, or nil for plain HTTP.
func (n *Node) newS3TLSConfig() (*tls.Config, error) {
	if n.config.S3CertificateFile == "" {
		return n.tlsConfig, nil
	}
	var current atomic.Pointer[tls.Certificate]
	loadCertificate := func() error {
		certificate, err := tls.LoadX509KeyPair(n.config.S3CertificateFile, n.config.S3PrivateKeyFile)
		if err != nil {
			return fmt.Errorf("s3_certificate_file and s3_private_key_file: %w", err)
		}
		current.Store(&certificate)
		return nil
	}
	err := loadCertificate()
	if err != nil {
		return nil, err
	}
	n.runInBackground(func() error {
		for async.Sleep(n.ctx, certificateReloadInterval) == nil {
			err := loadCertificate()
			if err != nil {
				n.environment.Logger.Warn("keeping the previous S3 certificate", "error", err)
			}
		}
		return nil
	})
	getCertificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return current.Load(), nil }
	return &tls.Config{GetCertificate: getCertificate, MinVersion: tls.VersionTLS12}, nil
}
