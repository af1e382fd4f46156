package config

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// TLSServerName is in every node's certificate. Native connections verify it
// instead of a host name, so that a node can change its address.
const TLSServerName = "node.cpstore.internal"

// Client says how to reach a cluster and authenticate to it.
type Client struct {
	ClusterID string `toml:"cluster_id"`
	// MetadataAddresses holds HOST:PORT of one or more metadata servers.
	MetadataAddresses []string `toml:"metadata_addresses"`
	AccessKey         string   `toml:"access_key"`
	SecretKey         string   `toml:"secret_key"`
	// CACertificate holds the cluster's CA certificates in PEM. Empty turns TLS off.
	CACertificate string `toml:"ca_certificate,multiline,omitempty"`

	// Timeout bounds each step of a call whose context has no deadline. Zero selects the default.
	Timeout time.Duration `toml:"-"`
	// Dial replaces the TCP dialer.
	Dial func(ctx context.Context, address string) (net.Conn, error) `toml:"-"`
	// WallClock replaces time.Now. If it is wrong, IDs carry the cluster's time instead.
	WallClock func() time.Time `toml:"-"`
}

// LoadClient reads and validates a client configuration file.
func LoadClient(path string) (Client, error) {
	var client Client
	err := ReadFile(path, &client)
	if err != nil {
		return Client{}, err
	}
	err = client.Validate()
	if err != nil {
		return Client{}, fmt.Errorf("%s: %w", path, err)
	}
	return client, nil
}

// Validate checks that the required fields are present and well-formed.
func (c Client) Validate() error {
	switch {
	case c.ClusterID == "":
		return errors.New("cluster_id is missing")
	case len(c.MetadataAddresses) == 0:
		return errors.New("metadata_addresses is missing")
	case c.AccessKey == "" || c.SecretKey == "":
		return errors.New("access_key or secret_key is missing")
	}
	for _, address := range c.MetadataAddresses {
		err := ValidateAddress(address)
		if err != nil {
			return fmt.Errorf("metadata_addresses: %w", err)
		}
	}
	return nil
}

// NewTLSConfig returns a configuration that trusts only the cluster's CA, or nil if TLS is off.
func (c Client) NewTLSConfig() (*tls.Config, error) {
	if c.CACertificate == "" {
		return nil, nil
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(c.CACertificate)) {
		return nil, errors.New("ca_certificate holds no valid PEM certificate")
	}
	return &tls.Config{RootCAs: roots, ServerName: TLSServerName, MinVersion: tls.VersionTLS13, Time: c.WallClock}, nil
}

// NewRouter returns a router for the cluster, without performing I/O.
func (c Client) NewRouter(logger *slog.Logger) (*routing.Router, error) {
	err := c.Validate()
	if err != nil {
		return nil, err
	}
	tlsConfig, err := c.NewTLSConfig()
	if err != nil {
		return nil, err
	}
	var network rpc.Network = rpc.TCP{}
	if c.Dial != nil {
		network = dialNetwork{Network: network, dial: c.Dial}
	}
	return routing.New(routing.Options{
		ClusterID:         c.ClusterID,
		MetadataAddresses: c.MetadataAddresses,
		Credential:        rpc.Credential{KeyID: c.AccessKey, Secret: c.SecretKey},
		TLS:               tlsConfig,
		Network:           network,
		WallClock:         c.WallClock,
		Logger:            logger,
	}), nil
}

type dialNetwork struct {
	rpc.Network
	dial func(ctx context.Context, address string) (net.Conn, error)
}

func (n dialNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return n.dial(ctx, address)
}

// ValidateAddress checks that address has the form HOST:PORT.
func ValidateAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	number, portErr := strconv.ParseUint(port, 10, 16)
	if err != nil || portErr != nil || number == 0 || host == "" {
		return fmt.Errorf("invalid address %q, expected HOST:PORT", address)
	}
	return nil
}
