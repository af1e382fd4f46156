package rpc

import (
	"context"
	"net"
	"time"
)

// Limits of one frame.
const (
	MaxMessageBytes = 4 << 20
	// MaxReplyBytes replaces MaxMessageBytes in a reply and in a request with the map, for the largest cluster.
	MaxReplyBytes = 32 << 20
	// MaxPayloadBytes holds the largest fragment with its checksums, or the largest message inside a Raft batch.
	MaxPayloadBytes = 7 << 20
)

// Credential authenticates a connection.
type Credential struct{ KeyID, Secret string }

// String omits the secret.
func (c Credential) String() string { return c.KeyID }

// Message is a protobuf message with vtprotobuf methods. UnmarshalVT must not retain its argument.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// Network opens stream connections.
type Network interface {
	Dial(ctx context.Context, address string) (net.Conn, error)
	Listen(address string) (net.Listener, error)
}

// SysctlAdvisor is a Network whose speed depends on kernel settings that a socket cannot override.
type SysctlAdvisor interface {
	// RecommendSysctls returns NAME=VALUE for each setting that should change.
	RecommendSysctls() []string
}

// TCP is the operating system's Network.
type TCP struct{}

// Dial connects without keep-alive probes: pings cover a connection that is in use.
func (TCP) Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1, Control: disablePacing}
	return dialer.DialContext(ctx, "tcp", address)
}

// Listen accepts connections whose infrequent keep-alive probes free those of unreachable clients.
func (TCP) Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{
		Control: disablePacing, KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 10 * time.Minute},
	}
	return config.Listen(context.Background(), "tcp", address)
}
