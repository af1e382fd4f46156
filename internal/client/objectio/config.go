package objectio

import (
	"context"
	"log/slog"
	"net"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/config"
)

// Config says how to reach a cluster and authenticate to it.
type Config struct {
	// ClusterID must equal that of the servers.
	ClusterID string `toml:"cluster_id"`
	// MetadataAddresses holds HOST:PORT of one or more metadata servers.
	MetadataAddresses []string `toml:"metadata_addresses"`
	// AccessKey and SecretKey are the credential, which also serves for S3.
	AccessKey string `toml:"access_key"`
	SecretKey string `toml:"secret_key"`
	// CACertificate holds the cluster's CA certificates in PEM. Empty turns TLS off.
	CACertificate string `toml:"ca_certificate,multiline,omitempty"`

	// Timeout bounds each step of a call whose context has no deadline. Zero selects DefaultTimeout.
	Timeout time.Duration `toml:"-"`
	// Dial replaces the TCP dialer.
	Dial func(ctx context.Context, address string) (net.Conn, error) `toml:"-"`
	// WallClock replaces time.Now. If it is wrong, IDs carry the cluster's time instead.
	WallClock func() time.Time `toml:"-"`
}

// LoadConfig reads and validates a client configuration file.
func LoadConfig(path string) (Config, error) {
	loaded, err := config.LoadClient(path)
	return Config(loaded), err
}

// Validate checks that the required fields are present and well-formed. New does so too.
func (c Config) Validate() error { return config.Client(c).Validate() }

func (c Config) newRouter(logger *slog.Logger, mapCacheDirectory string) (*routing.Router, error) {
	router, err := config.Client(c).NewRouter(logger)
	if err == nil {
		router.UseCompactMap(mapCacheDirectory)
	}
	return router, err
}
